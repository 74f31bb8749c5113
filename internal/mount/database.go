package mount

import (
	"errors"
	"slices"
	"strings"
)

// A database that several processes share recovers from the death of one, provided that its log survives with its pages.

// hasOtherLockUserLocked reports whether another process writes the draft of handle, and uses fcntl locks
// on a file of the same directory, where a database keeps its log.
func (fs *fileSystem) hasOtherLockUserLocked(handle *fileHandle) bool {
	usesLocks := map[uint32]bool{}
	for _, other := range fs.fileHandles {
		if other.open != handle.open && other.open.node.parent != handle.open.node.parent {
			continue
		}
		for holder := range other.lockHolders {
			usesLocks[other.opener] = usesLocks[other.opener] || !holder.isFlock
		}
	}
	return handle.open.countHandles(func(other *fileHandle) bool {
		return other.opener != handle.opener && other.isActiveWriter() && usesLocks[other.opener]
	}) > 0
}

// isLogOf reports whether h and database have one opener, and h is one of the files that SQLite keeps beside database.
func (h *fileHandle) isLogOf(database *fileHandle) bool {
	n, databaseNode := h.open.node, database.open.node
	suffix, hasPrefix := strings.CutPrefix(n.name, databaseNode.name)
	return h.isWriter && database.isWriter && h.opener == database.opener &&
		n.parent == databaseNode.parent && hasPrefix && slices.Contains([]string{"-journal", "-wal", "-shm"}, suffix)
}

func (fs *fileSystem) isDatabaseLogLocked(handle *fileHandle) bool {
	for _, database := range fs.fileHandles {
		if handle.isLogOf(database) && fs.hasOtherLockUserLocked(database) {
			return true
		}
	}
	return false
}

// saveDatabaseLogs precedes the unlock that saves the pages which a killed process wrote through database.
func (fs *fileSystem) saveDatabaseLogs(database *fileHandle) (err error) {
	var logs []*fileHandle
	fs.runLocked(func() {
		for _, handle := range fs.fileHandles {
			if handle.isLogOf(database) && handle.hasUnsavedChange() {
				logs = append(logs, handle)
			}
		}
	})
	for _, log := range logs {
		err = errors.Join(err, log.open.file.SyncUnlessCutOff(fs.ctx), fs.getFailure(log))
	}
	return err
}
