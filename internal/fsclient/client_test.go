package fsclient

import (
	"context"
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/test/inprocess"
)

// downgradeNode replaces a node by a listener that accepts only version 1 of the wire protocol.
func downgradeNode(t *testing.T, cluster *inprocess.Cluster, name string) {
	cluster.StopNodes(name)
	// The handshake fails before it needs the certificate.
	listener, err := tls.Listen("tcp", cluster.GetNode(name).Address, &tls.Config{NextProtos: []string{"shotfs/1"}, Certificates: make([]tls.Certificate, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = connection.(*tls.Conn).HandshakeContext(t.Context())
			connection.Close()
		}
	}()
}

func TestConnectFailsOnceAMajorityHasAnotherWireVersion(t *testing.T) {
	t.Parallel()
	cluster := inprocess.StartCluster(t, 3, "lon")
	downgradeNode(t, cluster, "lon-meta-1")
	for range 10 { // Each client tries the nodes in its own order.
		client, err := Connect(t.Context(), Options{Endpoint: cluster.NewEndpoint("lon-mount")})
		require.NoError(t, err)
		client.Close()
	}

	downgradeNode(t, cluster, "lon-meta-2")
	cluster.StopNodes("lon-meta-3")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := Connect(ctx, Options{Endpoint: cluster.NewEndpoint("lon-mount")})
	require.NoError(t, ctx.Err(), "Connect retried until its deadline")
	coretest.RequireKind(t, core.KindUnsupported, err)
	require.ErrorContains(t, err, "refused by lon-meta-1, lon-meta-2:")
}
