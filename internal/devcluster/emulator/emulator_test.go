package emulator

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/proxy"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
)

const (
	testRoundTrip = 20 * time.Millisecond
	echoNodeName  = "van-meta-1"
)

// testNetwork has an emulator between the sites lon and van, and an echo server at van.
type testNetwork struct {
	*transporttest.Cluster
	emulator     *Emulator
	proxyAddress string
}

func startNetwork(t testing.TB, bandwidth config.Rate) *testNetwork {
	t.Helper()
	cluster := transporttest.NewCluster(t, transporttest.Options{Sites: []string{"lon", "van"}, MetaCount: 2})
	cluster.Update(func(draft *config.Cluster) {
		draft.Links = []config.Link{{Between: []string{"lon", "van"}, Bandwidth: bandwidth, RoundTrip: config.Duration(testRoundTrip)}}
	})
	network := &testNetwork{Cluster: cluster, emulator: New(cluster.Source), proxyAddress: cluster.AllocateAddress()}
	proxyListener, err := net.Listen("tcp", network.proxyAddress)
	require.NoError(t, err)
	cluster.Start(func(ctx context.Context) error { return network.emulator.Serve(ctx, proxyListener) })
	echoListener, err := net.Listen("tcp", cluster.GetNode(echoNodeName).Address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = echoListener.Close() })
	go func() {
		for connection, err := echoListener.Accept(); err == nil; connection, err = echoListener.Accept() {
			go func() {
				defer connection.Close()
				_, _ = io.Copy(connection, connection)
			}()
		}
	}()
	return network
}

func (n *testNetwork) dialFromLon(ctx context.Context, address string) (net.Conn, error) {
	dialer, err := proxy.SOCKS5("tcp", n.proxyAddress, &proxy.Auth{User: "lon-meta-1", Password: "lon"}, nil)
	if err != nil {
		return nil, err
	}
	return dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
}

func (n *testNetwork) dialEchoServer(t testing.TB) net.Conn {
	t.Helper()
	connection, err := n.dialFromLon(t.Context(), n.GetNode(echoNodeName).Address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func measureEcho(t testing.TB, connection net.Conn, size int) time.Duration {
	t.Helper()
	sent, received := coretest.GenerateData(size), make([]byte, size)
	start := time.Now()
	go func() { _, _ = connection.Write(sent) }()
	_, err := io.ReadFull(connection, received)
	elapsed := time.Since(start)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received))
	return elapsed
}

func TestRelayAppliesDelayAndBandwidthAndCountsBytes(t *testing.T) {
	const bandwidth, size = 20_000_000, 5_000_000
	network := startNetwork(t, bandwidth)
	connection := network.dialEchoServer(t)
	require.GreaterOrEqual(t, measureEcho(t, connection, 1), testRoundTrip)
	require.GreaterOrEqual(t, measureEcho(t, connection, size), testRoundTrip+size*time.Second/bandwidth)
	require.Equal(t, []LinkCounter{{"lon", "van", size + 1}, {"van", "lon", size + 1}}, network.emulator.GetStatus().Links)
}

func TestLinkIsOneBoundedQueuePerDirection(t *testing.T) {
	emulator, now := startNetwork(t, 1_000_000).emulator, time.Now()
	require.Less(t, emulator.getLink(1, 2).reserveCapacity(now, 60_000).admitTime, now)
	require.Equal(t, 120*time.Millisecond-queueDuration, emulator.getLink(1, 2).reserveCapacity(now, 60_000).admitTime.Sub(now))
	require.Equal(t, 121*time.Millisecond+testRoundTrip/2, emulator.getLink(1, 2).reserveCapacity(now, 1000).deliveryTime.Sub(now))
	require.Equal(t, time.Millisecond+testRoundTrip/2, emulator.getLink(2, 1).reserveCapacity(now, 1000).deliveryTime.Sub(now))
}

