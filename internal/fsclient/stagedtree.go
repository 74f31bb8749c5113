package fsclient

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/failpoint"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// StagedTree is a new directory that no lookup reaches until Publish. It belongs to one lease,
// after whose end the meta nodes remove it. It is safe for concurrent use.
type StagedTree struct {
	Link Link
	Path string
	Root core.InodeID

	client *Client
	lease  *metaclient.Lease
}

// StartTree fails with core.KindExists if link exists at its owner. That also checks the credentials of ctx.
// The caller must call Publish or Abandon.
func (c *Client) StartTree(ctx context.Context, link Link, attributes *pb.AttributeChange) (t *StagedTree, err error) {
	t = &StagedTree{client: c, Link: link}
	if t.Path, err = c.GetPath(ctx, link); err != nil {
		return nil, err
	}
	if err := core.RequireClusterVersion("staging a tree", c.meta.GetClusterVersion(), core.ClusterVersion5); err != nil {
		return nil, err
	}
	if err := c.CheckNewPath(t.Path); err != nil {
		return nil, err
	}
	if len(c.drafts.findUnnamed(link)) > 0 {
		return nil, newExistsError(link)
	}
	ctx, cancel := context.WithTimeout(ctx, c.meta.GetTimeout())
	defer cancel()
	err = t.createRoot(ctx, attributes)
	for core.GetKind(err) == core.KindLeaseEnded { // The end of that lease removes whatever the request has created.
		err = t.createRoot(ctx, attributes)
	}
	if err != nil {
		return nil, err
	}
	return t, nil
}

func (t *StagedTree) createRoot(ctx context.Context, attributes *pb.AttributeChange) (err error) {
	if t.lease, err = t.client.getLease(ctx); err != nil {
		return err
	}
	if t.Root, err = t.AllocateInode(); err != nil {
		return err
	}
	start := &pb.CreateInode{Link: t.Link.encode(), Inode: uint64(t.Root), Type: pb.FileType_FILE_TYPE_DIRECTORY, Attributes: attributes}
	err = t.submitMutation(ctx, &pb.Mutation{Caller: getCredentials(ctx), Operation: &pb.Mutation_StartTree{StartTree: start}})
	if err != nil && core.GetKind(err) != core.KindLeaseEnded && mayHaveTakenEffect(err) {
		go t.Abandon()
	}
	return err
}

func mayHaveTakenEffect(err error) bool {
	return !isRefusal(err) || core.GetKind(err) == core.KindCanceled || errors.Is(err, metaclient.ErrResent)
}

// CheckNewPath fails if a residency rule, as of the last barrier, excludes path from this site. It does no I/O.
func (c *Client) CheckNewPath(path string) error {
	objective, _ := c.evaluatePolicy([]string{path}, 0) // An upload reports a policy that cannot be parsed.
	return c.checkResidency(objective.Allowed, path)
}

// CrossesResidency reports whether the policy, as of the last barrier, refuses a rename or link. It does no I/O.
func (c *Client) CrossesResidency(sourcePath, destinationPath string, isDirectory bool) bool {
	rules, _ := c.getPolicy()
	return rules.CrossesResidency(sourcePath, destinationPath, isDirectory)
}

// GetRuleOwner returns the owner that the policy, as of the last barrier, gives a new directory, or zero. It does no I/O.
func (c *Client) GetRuleOwner(directoryPath string) core.SiteID {
	rules, _ := c.getPolicy()
	return rules.Evaluate(directoryPath, policy.Attributes{IsDirectory: true}, 0).Owner
}

// HasLostLease reports whether the tree is known to be unpublishable.
func (t *StagedTree) HasLostLease() bool { return t.lease.HasEnded() }

// AllocateInode returns an ID for CreateEntries.
func (t *StagedTree) AllocateInode() (core.InodeID, error) { return t.lease.AllocateInode() }

// submitMutation never changes to another lease, under which the tree's chunks would not be protected.
func (t *StagedTree) submitMutation(ctx context.Context, mutation *pb.Mutation) error {
	ctx, cancel := context.WithTimeout(ctx, t.client.meta.GetTimeout())
	defer cancel()
	_, err := t.lease.Mutate(ctx, mutation)
	return err
}

