package transport

import (
	"context"
	"net"
	"slices"
	"time"

	"golang.org/x/net/proxy"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/keepalive"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// Static flow control windows let the first chunk on a connection cross a long
	// link in one round trip. A stream's window covers 1 Gbit/s at 250 ms.
	streamWindowSize     = 32 << 20
	connectionWindowSize = 256 << 20
	// gRPC pools write buffers, so an idle connection holds none.
	writeBufferSize = 128 << 10
	// TLS already buffers each record. A second buffer would add a copy, and 32 KiB per connection.
	readBufferSize = 0

	keepaliveInterval = 10 * time.Second // The minimum that gRPC allows.
	keepaliveTimeout  = 10 * time.Second
	connectTimeout    = 5 * time.Second
)

var reconnectBackoff = backoff.Config{BaseDelay: 25 * time.Millisecond, Multiplier: 1.6, Jitter: 0.3, MaxDelay: 500 * time.Millisecond}

// Connect returns a new connection to node, which the caller must close. It
// connects on first use and reconnects by itself. Calls return a *core.Error:
// the handler's own, or one of KindUnavailable, KindTimeout, KindCanceled or
// KindTooLarge for a failure of the transport. The options override the defaults.
func (e *Endpoint) Connect(node config.Node, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	decoder := statusDecoder{nodeName: node.Name}
	return grpc.NewClient("passthrough:///"+node.Address, append([]grpc.DialOption{
		grpc.WithTransportCredentials(e.handshaker),
		grpc.WithAuthority(node.Name),
		e.newDialerOption(node, systemCongestionControl),
		grpc.WithChainUnaryInterceptor(decoder.interceptCall, (&multiplexer{}).interceptCall),
		grpc.WithChainStreamInterceptor(decoder.interceptStream, e.newDirectInterceptor(node), openAttachingStream),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec), grpc.MaxCallRecvMsgSize(core.MaxMessageSize), grpc.MaxCallSendMsgSize(core.MaxMessageSize)),
		grpc.WithStaticStreamWindowSize(streamWindowSize),
		grpc.WithStaticConnWindowSize(connectionWindowSize),
		grpc.WithReadBufferSize(readBufferSize),
		grpc.WithWriteBufferSize(writeBufferSize),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout, PermitWithoutStream: true}),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnectBackoff, MinConnectTimeout: connectTimeout}),
		grpc.WithIdleTimeout(0),
	}, options...)...)
}

// ConnectForLatency is Connect for small, urgent messages.
func (e *Endpoint) ConnectForLatency(node config.Node, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return e.Connect(node, append(options, e.newDialerOption(node, latencyCongestionControl))...)
}

func (e *Endpoint) newDialerOption(node config.Node, algorithm congestionControl) grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return e.dialLocation(ctx, node.Site.Location(), address, algorithm)
	})
}

// dialLocation opens a TCP connection to an address at destination, through the
// link emulator if one is configured. An administrator is at no site, so it
// reaches every site directly. Mounts, whose addresses the emulator does not know, reach each other directly.
func (e *Endpoint) dialLocation(ctx context.Context, destination core.Location, address string, algorithm congestionControl) (net.Conn, error) {
	cluster, identity := e.Config(), e.Identity()
	source := identity.Site.Location()
	direct := net.Dialer{Control: algorithm.configureSocket}
	if cluster.Proxy == nil || !source.IsSite() || source == destination && !isEmulatedWithinSite(cluster, identity.Site, address) {
		return direct.DialContext(ctx, "tcp", address)
	}
	// The SOCKS5 user name and password tell the emulator where the connection starts.
	dialer, err := proxy.SOCKS5("tcp", cluster.Proxy.Address, &proxy.Auth{User: identity.Name, Password: cluster.GetLocationName(source)}, &direct)
	if err != nil {
		return nil, err
	}
	return dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
}

func isEmulatedWithinSite(cluster *config.Cluster, site core.SiteID, address string) bool {
	nodes := slices.Concat(cluster.ListNodes(site, config.RoleMeta), cluster.ListNodes(site, config.RoleVolume))
	return cluster.Proxy.IntraSite && slices.ContainsFunc(nodes, func(node config.Node) bool { return node.Address == address })
}
