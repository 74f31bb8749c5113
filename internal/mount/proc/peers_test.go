package proc

import (
	"math"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOutgoingConnectionHidesNoDisconnect(t *testing.T) {
	unixSocket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(unixSocket)
	var config net.ListenConfig
	config.SetMultipathTCP(false) // Like smbd.
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	outgoing, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer outgoing.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	sockets := listSockets(Self, "TCP", math.MaxInt)
	require.False(t, IsDisconnected(Self, append(sockets, "0")), "another socket was closed")
	require.NoError(t, accepted.Close())
	require.True(t, IsDisconnected(Self, sockets))
}
