package proc

import (
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// ListProcesses returns the ID of every process, in descending order.
func ListProcesses() (processes []uint32) {
	withEntry(Self, "..", func(directory int) {
		for _, name := range slices.Backward(listDirectory(directory)) {
			if process := parseNumber(name); process != 0 {
				processes = append(processes, process)
			}
		}
	})
	return processes
}

// HasSocket reports whether thread has a socket of protocol, which is "UNIX" or "TCP". It may block.
func HasSocket(thread uint32, protocol string) (hasSocket bool) {
	withEntry(thread, "fd", func(directory int) {
		hasSocket = slices.ContainsFunc(listDirectory(directory), func(name string) bool {
			var buffer [32]byte
			if length, _ := unix.Readlinkat(directory, name, buffer[:]); !strings.HasPrefix(string(buffer[:max(length, 0)]), "socket:") {
				return false
			}
			length, _ := unix.Getxattr(GetPath(thread, "fd/"+name), "system.sockprotoname", buffer[:])
			return strings.HasPrefix(string(buffer[:max(length, 0)]), protocol)
		})
	})
	return hasSocket
}

// IsConnectedSamba reports whether process is an smbd with a connection. Samba runs one for each client. It may block.
func IsConnectedSamba(process uint32) bool {
	return strings.HasPrefix(readFile(process, "comm"), "smbd") && HasSocket(process, "TCP")
}

// IsDisconnected reports whether process provably has no TCP socket. It may block.
func IsDisconnected(process uint32) bool {
	return !HasSocket(process, "TCP") && HasSocket(process, "UNIX") // The second shows that its sockets can be read.
}