// CreateEntries changes the tree. The change becomes durable with Publish.
func (t *StagedTree) CreateEntries(ctx context.Context, request *pb.CreateEntries) error {
	return t.submitUntilAnswered(ctx, &pb.Mutation{Operation: &pb.Mutation_CreateEntries{CreateEntries: request}})
}

func (t *StagedTree) submitUntilAnswered(ctx context.Context, mutation *pb.Mutation) error {
	mutation.RequestId = t.lease.BeginRequest()
	defer t.lease.CompleteRequest(mutation.RequestId)
	return t.RepeatDuringOutage(ctx, func() error { return t.submitMutation(ctx, mutation) })
}

const outageRetryDelay = 200 * time.Millisecond

// RepeatDuringOutage repeats an idempotent step for as long as a close would wait: until ctx ends, or an outage has lasted for save_timeout.
func (t *StagedTree) RepeatDuringOutage(ctx context.Context, step func() error) error {
	outageKinds := []core.ErrorKind{core.KindTimeout, core.KindUnavailable, core.KindUnreachable, core.KindNotLeader}
	for {
		err := step()
		if !slices.Contains(outageKinds, core.GetKind(err)) || core.IsLastingOutage(err, time.Duration(t.client.options.Endpoint.Config().SaveTimeout)) ||
			core.Sleep(ctx, outageRetryDelay) != nil {
			return err
		}
	}
}

// CreateLink is Client.CreateLink that restores a file which has lost all its names since it was opened.
func (t *StagedTree) CreateLink(ctx context.Context, id core.InodeID, link Link) error {
	err := t.RepeatDuringOutage(ctx, func() error {
		_, err := t.client.CreateLink(ctx, id, link)
		return err
	})
	if core.GetKind(err) == core.KindExists { // Only an earlier attempt can have created the name.
		return nil
	} else if !core.IsNotFound(err) {
		return err
	}
	restore := &pb.RestoreEntry{Link: link.encode(), Inode: uint64(id)}
	return t.submitUntilAnswered(ctx, &pb.Mutation{Operation: &pb.Mutation_RestoreEntry{RestoreEntry: restore}})
}

func (t *StagedTree) encode() *pb.StagedTree {
	return &pb.StagedTree{Link: t.Link.encode(), Inode: uint64(t.Root)}
}

// ErrOutcomeUnknown accompanies an error of Publish that may have followed its effect.
var ErrOutcomeUnknown = errors.New("the whole tree may still appear")

// Publish makes the tree visible, and returns once it is durable. It fails with core.KindConflict if the lease has ended.
func (t *StagedTree) Publish(ctx context.Context) error {
	rules, err := t.client.getPolicy()
	if err != nil {
		return err
	}
	failpoint.Reach("before-publish-tree")
	isInDoubt := false
	err = t.RepeatDuringOutage(ctx, func() error {
		_, err := t.client.createName(ctx, t.Link, &pb.Mutation{
			Durable: !rules.HasSiteDurabilityWithin(t.Path), Caller: getCredentials(ctx),
			Operation: &pb.Mutation_PublishTree{PublishTree: &pb.PublishTree{Tree: t.encode(), Path: []byte(t.Path)}},
		})
		isInDoubt = isInDoubt || err != nil && mayHaveTakenEffect(err)
		return err
	})
	if err != nil && isInDoubt {
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return err
}

// abandonTimeout covers the round trips to another site's directory.
const abandonTimeout = time.Second

// Abandon has the meta nodes remove the tree, unless it is published. After a failure or abandonTimeout it continues in the background.
func (t *StagedTree) Abandon() {
	ctx := t.client.lifetime
	wait, endWait := context.WithTimeout(ctx, abandonTimeout)
	go func() {
		defer endWait()
		for err := ctx.Err(); err == nil && !t.HasLostLease(); err = core.Sleep(ctx, core.LeaseRenewInterval) {
			err := t.submitMutation(ctx, &pb.Mutation{Operation: &pb.Mutation_AbandonTree{AbandonTree: t.encode()}})
			if err == nil || core.IsNotFound(err) {
				return
			}
			endWait()
			slog.Debug("cannot abandon a staged tree yet", "path", t.Path, "error", err)
		}
	}()
	<-wait.Done()
}
