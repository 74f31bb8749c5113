package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// connectSockets returns the descriptors of both ends of a new connection to listener, which it closes.
func connectSockets(t *testing.T, dialer net.Dialer, listener net.Listener) (descriptors [2]int) {
	t.Helper()
	defer listener.Close()
	dialed, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	for index, connection := range []net.Conn{dialed, accepted} {
		t.Cleanup(func() { connection.Close() })
		socket, err := connection.(*net.TCPConn).SyscallConn()
		require.NoError(t, err)
		require.NoError(t, socket.Control(func(descriptor uintptr) { descriptors[index] = int(descriptor) }))
	}
	return descriptors
}

func TestSocketsStartWithLargeReceiveBuffersAndTheChosenCongestionControl(t *testing.T) {
	listener, err := listenTCP("127.0.0.1:0")
	require.NoError(t, err)
	descriptors := connectSockets(t, net.Dialer{Control: latencyCongestionControl.configureSocket}, listener)
	for _, descriptor := range descriptors {
		bufferSize, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
		require.NoError(t, err)
		require.GreaterOrEqual(t, bufferSize, minReceiveWindow/2)
		lowWaterMark, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT)
		require.NoError(t, err)
		require.Equal(t, 1, lowWaterMark)
	}
	selectBulkCongestionControl(uintptr(descriptors[0]))
	algorithm, err := unix.GetsockoptString(descriptors[0], unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	require.NoError(t, err)
	require.Equal(t, latencyCongestionControl, congestionControl(algorithm))
}
