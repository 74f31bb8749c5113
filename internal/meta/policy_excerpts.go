package meta

import (
	"bytes"
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// policyExcerpts caches the excerpts of the latest policy, which all mounts of a site request at once.
type policyExcerpts struct {
	mutex     sync.Mutex
	source    []byte
	bySubtree map[string]func() ([]byte, error)
}

// adaptSiteState returns state, which may be nil, with the policy text that the caller of a handler may see.
func (e *policyExcerpts) adaptSiteState(ctx context.Context, state *pb.SiteState) (adapted *pb.SiteState, err error) {
	source, subtree := state.GetPolicy().GetSource(), transport.GetPeerIdentity(ctx).Subtree
	if len(source) == 0 || subtree == "" {
		return state, nil
	}
	adapted = proto.CloneOf(state)
	adapted.Policy.Source, err = e.getBuilder(source, subtree)()
	return adapted, err
}

func (e *policyExcerpts) getBuilder(source []byte, subtree string) func() ([]byte, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !bytes.Equal(source, e.source) {
		e.source, e.bySubtree = source, map[string]func() ([]byte, error){}
	}
	if cachedSource := e.source; e.bySubtree[subtree] == nil {
		e.bySubtree[subtree] = sync.OnceValues(func() ([]byte, error) { return policy.BuildExcerpt(cachedSource, subtree) })
	}
	return e.bySubtree[subtree]
}
