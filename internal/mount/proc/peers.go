package proc

import (
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// holderSearchTimeout bounds the search of all processes.
const holderSearchTimeout = 5 * time.Second

// FindHolders returns up to maxCount processes, other than the excluded ones, that have target open for writing.
func (s *Scanner) FindHolders(target Target, excluded []uint32, maxCount int) []uint32 {
	startTime := time.Now()
	return runWithTimeout(holderSearchTimeout, func() (holders []uint32) {
		var names []string
		withEntry(Self, "..", func(directory int) { names = listDirectory(directory) })
		for _, name := range slices.Backward(names) {
			if len(holders) == maxCount || time.Since(startTime) > holderSearchTimeout {
				break
			}
			process := parseNumber(name)
			if process != 0 && !slices.Contains(excluded, process) && len(s.FindWriteDescriptors(ReadProcessStatus(process), target, startTime)) > 0 {
				holders = append(holders, process)
			}
		}
		return holders
	})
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
