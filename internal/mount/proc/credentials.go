package proc

import "strings"

// ReadFileSystemIDs returns the UID and GID by which the kernel checks the file permissions of thread.
func ReadFileSystemIDs(thread uint32) (uid, gid uint32, isKnown bool) {
	const uidIndex, gidIndex = 3, 8 // The lines "Uid:" and "Gid:" each end with that ID, after three others.
	_, rest, _ := strings.Cut(readFile(thread, "status"), "\nUid:")
	fields := strings.Fields(rest)
	if len(fields) <= gidIndex {
		return 0, 0, false
	}
	return parseNumber(fields[uidIndex]), parseNumber(fields[gidIndex]), true
}
