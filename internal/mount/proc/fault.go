package proc

// IsInPageFault waits until thread sleeps, and reports whether it does so outside any system call.
func IsInPageFault(thread uint32) bool {
	fields := readSyscall(thread)
	return len(fields) > 0 && fields[0] == "-1"
}
