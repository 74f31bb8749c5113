package fsclient

import (
	"cmp"
	"context"
	"path"
	"slices"
	"sync"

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
	isStarted       map[uint64]bool // By inode, since a file can have several names.
	hasForeignOwner bool            // Another site owns a part of the tree.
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
	upgrade := &durabilityUpgrade{client: c, durabilityRules: rules.SelectRules((*policy.Rule).HasDurability)}
	upgrade.recordOwner(entry.Inode)
	if err := upgrade.upgradeTree(ctx, entry.ID(), moved.path, destinationPath); err != nil {
		return err
	}
	source := upgrade.durabilityRules.GetScope(moved.path)
	if !upgrade.hasForeignOwner || !source.CanMatchBelow() || source.IsEquivalent(upgrade.durabilityRules.GetScope(destinationPath)) {
		return nil
	}
	// A save under `durability: site` waits for no second site, so only its owner may know of it.
	if err := c.meta.Sync(ctx, entry.ID()); err != nil {
		return err
	}
	return upgrade.upgradeTree(ctx, entry.ID(), moved.path, destinationPath)
}

func (u *durabilityUpgrade) recordOwner(inode *pb.Inode) {
	u.hasForeignOwner = u.hasForeignOwner || core.SiteID(inode.GetOwnerSite()) != u.client.options.Site
}

func (u *durabilityUpgrade) upgradeTree(ctx context.Context, directory core.InodeID, sourcePath, destinationPath string) error {
	u.tasks, ctx = errgroup.WithContext(ctx)
	u.tasks.SetLimit(upgradeConcurrency + 1)
	u.isStarted = map[uint64]bool{}
	u.tasks.Go(func() error { return u.walkDirectory(ctx, directory, sourcePath, destinationPath) })
	return u.tasks.Wait()
}

func (u *durabilityUpgrade) walkDirectory(ctx context.Context, directory core.InodeID, sourcePath, destinationPath string) error {
	if !u.durabilityRules.CanMatchBelow(sourcePath) {
		return nil
	}
	for entry, err := range u.client.meta.ListAll(ctx, directory, false) {
		if err != nil {
			return err
		}
		inode, name := entry.GetInode(), string(entry.GetName())
		u.recordOwner(inode)
		if u.isStarted[inode.GetId()] {
			continue
		}
		if !core.IsDirectory(inode) {
			u.isStarted[inode.GetId()] = true
			u.tasks.Go(func() error { return u.client.upgradeFile(ctx, inode, path.Join(destinationPath, name)) })
		} else if err := u.walkDirectory(ctx, core.InodeID(inode.GetId()), path.Join(sourcePath, name), path.Join(destinationPath, name)); err != nil {
			return err
		}
	}
	return nil
}

// hasSingleLocation is false for an archived chunk: a bucket may hold an only copy because it spans several sites.
func hasSingleLocation(chunk *pb.Chunk) bool {
	return !survivesSiteLoss(chunk, core.GetLocations(chunk))
}

// survivesSiteLoss reports whether the copies of chunk at locations do.
func survivesSiteLoss(chunk *pb.Chunk, locations core.LocationSet) bool {
	return locations.SurvivesSiteLoss() || chunk.GetArchived() && locations.Contains(core.LocationBucket)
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
	return c.protectFile(ctx, inode, objective.PlaceOn, nil, hasSingleLocation)
}

// maxRewriteConflictCount bounds protectFile, whose uploads keep restarting the save timeout.
const maxRewriteConflictCount = 8

