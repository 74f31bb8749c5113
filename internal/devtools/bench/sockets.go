package bench

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
)

// socketCounter follows the TCP sockets of some processes through the kernel's counters, so it needs
// no cooperation from them. It misses the bytes that a socket receives between a sample and its close.
type socketCounter struct {
	pids                 []int
	receivedBytesByInode map[uint32]uint64
	receivedBytes        int64 // Since the first sample.
	peakCountsByPID      map[int]int
}

func newSocketCounter(pids []int) (*socketCounter, error) {
	c := &socketCounter{pids: pids, receivedBytesByInode: map[uint32]uint64{}, peakCountsByPID: map[int]int{}}
	err := c.takeSample()
	c.receivedBytes = 0
	return c, err
}

func (c *socketCounter) takeSample() error {
	sockets, err := netlink.SocketDiagTCPInfo(syscall.AF_INET)
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) { // The next sample includes a socket that this one lacks.
		return fmt.Errorf("list the TCP sockets: %w", err)
	}
	pidsByInode, counts := c.listSocketInodes(), map[int]int{}
	for _, socket := range sockets {
		inode := socket.InetDiagMsg.INode
		pid, isFollowed := pidsByInode[inode]
		if !isFollowed || socket.TCPInfo == nil || socket.InetDiagMsg.State == netlink.TCP_LISTEN {
			continue
		}
		counts[pid]++
		c.peakCountsByPID[pid] = max(c.peakCountsByPID[pid], counts[pid])
		c.receivedBytes += int64(socket.TCPInfo.Bytes_received - c.receivedBytesByInode[inode])
		c.receivedBytesByInode[inode] = socket.TCPInfo.Bytes_received
	}
	return nil
}

func (c *socketCounter) listSocketInodes() (pidsByInode map[uint32]int) {
	pidsByInode = map[uint32]int{}
	for _, pid := range c.pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		targets, _ := process.FileDescriptorTargets() // A process that has exited has none.
		for _, target := range targets {
			if inode, err := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(target, "socket:["), "]"), 10, 32); err == nil {
				pidsByInode[uint32(inode)] = pid
			}
		}
	}
	return pidsByInode
}
