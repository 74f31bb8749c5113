package transport

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// minReceiveWindow exceeds what a sender's default buffer keeps in flight. Linux starts at
	// 64 KiB, and its tuning took 5 to 40 round trips to open a new connection's window.
	minReceiveWindow = 4 << 20

	// systemCongestionControl keeps the algorithm that the administrator chose.
	systemCongestionControl congestionControl = ""
	// latencyCongestionControl is for connections with small, urgent messages. BBR paces them,
	// and every 10 s allows only four packets in flight for 200 ms, which costs a publish a
	// round trip. Reno does neither, and is the one algorithm that every process may select.
	latencyCongestionControl congestionControl = "reno"
	// bulkCongestionControl is for the other connections between sites. After one early
	// loss, CUBIC leaves a connection slow for seconds, and the reader of a shot waits for it.
	bulkCongestionControl congestionControl = "bbr"
	// siteCongestionControl is for connections inside a site. BBR ignores loss, so many flows
	// on one full link starve some of them for tens of seconds. See journal/volume-scaling.md.
	siteCongestionControl congestionControl = "reno"
)

// congestionControl names a TCP congestion control algorithm of the kernel.
type congestionControl string

// configureSocket must run before connect or listen: the handshake announces the first
// window, and BBR leaves pacing on once it has started. A refused option only costs speed.
func (c congestionControl) configureSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// Raising the low-water mark grows the receive buffer. Unlike SO_RCVBUF, that is
		// not limited by net.core.rmem_max and leaves the kernel's tuning on.
		err := errors.Join(
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, minReceiveWindow),
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1),
		)
		if c != systemCongestionControl {
			err = errors.Join(err, unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, string(c)))
		}
		if err != nil {
			slog.Debug("a socket keeps its default options", "error", err)
		}
	})
}

// selectCongestionControl runs once the handshake has shown the peer's site. A failure only costs speed.
func (c *trackedConnection) selectCongestionControl() {
	if c.socket.descriptor == nil {
		return
	}
	_ = c.socket.descriptor.Control(func(descriptor uintptr) {
		if c.isBetweenSites() {
			selectBulkCongestionControl(descriptor)
		} else if c.identity.Site == c.handshaker.credentials.Identity().Site {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, string(siteCongestionControl))
		}
	})
}

var bulkWarning sync.Once

// selectBulkCongestionControl leaves a socket with latencyCongestionControl as it is.
func selectBulkCongestionControl(descriptor uintptr) {
	current, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if err != nil || congestionControl(current) == latencyCongestionControl {
		return
	}
	if err := unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, string(bulkCongestionControl)); err != nil {
		bulkWarning.Do(func() {
			slog.Warn("transfers between sites are slower without BBR: load tcp_bbr and add bbr to net.ipv4.tcp_allowed_congestion_control",
				"algorithm", current, "error", err)
		})
	}
}

// listenTCP disables Multipath TCP, Go's default for listeners, whose sockets treat
// the low-water mark differently.
func listenTCP(address string) (net.Listener, error) {
	configuration := net.ListenConfig{Control: systemCongestionControl.configureSocket}
	configuration.SetMultipathTCP(false)
	return configuration.Listen(context.Background(), "tcp", address)
}