func TestPartitionIsSilentAndLosesNoBytes(t *testing.T) {
	network := startNetwork(t, config.DefaultBandwidth)
	controlServer := httptest.NewServer(network.emulator)
	defer controlServer.Close()
	control := Client{Address: controlServer.Listener.Addr().String()}
	connection := network.dialEchoServer(t)
	require.NoError(t, control.AddPartitions(t.Context(), Partition{From: "van", To: Others}))

	_, err := connection.Write([]byte("x"))
	require.NoError(t, err)
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(5*testRoundTrip)))
	received := make([]byte, 1)
	_, err = connection.Read(received)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	ctx, cancel := context.WithTimeout(t.Context(), 5*testRoundTrip)
	defer cancel()
	_, err = network.dialFromLon(ctx, network.GetNode(echoNodeName).Address)
	require.True(t, os.IsTimeout(err), "dial across a partition: %v", err)

	require.NoError(t, control.ClearPartitions(t.Context()))
	require.NoError(t, connection.SetReadDeadline(time.Time{}))
	_, err = connection.Read(received)
	require.NoError(t, err)
	require.Equal(t, "x", string(received))
}

func TestPartitionMatchesSitesAndNodes(t *testing.T) {
	lon1, lon2, van := host{"lon-1", 1, "lon"}, host{"lon-2", 1, "lon"}, host{"van-1", 2, "van"}
	require.True(t, Partition{"lon", Others}.blocksTraffic(lon1, van))
	require.False(t, Partition{"lon", Others}.blocksTraffic(van, lon1))
	require.False(t, Partition{"lon", Others}.blocksTraffic(lon1, lon2))
	require.True(t, Partition{Others, "lon-1"}.blocksTraffic(lon2, lon1))
	require.False(t, Partition{Others, "lon-1"}.blocksTraffic(van, lon2))
	require.False(t, Partition{"lon", "bucket"}.blocksTraffic(lon1, van))
}

func TestDialFailsForUnknownOrStoppedDestination(t *testing.T) {
	network := startNetwork(t, config.DefaultBandwidth)
	_, err := network.dialFromLon(t.Context(), network.proxyAddress)
	require.ErrorContains(t, err, "not allowed")
	_, err = network.dialFromLon(t.Context(), network.GetNode("van-meta-2").Address)
	require.ErrorContains(t, err, "connection refused")
}

func FuzzReadSOCKSRequest(f *testing.F) {
	f.Add([]byte("\x05\x01\x02\x01\x01a\x03lon\x05\x01\x00\x01\x7f\x00\x00\x01\x00\x50"))
	f.Fuzz(func(t *testing.T, input []byte) {
		var replies bytes.Buffer
		connection := struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(input), &replies}
		if _, err := readSOCKSRequest(connection); err == nil {
			require.Equal(t, []byte{socksVersion, methodPassword, passwordVersion, replySucceeded}, replies.Bytes())
		}
	})
}

// BenchmarkRoundTrip shows the accuracy of the delay: the ideal result is testRoundTrip.
func BenchmarkRoundTrip(b *testing.B) {
	connection := startNetwork(b, config.DefaultBandwidth).dialEchoServer(b)
	for b.Loop() {
		measureEcho(b, connection, 2048)
	}
}

// BenchmarkThroughput echoes through one connection, so the emulator carries the reported rate in each direction.
func BenchmarkThroughput(b *testing.B) {
	for _, bandwidth := range []config.Rate{1e9 / 8, 10e9 / 8, 100e9 / 8} {
		b.Run(bandwidth.String(), func(b *testing.B) {
			connection, block := startNetwork(b, bandwidth).dialEchoServer(b), make([]byte, 1<<20)
			go func() {
				for err := error(nil); err == nil; {
					_, err = connection.Write(block)
				}
			}()
			received := make([]byte, len(block))
			b.SetBytes(int64(len(received)))
			for b.Loop() {
				_, err := io.ReadFull(connection, received)
				require.NoError(b, err)
			}
		})
	}
}
