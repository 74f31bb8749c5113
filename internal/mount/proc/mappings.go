package proc

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// MappedFiles has the result of readMappedFiles for each process that it was asked about.
type MappedFiles map[uint32]map[string]bool

// HaveUnmapped reports whether provably none of processes has a writable, shared mapping of file.
func (m MappedFiles) HaveUnmapped(file FileID, processes ...uint32) bool {
	deviceAndInode := fmt.Sprintf("%02x:%02x %d", unix.Major(file.Device), unix.Minor(file.Device), file.Inode)
	return !slices.ContainsFunc(processes, func(process uint32) bool {
		if _, isRead := m[process]; !isRead {
			m[process] = RunProbe(func() map[string]bool { return readMappedFiles(process) })
		}
		return m[process] == nil || m[process][deviceAndInode]
	})
}

// readMappedFiles returns the device and inode of each writable, shared mapping of process, or nil if they are unknown. It may block.
func readMappedFiles(process uint32) map[string]bool {
	const permissionsField, deviceField, inodeField = 1, 3, 4
	mappings := readFile(ReadProcessStatus(process).Thread, "maps")
	if mappings == "" { // The process has ended, or the mount may not inspect it.
		if status := ReadProcessStatus(process); status.Process != 0 && !status.IsExiting {
			return nil
		}
	}
	files := map[string]bool{}
	for line := range strings.Lines(mappings) {
		if fields := strings.Fields(line); len(fields) > inodeField && strings.Contains(fields[permissionsField], "w") && strings.HasSuffix(fields[permissionsField], "s") {
			files[fields[deviceField]+" "+fields[inodeField]] = true
		}
	}
	return files
}
