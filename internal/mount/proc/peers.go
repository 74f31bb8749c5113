package proc

import (
	"math"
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
func HasSocket(thread uint32, protocol string) bool { return len(listSockets(thread, protocol, 1)) > 0 }

// ListTCPSockets returns inode numbers. It may block.
func ListTCPSockets(process uint32) []string { return listSockets(process, "TCP", math.MaxInt) }

// listSockets returns the inode numbers of up to maxCount sockets.
func listSockets(thread uint32, protocol string, maxCount int) (inodes []string) {
	withEntry(thread, "fd", func(directory int) {
		for _, name := range listDirectory(directory) {
			var buffer [32]byte
			length, _ := unix.Readlinkat(directory, name, buffer[:])
			inode, isSocket := strings.CutPrefix(string(buffer[:max(length, 0)]), "socket:")
			if !isSocket {
				continue
			}
			length, _ = unix.Getxattr(GetPath(thread, "fd/"+name), "system.sockprotoname", buffer[:])
			if strings.HasPrefix(string(buffer[:max(length, 0)]), protocol) {
				inodes = append(inodes, strings.Trim(inode, "[]"))
			}
			if len(inodes) == maxCount {
				return
			}
		}
	})
	return inodes
}

// AreOutgoing reports whether there are listeners, and none of them has the local address of one of sockets.
func AreOutgoing(process uint32, sockets []string) bool {
	const addressField, stateField, inodeField, stateListening = 1, 3, 9, "0A"
	var addresses, listeners []string
	for line := range strings.Lines(readFile(process, "net/tcp") + readFile(process, "net/tcp6")) {
		switch fields := strings.Fields(line); {
		case len(fields) <= inodeField:
		case fields[stateField] == stateListening:
			listeners = append(listeners, fields[addressField])
		case slices.Contains(sockets, fields[inodeField]):
			host, port, _ := strings.Cut(fields[addressField], ":")
			addresses = append(addresses, fields[addressField], strings.Repeat("0", len(host))+":"+port)
		}
	}
	return len(listeners) > 0 && !slices.ContainsFunc(addresses, func(address string) bool { return slices.Contains(listeners, address) })
}
