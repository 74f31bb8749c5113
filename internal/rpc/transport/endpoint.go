// Package transport connects the processes of a cluster: gRPC over mutual TLS,
// with role checks, a wire version, and errors that keep their kind.
//
// Two protocols bypass gRPC's framing: direct.go explains the one for busy streams, and
// attachment.go the one for chunk bytes. A RawConnection has no gRPC at all.
package transport

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/pki"
)

// Identity is what a certificate states about its holder.
type Identity = pki.Identity

// Endpoint is one process's access to the cluster. It is safe for concurrent use.
type Endpoint struct {
	source       *config.Source
	credentials  *pki.Credentials
	handshaker   *handshaker
	cancelReload context.CancelFunc

	mutex             sync.RWMutex
	sharedConnections map[connectionKey]*grpc.ClientConn // Nil after Close.
}

// idleTimeoutsByRole closes the shared connections that a mount no longer uses. Thousands
// of mounts would otherwise hold one to every node, and redial each dead node twice a second.
var idleTimeoutsByRole = map[config.Role]time.Duration{config.RoleMount: time.Minute}

type connectionKey struct {
	name, address string
	isBulk        bool
}

// NewEndpoint loads the certificate called name. Until Close it follows renewals
// of that certificate, and closes connections to peers that get revoked.
func NewEndpoint(source *config.Source, name string) (*Endpoint, error) {
	ctx, cancel := context.WithCancel(context.Background())
	return newEndpoint(ctx, cancel, source, name)
}

// OpenEndpoint is NewEndpoint for the configuration file at configPath, whose
// edits it follows until Close. An empty name selects $SHOTFS_CERTIFICATE, or
// else the configuration's administrator.
func OpenEndpoint(configPath, name string) (*Endpoint, error) {
	ctx, cancel := context.WithCancel(context.Background())
	source, err := config.Watch(ctx, configPath)
	if err != nil {
		cancel()
		return nil, err
	}
	return newEndpoint(ctx, cancel, source, cmp.Or(name, os.Getenv("SHOTFS_CERTIFICATE"), source.Get().Administrator))
}

func newEndpoint(ctx context.Context, cancel context.CancelFunc, source *config.Source, name string) (*Endpoint, error) {
	credentials, err := pki.LoadCredentials(source.Get().CertificateDirectory, name)
	if err != nil {
		cancel()
		return nil, err
	}
	endpoint := &Endpoint{
		source:            source,
		credentials:       credentials,
		handshaker:        &handshaker{credentials: credentials, limiter: newHandshakeLimiter()},
		cancelReload:      cancel,
		sharedConnections: map[connectionKey]*grpc.ClientConn{},
	}
	go endpoint.reloadCredentials(ctx)
	return endpoint, nil
}

func (e *Endpoint) reloadCredentials(ctx context.Context) {
	failing := false
	validityLogLimit := rate.Sometimes{Interval: time.Minute}
	core.RunPeriodically(ctx, config.ReloadInterval, func() {
		err := e.credentials.Reload()
		if err != nil && !failing {
			slog.Error("keeping the previous credentials", "error", err)
		}
		failing = err != nil
		if err := e.credentials.CheckValidity(); err != nil {
			validityLogLimit.Do(func() { slog.Error("every peer refuses the certificate of this process", "error", err) })
		}
		certificateExpiry.Set(float64(e.credentials.GetExpiry().Unix()))
		e.handshaker.closeInvalidConnections()
	})
}

// Identity returns the identity of this process.
func (e *Endpoint) Identity() Identity { return e.credentials.Identity() }

// PersistRevocations is pki.Credentials.PersistRevocations.
func (e *Endpoint) PersistRevocations(directory string) error {
	return e.credentials.PersistRevocations(directory)
}

// GetClusterID returns pki.Credentials.GetClusterID.
func (e *Endpoint) GetClusterID() []byte { return e.credentials.GetClusterID() }

// Config returns the current configuration, which the caller must not modify.
func (e *Endpoint) Config() *config.Cluster { return e.source.Get() }

// GetNode returns the configuration of this process, which must be a meta or volume node.
func (e *Endpoint) GetNode() (config.Node, error) {
	identity := e.Identity()
	node, err := e.Config().FindNode(identity.Name)
	if err == nil && pki.GetNodeIdentity(node) != identity {
		err = core.Errorf(core.KindInvalid, "node %s has role %s and site id %d, but its certificate has role %s and site id %d",
			node.Name, node.Role, node.Site, identity.Role, identity.Site)
	}
	return node, err
}

// GetConnection returns the endpoint's shared connection to node. The caller must not close it.
// Between sites it is tuned for latency, so bulk transfers use GetBulkConnection or Connect.
func (e *Endpoint) GetConnection(node config.Node) (*grpc.ClientConn, error) {
	return e.getSharedConnection(node, connectionKey{node.Name, node.Address, false}, e.ConnectForLatency)
}

// GetBulkConnection is GetConnection for a second connection, which is tuned for throughput.
func (e *Endpoint) GetBulkConnection(node config.Node) (*grpc.ClientConn, error) {
	return e.getSharedConnection(node, connectionKey{node.Name, node.Address, true}, e.Connect)
}

func (e *Endpoint) getSharedConnection(node config.Node, key connectionKey, connect func(config.Node, ...grpc.DialOption) (*grpc.ClientConn, error)) (*grpc.ClientConn, error) {
	e.mutex.RLock()
	connection := e.sharedConnections[key]
	e.mutex.RUnlock()
	if connection != nil {
		return connection, nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.sharedConnections == nil {
		return nil, core.Errorf(core.KindCanceled, "connect to %s: the endpoint is closed", node.Name)
	}
	if e.sharedConnections[key] == nil {
		connection, err := connect(node, grpc.WithIdleTimeout(idleTimeoutsByRole[e.Identity().Role]))
		if err != nil {
			return nil, err
		}
		e.sharedConnections[key] = connection
	}
	return e.sharedConnections[key], nil
}

// Close stops reloading credentials and closes the shared connections.
func (e *Endpoint) Close() error {
	e.cancelReload()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var err error
	for _, connection := range e.sharedConnections {
		err = errors.Join(err, connection.Close())
	}
	e.sharedConnections = nil
	return err
}