// protectFile rewrites the current version of a file, starting with that of inode, until it has no chunk for which
// isSuspect is true, or a rewrite succeeds. A rewrite confirms every chunk, and uploads the unprotected ones again.
// parent is the store of the save that waits for the rewrite, or nil. With one, a corrupt copy does not count.
func (c *Client) protectFile(ctx context.Context, inode *pb.Inode, preferred core.LocationSet, parent *chunkStore, isSuspect func(*pb.Chunk) bool) error {
	id, size := core.InodeID(inode.GetId()), int64(inode.GetVersion().GetSize())
	store := newChunkStore(c, func(ctx context.Context) (*observation, error) {
		observed, err := c.readTargetByInode(ctx, id, Link{}, size, true)
		if err == nil {
			observed.objective.SiteDurability, observed.objective.PlaceOn = false, preferred&observed.objective.Allowed
			observed.objective.MayDeferOffSiteCopy = false
		}
		return observed, err
	})
	store.requiresOffSiteCopy = true
	if parent != nil {
		store.progress = parent.progress
	}
	ctx, cancel := store.withSaveTimeout(ctx)
	defer cancel()
	for conflictCount := 0; slices.ContainsFunc(inode.GetVersion().GetChunks(), isSuspect); conflictCount++ {
		if conflictCount == maxRewriteConflictCount { // With this kind, a failed save is retried later.
			return core.Errorf(core.KindInternal, "other saves changed the file during each of %d attempts to give it a second location", conflictCount)
		}
		attempt := c.sealRewrite(store, inode)
		if parent != nil {
			attempt.keepsContent = false
			store.stalledLocations.Store(parent.stalledLocations.Load())
		}
		err := attempt.runMachine(ctx, pendingsave.FixedBase).Err
		attempt.content.Close()
		if core.GetKind(err) != core.KindConflict {
			return err
		}
		observed, readErr := store.refreshObservation(ctx)
		if core.IsNotFound(readErr) {
			return nil
		} else if readErr != nil || observed.getVersion().GetId() == inode.GetVersion().GetId() {
			return cmp.Or(readErr, err)
		}
		inode = observed.current.Inode
	}
	return nil
}

// protectCurrentVersion gives the version of the last observation the durability of its path. It may have less after
// the end of a `durability: site` rule or the loss of a location, and a save that keeps its chunks promises them too.
func (s *save) protectCurrentVersion(ctx context.Context) error {
	c, observed, objective := s.store.client, s.store.observed, s.store.observed.objective
	if observed.getVersion().GetSize() == 0 || objective.SiteDurability || objective.MayDeferOffSiteCopy {
		return nil
	}
	entry, err := s.listCurrentChunks(ctx)
	if core.IsNotFound(err) {
		return nil // The commit handles a deleted file.
	} else if err != nil {
		return err
	}
	getReachable := sync.OnceValue(func() core.LocationSet { return c.volumes.GetReachableLocations(ctx) })
	suspects := slices.DeleteFunc(slices.Clone(entry.Inode.GetVersion().GetChunks()), func(chunk *pb.Chunk) bool {
		return core.IsInline(chunk) || survivesSiteLoss(chunk, core.GetLocations(chunk)&getReachable())
	})
	unprotected, err := s.findUnprotectedChunks(ctx, suspects)
	if err != nil {
		return err
	}
	if err := s.addCorruptChunks(ctx, entry.Inode.GetVersion().GetChunks(), unprotected); err != nil || len(unprotected) == 0 {
		return err
	}
	return c.protectFile(ctx, entry.Inode, objective.PlaceOn, s.store, func(chunk *pb.Chunk) bool { return unprotected[string(chunk.GetId())] })
}

// protectUnchangedFile is protectCurrentVersion for a sync that commits nothing.
func (c *Client) protectUnchangedFile(ctx context.Context, inode *pb.Inode) error {
	if !slices.ContainsFunc(inode.GetVersion().GetChunks(), hasSingleLocation) {
		return nil
	}
	store := newChunkStore(c, func(ctx context.Context) (*observation, error) {
		return c.readTargetByInode(ctx, core.InodeID(inode.GetId()), Link{}, int64(inode.GetVersion().GetSize()), false)
	})
	if _, err := store.refreshObservation(ctx); core.IsNotFound(err) {
		return nil
	} else if err != nil {
		return err
	}
	return (&save{store: store}).protectCurrentVersion(ctx)
}

// sealRewrite returns a save that replaces the version of inode with the same bytes. The caller closes its content.
func (c *Client) sealRewrite(store *chunkStore, inode *pb.Inode) *save {
	buffer := c.buffers.NewBuffer(store, inode.GetVersion())
	buffer.MarkRewritten()
	attempt := c.sealSave(store, buffer, &pb.CommitFile{
		Inode: inode.GetId(), BaseVersionId: inode.GetVersion().GetId(), Version: &pb.Version{Id: core.NewVersionID()},
		Attributes: &pb.AttributeChange{ModifyTime: new(inode.GetModifyTime())}, KeepsModifyTime: c.meta.GetClusterVersion() >= core.ClusterVersion4,
	})
	attempt.keepsContent = true
	return attempt
}
