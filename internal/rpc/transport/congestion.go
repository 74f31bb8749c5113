package transport

import (
	"context"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
)

// minCongestionWindow, in packets, carries the largest inline file in one round trip.
const minCongestionWindow = 64

func (c *trackedConnection) isBetweenSites() bool {
	own, other := c.handshaker.credentials.Identity().Site.Location(), c.identity.Site.Location()
	return own != other && own.IsSite() && other.IsSite()
}

// readTCPInfo returns nil for a closed connection, and for one through a proxy.
func (c *trackedConnection) readTCPInfo() (info *unix.TCPInfo) {
	if c == nil || c.socket.descriptor == nil {
		return nil
	}
	_ = c.socket.descriptor.Control(func(descriptor uintptr) {
		if current, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = current
		}
	})
	return info
}

// IsWindowCollapsed reports whether losses have left the connection of a stream's context with a small
// congestion window that grows by one packet per round trip. That of a new connection would double.
func IsWindowCollapsed(ctx context.Context) bool {
	info := findConnection(ctx).readTCPInfo()
	return info != nil && info.Total_retrans > 0 && max(info.Snd_cwnd, info.Snd_ssthresh) < minCongestionWindow
}

// TakeRetransmittedBytes returns the bytes that TCP has sent again to each other site since the previous call.
func (e *Endpoint) TakeRetransmittedBytes() map[core.SiteID]uint64 {
	bytesBySite := map[core.SiteID]uint64{}
	for key := range e.handshaker.connections.Range {
		connection := key.(*trackedConnection)
		if !connection.isBetweenSites() || !connection.socket.mayRetransmit.Swap(false) {
			continue
		}
		if info := connection.readTCPInfo(); info != nil {
			if info.Unacked > 0 || info.Notsent_bytes > 0 {
				connection.socket.mayRetransmit.Store(true)
			}
			if previous := connection.retransmittedBytes.Swap(info.Bytes_retrans); previous < info.Bytes_retrans {
				bytesBySite[connection.identity.Site] += info.Bytes_retrans - previous
			}
		}
	}
	return bytesBySite
}
