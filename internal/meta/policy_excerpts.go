package meta

import (
	"bytes"
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// policyExcerpts caches the excerpts of the latest policy, which all mounts of a site request at once.
type policyExcerpts struct {
	mutex       sync.Mutex
	source      []byte
	byRecipient map[policyRecipient]func() ([]byte, error)
}

type policyRecipient struct {
	subtree string
	version core.ClusterVersion // The highest that its build supports.
}

// adaptSiteState returns state, which may be nil, with the policy text that the caller of a handler may see and can parse.
func (e *policyExcerpts) adaptSiteState(ctx context.Context, state *pb.SiteState) (adapted *pb.SiteState, err error) {
	source, recipient := state.GetPolicy().GetSource(), policyRecipient{transport.GetPeerIdentity(ctx).Subtree, transport.GetPeerVersion(ctx)}
	if len(source) == 0 || recipient == (policyRecipient{version: core.MaxClusterVersion}) {
		return state, nil
	}
	adapted = proto.CloneOf(state)
	adapted.Policy.Source, err = e.getBuilder(source, recipient)()
	return adapted, err
}

func (e *policyExcerpts) getBuilder(source []byte, recipient policyRecipient) func() ([]byte, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !bytes.Equal(source, e.source) {
		e.source, e.byRecipient = source, map[policyRecipient]func() ([]byte, error){}
	}
	if cachedSource := e.source; e.byRecipient[recipient] == nil {
		e.byRecipient[recipient] = sync.OnceValues(func() ([]byte, error) { return policy.BuildExcerpt(cachedSource, recipient.subtree, recipient.version) })
	}
	return e.byRecipient[recipient]
}
