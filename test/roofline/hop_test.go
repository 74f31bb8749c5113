package roofline

import (
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/pki"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
)

const senderName, receiverName = "lon-volume-1", "lon-volume-2"

// BenchmarkHop sends chunks over loopback. The CPU time is that of both ends.
func BenchmarkHop(b *testing.B) {
	cluster := transporttest.NewCluster(b, transporttest.Options{MetaCount: 1, VolumeCount: 2})
	newTLSConfig := func(name, serverName string) *tls.Config {
		credentials, err := pki.LoadCredentials(cluster.Config().CertificateDirectory, name)
		require.NoError(b, err)
		return credentials.NewTLSConfig(serverName)
	}
	b.Run("tcp", func(b *testing.B) {
		sender, receiver := connectSockets(b)
		measureByteStream(b, sender, receiver)
	})
	b.Run("tls", func(b *testing.B) {
		sender, receiver := connectSockets(b)
		measureByteStream(b, tls.Client(sender, newTLSConfig(senderName, receiverName)), tls.Server(receiver, newTLSConfig(receiverName, "")))
	})
	client := startVolume(b, cluster, receiverName, relayingVolume{})
	b.Run("grpc", func(b *testing.B) { measureCalls(b, client, 0) })
	b.Run("attachments", func(b *testing.B) { measureCalls(b, client, core.MaxChunkSize) })
}

func connectSockets(b *testing.B) (client, server net.Conn) {
	listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	client, err = new(net.Dialer).DialContext(b.Context(), "tcp", listener.Addr().String())
	require.NoError(b, err)
	server, err = listener.Accept()
	require.NoError(b, err)
	return client, server
}

// measureByteStream is the floor of any framed protocol: pieces without headers, read straight into their buffers.
func measureByteStream(b *testing.B, sender, receiver net.Conn) {
	defer receiver.Close()
	getSource, getTarget := newWorkingSet(), newWorkingSet()
	go func() {
		defer sender.Close()
		for index := 0; ; index++ {
			if _, err := sender.Write(getSource(index)); err != nil {
				return
			}
		}
	}()
	measureChunks(b, func(index int) {
		_, err := io.ReadFull(receiver, getTarget(index))
		require.NoError(b, err)
	})
}
