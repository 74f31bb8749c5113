package placement

import (
	"cmp"
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

// getCallerSubtree returns "/" for a caller that is not confined, and for a background task.
func getCallerSubtree(ctx context.Context) string {
	return cmp.Or(transport.GetPeerIdentity(ctx).Subtree, "/")
}

// selectPathWithin makes a path in subtree the one that is reported for f. It returns false if f has none.
func (f *file) selectPathWithin(view *namespace.View, subtree string) (bool, error) {
	path, err := view.FindPath(core.InodeID(f.inode.GetId()), func(path string) bool { return core.IsWithin(path, subtree) })
	f.path = cmp.Or(path, f.path)
	return path != "", err
}

// listVisibleRules returns the names of the rules that can match in the caller's subtree.
func listVisibleRules(ctx context.Context, rules *policy.Policy) (names []string) {
	subtree := getCallerSubtree(ctx)
	for _, rule := range rules.Rules() {
		if rule.CanMatchWithin(subtree) {
			names = append(names, rule.Name)
		}
	}
	return names
}
