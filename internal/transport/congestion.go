package transport

import (
	"context"
	"net"
	"sync/atomic"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

// Congestion windows, in packets.
const (
	minCongestionWindow = 64 // Carries the largest inline file in one round trip.
	throttledWindow     = 4  // What BBR allows while it measures the round trip.
)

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
		if !connection.isBetweenSites() {
			continue
		}
		if info := connection.readTCPInfo(); info != nil {
			if previous := connection.retransmittedBytes.Swap(info.Bytes_retrans); previous < info.Bytes_retrans {
				bytesBySite[connection.identity.Site] += info.Bytes_retrans - previous
			}
		}
	}
	return bytesBySite
}

// ObservedConnection is a connection that can report the state of its socket.
type ObservedConnection struct {
	*grpc.ClientConn
	latest atomic.Pointer[trackedConnection]
}

// ConnectObserved is Connect for an ObservedConnection.
func (e *Endpoint) ConnectObserved(node config.Node) (connection *ObservedConnection, err error) {
	connection = &ObservedConnection{}
	connection.ClientConn, err = e.Connect(node, grpc.WithTransportCredentials(recordingHandshaker{e.handshaker, &connection.latest}))
	return connection, err
}

// IsThrottled reports whether the connection can send almost nothing at present. With BBR that
// is so for 200 ms and a round trip in every 10 s.
func (c *ObservedConnection) IsThrottled() bool {
	info := c.latest.Load().readTCPInfo()
	return info != nil && info.Snd_cwnd <= throttledWindow
}

type recordingHandshaker struct {
	*handshaker
	latest *atomic.Pointer[trackedConnection]
}

func (h recordingHandshaker) ClientHandshake(ctx context.Context, nodeName string, plain net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, info, err := h.handshaker.ClientHandshake(ctx, nodeName, plain)
	if err == nil {
		h.latest.Store(connection.(*trackedConnection))
	}
	return connection, info, err
}
