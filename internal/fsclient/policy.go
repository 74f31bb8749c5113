package fsclient

import (
	"context"
	"path"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// activePolicy is the policy as of the last barrier. It is parsed on first use,
// so that clients which only read never pay for that.
type activePolicy struct {
	parse     func() (*policy.Policy, error)
	isOffline bool
	// mayOmitResidency is set for the excerpt of a subtree, whose files may have, or get, a name under any other rule.
	mayOmitResidency  bool
	residencyRevision uint64
}

func (c *Client) applySiteState(state *pb.SiteState) {
	c.volumes.SetNodeStates(state.GetNodeStates())
	c.volumes.SetClusterVersion(state.GetClusterVersion())
	revision := state.GetPolicy().GetResidencyRevision()
	mayOmitResidency := c.options.Endpoint.Identity().Subtree != "" && revision != 0
	c.policy.Store(&activePolicy{isOffline: state.GetOffline(), mayOmitResidency: mayOmitResidency, residencyRevision: revision, parse: sync.OnceValues(func() (*policy.Policy, error) {
		return policy.ParseExcerpt(state.GetPolicy().GetSource(), state.GetSites())
	})})
}

func (c *Client) getPolicy() (*policy.Policy, error) {
	if active := c.policy.Load(); active != nil {
		return active.parse()
	}
	return nil, nil
}

func (c *Client) mayHaveHiddenResidency() bool {
	active := c.policy.Load()
	return active != nil && active.mayOmitResidency
}

// evaluatePolicy returns the objective of a file of the given size that is saved now.
func (c *Client) evaluatePolicy(paths []string, size int64) (policy.Objective, error) {
	rules, err := c.getPolicy()
	now := time.Now().UnixNano()
	objective := rules.EvaluateLinks(paths, policy.Attributes{Size: uint64(size), ModifyTime: now}, now)
	objective.MayDeferOffSiteCopy = c.mayDeferOffSiteCopy(objective)
	return objective, err
}

func (c *Client) mayDeferOffSiteCopy(objective policy.Objective) bool {
	active := c.policy.Load()
	return active != nil && active.isOffline && !objective.SiteDurability
}

// readOfflineMode reports whether the site is known to be in offline mode, as of a new barrier.
func (c *Client) readOfflineMode(ctx context.Context) bool {
	return c.Barrier(ctx) == nil && c.mayDeferOffSiteCopy(policy.Objective{})
}

// IsLivePath reports whether the policy, as of the last barrier, makes the file at path live. It does no I/O.
func (c *Client) IsLivePath(path string) bool {
	objective, _ := c.evaluatePolicy([]string{path}, 0) // A save reports a policy that cannot be parsed.
	return objective.Live
}

// checkResidency fails if this site may hold no byte of the file called name.
func (c *Client) checkResidency(allowed core.LocationSet, name string) error {
	if location := c.options.Site.Location(); !allowed.Contains(location) {
		return core.Errorf(core.KindPermission, "a residency rule excludes %q from site %s", name, c.options.Endpoint.Config().GetLocationName(location))
	}
	return nil
}

// checkNewPathResidency refuses a file before it has bytes that a failed save would keep. filePath is empty if it is unknown.
func (c *Client) checkNewPathResidency(ctx context.Context, filePath string) error {
	check := func() error {
		objective, _ := c.evaluatePolicy([]string{filePath}, 0) // A save reports a policy that cannot be parsed.
		return c.checkResidency(objective.Allowed, filePath)
	}
	if filePath == "" || check() == nil {
		return nil
	}
	if err := c.Barrier(ctx); err != nil { // The rule may have been withdrawn.
		return err
	}
	return check()
}

// GetPath returns the absolute path of link.
func (c *Client) GetPath(ctx context.Context, link Link) (string, error) {
	answer, err := c.meta.QueryOne(ctx, metaclient.NewPathsQuery(link.Parent))
	if err != nil {
		return "", err
	}
	return link.joinPath(answer)
}

// joinPath returns the path of l, given the answer to a paths query of its parent.
func (l Link) joinPath(parentAnswer *pb.Answer) (string, error) {
	if err := core.DecodeError(parentAnswer.GetError()); err != nil {
		return "", err
	}
	if len(parentAnswer.GetPaths()) == 0 {
		return "", core.Errorf(core.KindNotFound, "the directory of %q was removed", l.Name)
	}
	return path.Join(string(parentAnswer.GetPaths()[0]), l.Name), nil
}
