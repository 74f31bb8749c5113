package fsclient

import (
	"context"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

// upgradeConcurrency is the number of files of a moved tree that are upgraded at once.
const upgradeConcurrency = 32

// durabilityUpgrade gives files saved under `durability: site` an off-site copy
// before a rename or link gives them a path that promises one.
type durabilityUpgrade struct {
	client          *Client
	durabilityRules *policy.Policy
	tasks           *errgroup.Group
}

func (c *Client) upgradeDurability(ctx context.Context, moved nameState, destinationPath string) error {
	rules, err := c.getPolicy()
	if err != nil {
		return err
	}
	entry := moved.committed
	hasOtherVersion := func(file *File) bool {
		return entry == nil || file.GetEntry().Inode.GetVersion().GetId() != entry.Inode.GetVersion().GetId()
	}
	if slices.ContainsFunc(moved.drafts, hasOtherVersion) { // It may have been committed after moved was read.
		entry, err = c.queryEntry(ctx, moved.link, moved.link.newLookupQuery())
		if err != nil {
			return err
		}
	}
	if entry == nil {
		return nil
	}
	if !core.IsDirectory(entry.Inode) {
		return c.upgradeFile(ctx, entry.Inode, destinationPath)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(upgradeConcurrency + 1)
	upgrade := durabilityUpgrade{client: c, durabilityRules: rules.SelectRules((*policy.Rule).HasDurability), tasks: tasks}
	tasks.Go(func() error { return upgrade.walkDirectory(ctx, entry.ID(), moved.path, destinationPath) })
	return tasks.Wait()
}

func (u durabilityUpgrade) walkDirectory(ctx context.Context, directory core.InodeID, sourcePath, destinationPath string) error {
	if !u.durabilityRules.CanMatchBelow(sourcePath) {
		return nil
	}
	for entry, err := range u.client.meta.ListAll(ctx, directory, false) {
		if err != nil {
			return err
		}
		inode, name := entry.GetInode(), string(entry.GetName())
		if !core.IsDirectory(inode) {
			u.tasks.Go(func() error { return u.client.upgradeFile(ctx, inode, path.Join(destinationPath, name)) })
		} else if err := u.walkDirectory(ctx, core.InodeID(inode.GetId()), path.Join(sourcePath, name), path.Join(destinationPath, name)); err != nil {
			return err
		}
	}
	return nil
}

func hasSingleLocation(chunk *pb.Chunk) bool {
	return !core.GetLocations(chunk).SurvivesSiteLoss()
}

// upgradeFile commits the same content with the durability of destinationPath, if it has less.
func (c *Client) upgradeFile(ctx context.Context, inode *pb.Inode, destinationPath string) error {
	version := inode.GetVersion()
	if !slices.ContainsFunc(version.GetChunks(), hasSingleLocation) {
		return nil
	}
	objective, err := c.evaluatePolicy([]string{destinationPath}, int64(version.GetSize()))
	if err != nil || objective.SiteDurability {
		return err
	}
	if objective.MayDeferOffSiteCopy {
		// Unless the file is under `durability: site`, its chunks are in the site's backlog.
		source, err := c.readTargetByInode(ctx, core.InodeID(inode.GetId()), Link{}, int64(version.GetSize()), false)
		if err != nil || source.objective.MayDeferOffSiteCopy {
			return err
		}
	}
	store := newChunkStore(c, func(ctx context.Context) (*observation, error) {
		observed, err := c.readTargetByInode(ctx, core.InodeID(inode.GetId()), Link{}, int64(version.GetSize()), true)
		if err == nil {
			observed.objective.SiteDurability, observed.objective.PlaceOn = false, objective.PlaceOn&observed.objective.Allowed
			observed.objective.MayDeferOffSiteCopy = false
		}
		return observed, err
	})
	ctx, cancel := store.withSaveTimeout(ctx)
	defer cancel()
	attempt := c.sealRewrite(store, inode) // It confirms every chunk, and uploads the unprotected ones again.
	defer attempt.content.Close()
	return attempt.runMachine(ctx, pendingsave.FixedBase).Err
}

// sealRewrite returns a save that replaces the version of inode with the same bytes. The caller closes its content.
func (c *Client) sealRewrite(store *chunkStore, inode *pb.Inode) *save {
	buffer := c.buffers.NewBuffer(store, inode.GetVersion())
	buffer.MarkRewritten()
	return c.sealSave(store, buffer, &pb.CommitFile{
		Inode: inode.GetId(), BaseVersionId: inode.GetVersion().GetId(), Version: &pb.Version{Id: core.NewVersionID()},
		Attributes: &pb.AttributeChange{ModifyTime: new(inode.GetModifyTime())},
	})
}
