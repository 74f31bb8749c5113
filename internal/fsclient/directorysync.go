package fsclient

import (
	"cmp"
	"context"
	"path"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

// unsyncedExpiryDelay is how long after a change the client confirms by itself that it is durable.
const unsyncedExpiryDelay = 30 * time.Second

// getChangedLink returns the name that mutation creates or removes, or nil.
func getChangedLink(mutation *pb.Mutation) *pb.Link {
	return cmp.Or(mutation.GetCreateInode().GetLink(), mutation.GetRemoveEntry().GetLink(), mutation.GetLinkEntry().GetLink(),
		mutation.GetPublishTree().GetTree().GetLink())
}

// listChangedDirectories returns the directories whose fsync must cover a successful mutation.
func listChangedDirectories(mutation *pb.Mutation, result *pb.MutationResult) []uint64 {
	if link := getChangedLink(mutation); link != nil {
		return []uint64{link.GetParent()}
	}
	if change := mutation.GetSetAttributes(); change != nil && core.IsDirectory(result.GetInode()) {
		return []uint64{change.GetInode(), cmp.Or(result.GetInode().GetParent(), change.GetInode())}
	} else if change != nil {
		return []uint64{result.GetInode().GetParent()}
	}
	return nil
}

func (c *Client) recordUnsyncedChange(directory core.InodeID, lease core.LeaseID) {
	c.unsynced.addChange(directory, lease)
	if !c.hasUnsyncedTimer.Swap(true) {
		time.AfterFunc(unsyncedExpiryDelay, func() { c.expireUnsyncedChanges(lease) })
	}
}

// expireUnsyncedChanges forgets the changes since the grant of lease, once they are
// durable. If the flush fails, the timer of the next change tries again.
func (c *Client) expireUnsyncedChanges(lease core.LeaseID) {
	c.hasUnsyncedTimer.Store(false)
	changes := c.unsynced.getChangesSince(lease)
	if c.submitFlush(c.lifetime, &pb.Flush{SinceLease: uint64(lease)}) == nil {
		c.unsynced.removeChanges(changes)
	}
}

// submitRename forgets the changes that a durable rename has made durable too, so that no fsync reports them as lost.
func (c *Client) submitRename(ctx context.Context, rename *pb.RenameEntry, isDurable bool) error {
	lease := c.lease.Load()
	changes := c.unsynced.getChangesSince(lease.ID())
	_, err := c.submitMutation(ctx, &pb.Mutation{Durable: isDurable, Caller: getCredentials(ctx), Operation: &pb.Mutation_RenameEntry{RenameEntry: rename}})
	if err == nil && isDurable && c.lease.Load() == lease { // A restore would have ended the lease.
		c.unsynced.removeChanges(changes)
	}
	return err
}

// SyncDirectory returns once every change that this site has applied survives the loss of the site.
// It fails once, with core.KindConflict, if a restore may have undone a change of this client to the directory.
func (c *Client) SyncDirectory(ctx context.Context, id core.InodeID) error {
	changes := c.unsynced.getDirectoryChanges(id)
	err := c.submitFlush(ctx, &pb.Flush{Inode: uint64(id), SinceLease: uint64(changes.firstLease)})
	if err == nil || core.GetKind(err) == core.KindConflict {
		c.unsynced.removeDirectoryChanges(id, changes)
	}
	return err
}

// FlushGlobalSubtrees completes the SyncDirectory of a changed tree or of its parent, which
// waits for no second site under `durability: site`, although a part of the tree may need one.
func (c *Client) FlushGlobalSubtrees(ctx context.Context, treePath string) error {
	rules, err := c.getPolicy()
	isSiteDurable := func(path string) bool {
		return rules.Evaluate(path, policy.Attributes{IsDirectory: true}, 0).SiteDurability
	}
	if err != nil || (!isSiteDurable(treePath) && !isSiteDurable(path.Dir(treePath))) || rules.HasSiteDurabilityWithin(treePath) {
		return err
	}
	return c.submitFlush(ctx, &pb.Flush{})
}

func (c *Client) submitFlush(ctx context.Context, flush *pb.Flush) error {
	_, err := c.submitMutation(ctx, &pb.Mutation{Durable: true, Operation: &pb.Mutation_Flush{Flush: flush}})
	return err
}
