package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

// wireProtocols are the ALPN names of the versions from core.MaxClusterVersion down to core.MinWireVersion. A server selects
// the first that its client offers, so both ends learn the highest version that they have in common.
var wireProtocols = listWireProtocols()

func listWireProtocols() (protocols []string) {
	for version := core.MaxClusterVersion; version >= core.MinWireVersion; version-- {
		protocols = append(protocols, fmt.Sprintf("shotfs/%d", version))
	}
	return slices.Clip(protocols)
}

// parseWireProtocol returns zero for a protocol that is not one of wireProtocols.
func parseWireProtocol(protocol string) core.ClusterVersion {
	if index := slices.Index(wireProtocols, protocol); index >= 0 {
		return core.MaxClusterVersion - core.ClusterVersion(index)
	}
	return 0
}

// GetPeerVersion returns the highest cluster version that both this build and the caller of a gRPC handler support.
func GetPeerVersion(ctx context.Context) core.ClusterVersion {
	if connection := findConnection(ctx); connection != nil {
		return connection.version
	}
	return 0
}

// GetNodeVersion is GetPeerVersion for the server of a call that was made with the option grpc.Peer(server).
func GetNodeVersion(server *peer.Peer) core.ClusterVersion {
	return GetPeerVersion(peer.NewContext(context.Background(), server))
}

// GetInitialClusterVersion returns the cluster version at which the cluster was created.
func (e *Endpoint) GetInitialClusterVersion() core.ClusterVersion {
	return e.credentials.GetInitialClusterVersion()
}

// SetClusterVersion makes the endpoint open no connection to a node that does not support version. A meta node also refuses its calls.
func (e *Endpoint) SetClusterVersion(version core.ClusterVersion) {
	e.handshaker.clusterVersion.Store(version)
}

// GetClusterVersion returns the highest version that the cluster is known to have reached.
func (e *Endpoint) GetClusterVersion() core.ClusterVersion {
	return max(e.handshaker.clusterVersion.Load(), e.GetInitialClusterVersion())
}

// RequireNodeVersion fails unless a new handshake shows that node supports version.
func (e *Endpoint) RequireNodeVersion(ctx context.Context, node config.Node, version core.ClusterVersion) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	plain, err := e.dialLocation(ctx, node.Site.Location(), node.Address, systemCongestionControl)
	var connection *trackedConnection
	if err == nil {
		connection, err = e.handshaker.authenticatePeer(ctx, plain, node.Name, wireProtocols...)
	}
	if err != nil {
		return core.Errorf(core.KindUnavailable, "node %s: %w", node.Name, err)
	}
	defer connection.Close()
	return connection.checkNodeVersion(version)
}

// checkNodeVersion accepts every client, because servers still answer those of the previous release. A refused node passes
// the error on to its own callers, so the kind is one for which they try another node.
func (c *trackedConnection) checkNodeVersion(version core.ClusterVersion) error {
	if role := c.identity.Role; c.version >= version || role != config.RoleMeta && role != config.RoleVolume {
		return nil
	}
	return core.Errorf(core.KindUnavailable, "node %s supports cluster version %d, but version %d is required: upgrade shotfs on it", c.identity.Name, c.version, version)
}

// checkCallerVersion keeps an outdated node from the namespace, so that it deletes nothing. Volumes
// answer it, because mounts still reach it and it would otherwise fail their reads.
func (c *trackedConnection) checkCallerVersion() error {
	if c.handshaker.credentials.Identity().Role != config.RoleMeta {
		return nil
	}
	return c.checkClusterVersion()
}

// checkClusterVersion accepts the meta nodes of other sites, from which an emptied site learns the cluster's
// version. Their records and snapshots have their own format checks.
func (c *trackedConnection) checkClusterVersion() error {
	if c.identity.Role == config.RoleMeta && c.identity.Site != c.handshaker.credentials.Identity().Site {
		return nil
	}
	return c.checkNodeVersion(c.handshaker.clusterVersion.Load())
}

// alertNoApplicationProtocol is a server's refusal of every offered version (RFC 7301).
const alertNoApplicationProtocol = tls.AlertError(120)

// versionRefusals records the nodes that refused all of wireProtocols. A call to such
// a node still fails with core.KindUnavailable, so that its caller tries another.
type versionRefusals struct {
	lastTimes sync.Map // From a node's name to a time.Time.
	added     core.Signal
}

// recordHandshakeError returns err, with the remedy if it is a refusal.
func (r *versionRefusals) recordHandshakeError(nodeName string, err error) error {
	// The type of a received alert is not exported.
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Err.Error() == alertNoApplicationProtocol.Error() {
		r.lastTimes.Store(nodeName, time.Now())
		r.added.Broadcast()
		return fmt.Errorf("the node refuses the wire versions %s: install the same release of shotfs on it", strings.Join(wireProtocols, ", "))
	}
	return err
}

// listSince returns the names of those nodes that have refused at or after startTime.
func (r *versionRefusals) listSince(startTime time.Time, nodes []config.Node) (names []string) {
	for _, node := range nodes {
		if lastTime, ok := r.lastTimes.Load(node.Name); ok && !lastTime.(time.Time).Before(startTime) {
			names = append(names, node.Name)
		}
	}
	return names
}

// CallUnlessIncompatible runs call, which may retry at any of voters. Once a majority of them has refused
// this build's wire version no retry can succeed, so it cancels call and fails with core.KindUnsupported.
func (e *Endpoint) CallUnlessIncompatible(ctx context.Context, voters []config.Node, call func(context.Context) error) error {
	refusals, startTime := &e.handshaker.versionRefusals, time.Now()
	isIncompatible := func() bool { return len(refusals.listSince(startTime, voters)) > len(voters)/2 }
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		_ = refusals.added.WaitUntil(ctx, isIncompatible)
	}()
	if err := call(ctx); err == nil || !isIncompatible() {
		return err
	}
	return core.Errorf(core.KindUnsupported, "wire versions %s of this build were refused by %s: install the same release of shotfs on clients and servers",
		strings.Join(wireProtocols, ", "), strings.Join(refusals.listSince(startTime, voters), ", "))
}
