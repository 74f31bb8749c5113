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
	byRecipient map[policy.Recipient]func() ([]byte, error)
}

// adaptSiteState returns state, which may be nil, with the policy text that the caller of a handler may see and can parse.
func (e *policyExcerpts) adaptSiteState(ctx context.Context, state *pb.SiteState) (adapted *pb.SiteState, err error) {
	source := state.GetPolicy().GetSource()
	if len(source) == 0 {
		return state, nil
	}
	recipient := policy.Recipient{Subtree: transport.GetPeerIdentity(ctx).Subtree, Version: transport.GetPeerVersion(ctx)}
	if recipient == (policy.Recipient{Version: core.MaxClusterVersion}) {
		return state, nil
	}
	adapted = proto.CloneOf(state)
	adapted.Policy.Source, err = e.getBuilder(source, recipient)()
	return adapted, err
}

func (e *policyExcerpts) getBuilder(source []byte, recipient policy.Recipient) func() ([]byte, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !bytes.Equal(source, e.source) {
		e.source, e.byRecipient = source, map[policy.Recipient]func() ([]byte, error){}
	}
	if cachedSource := e.source; e.byRecipient[recipient] == nil {
		e.byRecipient[recipient] = sync.OnceValues(func() ([]byte, error) { return policy.BuildExcerpt(cachedSource, recipient) })
	}
	return e.byRecipient[recipient]
}
