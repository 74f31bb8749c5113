package proc

import "slices"

// maxInheritorCount bounds the descendants that ListUserThreads inspects.
const maxInheritorCount = 1024

// IsAlive reports whether process exists and is not exiting.
func IsAlive(process uint32) bool {
	status := ReadProcessStatus(process)
	return status.Process != 0 && !status.IsExiting
}

// hasDescriptor reports whether owner has file open, in any mode. It may block.
func hasDescriptor(owner Status, file FileID) bool {
	_, files := newTable(owner).listFiles()
	return slices.Contains(files, file)
}

// HasFileInAncestry reports whether process or an ancestor has file open.
func HasFileInAncestry(process uint32, file FileID) bool {
	return RunProbe(func() bool {
		for status := ReadProcessStatus(process); status.Process != 0; status = ReadProcessStatus(status.Parent) {
			if hasDescriptor(status, file) {
				return true
			}
		}
		return false
	})
}

// ListUserThreads returns the threads of opener, and of its descendants that started after mark and have file open.
func ListUserThreads(opener uint32, mark ForkMark, file FileID) []uint32 {
	return RunProbe(func() (threads []uint32) {
		inheritors := slices.DeleteFunc(ListDescendants(opener, maxInheritorCount), func(process uint32) bool {
			return !mark.Precedes(process) || !hasDescriptor(ReadProcessStatus(process), file)
		})
		for _, process := range append(inheritors, opener) {
			withEntry(process, "task", func(directory int) {
				for _, name := range listDirectory(directory) {
					threads = append(threads, parseNumber(name))
				}
			})
		}
		return threads
	})
}
