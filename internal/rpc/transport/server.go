package transport

import (
	"context"
	"errors"
	"net"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

const (
	serverHandshakeTimeout = 20 * time.Second
	// streamWorkerCount goroutines keep their grown stacks between calls. Further calls get new ones.
	streamWorkerCount = 256
	// shutdownTimeout is how long Serve lets running calls finish. It is short
	// because long-lived streams never finish, and callers fail over anyway.
	shutdownTimeout = 250 * time.Millisecond
)

// Rule lists the roles that may call a service or a method.
type Rule struct {
	SameSite []config.Role // Allowed from the server's own site. An administrator belongs to every site.
	AnySite  []config.Role
	IsWrite  bool // Refused to a read-only certificate.
}

// Rules maps a full method name ("/shotfs.v1.Meta/Read") or a service name
// ("shotfs.v1.Meta") to its Rule. A method's rule replaces its service's. A call
// without a rule is refused with core.KindPermission.
type Rules map[string]Rule

// NewServer returns a gRPC server that requires mutual TLS, enforces rules and
// sends each handler's error with its kind. The options override the defaults.
func (e *Endpoint) NewServer(rules Rules, options ...grpc.ServerOption) *grpc.Server {
	interceptor := authorizer{rules: rules, site: e.Identity().Site}
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(e.handshaker),
		grpc.ForceServerCodecV2(codec),
		grpc.ConnectionTimeout(serverHandshakeTimeout),
		grpc.ChainUnaryInterceptor(interceptor.interceptCall),
		grpc.ChainStreamInterceptor(interceptor.interceptStream, e.handshaker.registerDirectStream, acceptAttachingStream),
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.MaxRecvMsgSize(core.MaxMessageSize),
		grpc.MaxSendMsgSize(core.MaxMessageSize),
		grpc.StaticStreamWindowSize(streamWindowSize),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.ReadBufferSize(readBufferSize),
		grpc.WriteBufferSize(writeBufferSize),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 3 * keepaliveInterval, Timeout: 2 * keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2, PermitWithoutStream: true}),
	}, options...)...)
}

// Listen opens this node's listener: on its listen_address if it has one, on its
// address if that names an IP address, and otherwise on that port of every
// interface, because a machine often resolves its own name to loopback.
func (e *Endpoint) Listen() (net.Listener, error) {
	node, err := e.GetNode()
	if err != nil {
		return nil, err
	}
	address := node.Address
	if node.ListenAddress != "" {
		address = node.ListenAddress
	} else if host, port, _ := net.SplitHostPort(address); net.ParseIP(host) == nil && host != "localhost" {
		address = ":" + port
	}
	return listenTCP(address)
}

// Serve runs server on this node's listener until ctx ends, and then returns nil
// once every handler has returned.
func (e *Endpoint) Serve(ctx context.Context, server *grpc.Server) error {
	listener, err := e.Listen()
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() {
		defer time.AfterFunc(shutdownTimeout, server.Stop).Stop()
		server.GracefulStop()
	})()
	err = server.Serve(listener)
	server.Stop()
	server.GracefulStop() // Unlike Stop, it waits for the handlers.
	if errors.Is(err, grpc.ErrServerStopped) {
		return nil
	}
	return err
}

// authorizer has the server interceptors.
type authorizer struct {
	rules Rules
	site  core.SiteID
}

func (a authorizer) authorizeCall(ctx context.Context, method string) error {
	rule, exists := a.rules[method]
	if !exists {
		service, _ := path.Split(method)
		rule = a.rules[strings.Trim(service, "/")]
	}
	caller := GetPeerIdentity(ctx)
	if rule.IsWrite && caller.ReadOnly {
		return caller.CheckWritable()
	}
	sameSite := caller.Site == a.site || caller.Role == config.RoleAdmin
	if slices.Contains(rule.AnySite, caller.Role) || sameSite && slices.Contains(rule.SameSite, caller.Role) {
		return findConnection(ctx).checkCallerVersion()
	}
	deniedCalls.Inc()
	return core.Errorf(core.KindPermission, "certificate %q (role %s, site id %d) may not call %s at site id %d",
		caller.Name, caller.Role, caller.Site, method, a.site)
}

func (a authorizer) interceptCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := a.authorizeCall(ctx, info.FullMethod); err != nil {
		return nil, encodeStatus(err)
	}
	response, err := handle(ctx, request)
	return response, encodeStatus(err)
}

func (a authorizer) interceptStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if err := a.authorizeCall(stream.Context(), info.FullMethod); err != nil {
		return encodeStatus(err)
	}
	return encodeStatus(handle(service, stream))
}
