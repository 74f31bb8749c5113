package lastclose

import (
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/mount/proc"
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
	sockets := proc.ListTCPSockets(proc.Self)
	require.False(t, isDisconnected(proc.Self, append(sockets, "0")), "another socket was closed")
	require.NoError(t, accepted.Close())
	require.True(t, isDisconnected(proc.Self, sockets))
}

func TestRequestInProgressIsNoTeardown(t *testing.T) {
	for stack, expected := range map[string]bool{
		"": false,
		"files_forall file_close_conn close_cnum":                            true,
		"files_forall close_cnum file_close_user smbXsrv_session_logoff":     true,
		"close_cnum file_close_conn files_forall":                            false,
		"files_forall file_close_conn close_cnum smbd_smb2_request_dispatch": false,
	} {
		require.Equal(t, expected, isSambaTeardown(strings.Fields(stack)), stack)
	}
}
