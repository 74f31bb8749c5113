package mount

import (
	"errors"
	"slices"
	"strings"
)

// A database that several processes share recovers from the death of one, provided that its log survives with its pages.

var logSuffixes = []string{"-journal", "-wal", "-shm"}

// hasOtherLockUserLocked reports whether another process writes the draft of handle, and uses
// range locks on it or on another file of its database.
func (fs *fileSystem) hasOtherLockUserLocked(handle *fileHandle) bool {
	usesLocks := map[uint32]bool{}
	for _, other := range fs.fileHandles {
		if other.open != handle.open && !mayGuardDatabaseFile(other.open.node, handle.open.node) {
			continue
		}
		for _, request := range other.lockHolders {
			usesLocks[other.opener] = usesLocks[other.opener] || request.hasRequestedRange
		}
	}
	return handle.open.countHandles(func(other *fileHandle) bool {
		return other.opener != handle.opener && other.isActiveWriter() && usesLocks[other.opener]
	}) > 0
}

// mayGuardDatabaseFile reports whether locked and file belong to one SQLite database, or locked is LMDB's lock file for file.
func mayGuardDatabaseFile(locked, file *node) bool {
	return locked.parent == file.parent && (getDatabaseName(locked.name) == getDatabaseName(file.name) || locked.name == "lock.mdb" || locked.name == file.name+"-lock")
}

func getDatabaseName(name string) string {
	for _, suffix := range logSuffixes {
		if database, isLog := strings.CutSuffix(name, suffix); isLog {
			return database
		}
	}
	return name
}

// isLogOf reports whether h and database have one opener, and h is one of the files that SQLite keeps beside database.
func (h *fileHandle) isLogOf(database *fileHandle) bool {
	n, databaseNode := h.open.node, database.open.node
	suffix, hasPrefix := strings.CutPrefix(n.name, databaseNode.name)
	return h.isWriter && database.isWriter && h.opener == database.opener &&
		n.parent == databaseNode.parent && hasPrefix && slices.Contains(logSuffixes, suffix)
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
