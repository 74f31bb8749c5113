package lastclose

import (
	"iter"
	"slices"
	"strings"
)

// A database that several processes share recovers from the death of one, provided that its log survives with its pages.

var logSuffixes = []string{"-journal", "-wal", "-shm"}

// OpenFile describes a handle that may belong to a database.
type OpenFile struct {
	Writers  *Writers // Identifies the draft.
	ParentID uint64   // The node of its directory.
	Name     string
	Opener   uint32
	IsWriter bool
	IsClosed bool
	// UsesRangeLock means that a lock on only a part of the file was requested through it.
	UsesRangeLock bool
}

// HasOtherLockUser reports whether another process writes the draft of file, and uses
// range locks on it or on another file of its database.
func HasOtherLockUser(file OpenFile, all iter.Seq[OpenFile]) bool {
	usesLocks := map[uint32]bool{}
	var otherWriters []uint32
	for other := range all {
		if other.UsesRangeLock && other.mayGuard(file) {
			usesLocks[other.Opener] = true
		}
		if other.Writers == file.Writers && other.Opener != file.Opener && other.IsWriter && !other.IsClosed {
			otherWriters = append(otherWriters, other.Opener)
		}
	}
	return slices.ContainsFunc(otherWriters, func(opener uint32) bool { return usesLocks[opener] })
}

// mayGuard reports whether f and file belong to one SQLite database, or f is LMDB's lock file for file.
func (f OpenFile) mayGuard(file OpenFile) bool {
	return f.ParentID == file.ParentID && (getDatabaseName(f.Name) == getDatabaseName(file.Name) || f.Name == "lock.mdb" || f.Name == file.Name+"-lock")
}

func getDatabaseName(name string) string {
	for _, suffix := range logSuffixes {
		if database, isLog := strings.CutSuffix(name, suffix); isLog {
			return database
		}
	}
	return name
}

// IsLogOf reports whether f and database have one opener, and f is one of the files that SQLite keeps beside database.
func (f OpenFile) IsLogOf(database OpenFile) bool {
	suffix, hasPrefix := strings.CutPrefix(f.Name, database.Name)
	return f.IsWriter && database.IsWriter && f.Opener == database.Opener &&
		f.ParentID == database.ParentID && hasPrefix && slices.Contains(logSuffixes, suffix)
}

func isSharedDatabaseLog(file OpenFile, all iter.Seq[OpenFile]) bool {
	for database := range all {
		if file.IsLogOf(database) && HasOtherLockUser(database, all) {
			return true
		}
	}
	return false
}
