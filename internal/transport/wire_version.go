package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

// wireProtocol is the wire version, negotiated through ALPN. It changes only
// when old and new programs cannot work together.
const wireProtocol = "shotfs/2"

// alertNoApplicationProtocol is a server's refusal of every offered version (RFC 7301).
const alertNoApplicationProtocol = tls.AlertError(120)

// versionRefusals records the nodes that refused wireProtocol. A call to such
// a node still fails with core.KindUnavailable, so that its caller tries another.
type versionRefusals struct {
	lastTimes sync.Map // From a node's name to a time.Time.
	added     core.Signal
}

func (r *versionRefusals) recordHandshakeError(nodeName string, err error) {
	// The type of a received alert is not exported.
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Err.Error() == alertNoApplicationProtocol.Error() {
		r.lastTimes.Store(nodeName, time.Now())
		r.added.Broadcast()
	}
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
	return core.Errorf(core.KindUnsupported, "wire version %s of this build was refused by %s: install the same release of shotfs on clients and servers",
		wireProtocol, strings.Join(refusals.listSince(startTime, voters), ", "))
}
