package placement

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	feedPageBytes = 256 << 10
	// A feed that is behind divides the files of a page among readers.
	maxFeedReaderCount    = 8
	minFilesPerFeedReader = 32
	// feedInterval lets a feed that has caught up process several records per snapshot.
	feedInterval = 20 * time.Millisecond
	// takeoverDelay merges the scans of a directory that renames keep borrowing and returning.
	takeoverDelay = 2 * time.Second
)

// followChanges offers every inode that a record changes, page by page, from the stored position.
func (r *reconciler) followChanges(ctx context.Context) error {
	defer feedLag.Set(0)
	feed := changeFeed{reconciler: r, reconciledPolicy: &pb.PolicyEffect{}}
	r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) { feed.vector = checkpoint.GetFeedVector() })
	if err := r.readLocalValue(reconciledPolicyKey, feed.reconciledPolicy); err != nil {
		return err
	}
	for (feed.hasMoreRecords || core.Sleep(ctx, feedInterval) == nil) && r.waitForCatchUp(ctx) == nil {
		if err := r.waitUntilApplied(ctx, func(applied core.Vector) bool { return !feed.vector.Covers(applied) }); err != nil {
			return err
		}
		changedIDs, err := namespace.ReadView(r.options.View, feed.processPage)
		if err == nil {
			err = feed.offerInodes(changedIDs)
		}
		if err != nil {
			return err
		}
		r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) { checkpoint.FeedVector = feed.vector })
		if err := r.store.waitForCapacity(ctx); err != nil {
			return err
		}
	}
	return ctx.Err()
}

type changeFeed struct {
	*reconciler
	vector         core.Vector
	hasMoreRecords bool // The last page did not reach the end of its snapshot.
	// reconciledPolicy is the last policy for which a scan has been scheduled.
	reconciledPolicy *pb.PolicyEffect
}

// processPage advances the feed's vector, which must not be stored before the files of the result have been offered.
func (c *changeFeed) processPage(view *namespace.View) (changedIDs []core.InodeID, err error) {
	records, err := view.GetRecordsAfter(c.vector, feedPageBytes, 0)
	if core.GetKind(err) == core.KindCursorExpired {
		return nil, c.skipTrimmedRecords(view)
	}
	applied, vectorErr := view.GetVector()
	if err := cmp.Or(err, vectorErr); err != nil {
		return nil, err
	}
	isListed, now := map[core.InodeID]bool{}, time.Now().UnixNano()
	for _, record := range records {
		if err := c.scheduleScans(record, now); err != nil {
			return nil, err
		}
		c.countSavedVersions(record)
		for _, id := range namespace.ListChangedInodes(record) {
			if !isListed[id] {
				isListed[id], changedIDs = true, append(changedIDs, id)
			}
		}
		c.vector = c.vector.With(core.SiteID(record.GetSite()), record.GetPosition())
	}
	c.hasMoreRecords = len(records) > 0 && !c.vector.Covers(applied)
	c.recordLag(applied)
	return changedIDs, nil
}

// offerInodes reads ids in their present state, which is that of their page or later. Only a backlog uses several processors.
func (c *changeFeed) offerInodes(ids []core.InodeID) error {
	if !c.hasMoreRecords {
		return c.offerInOrder(ids)
	}
	var readers errgroup.Group
	for part := range slices.Chunk(ids, max(minFilesPerFeedReader, (len(ids)+maxFeedReaderCount-1)/maxFeedReaderCount)) {
		readers.Go(func() error { return c.offerInOrder(part) })
	}
	return readers.Wait()
}

func (c *changeFeed) offerInOrder(ids []core.InodeID) error {
	return c.options.View(func(view *namespace.View) error {
		reader, err := newFileReader(view, nil)
		view.PreloadInodes(ids)
		for index := 0; err == nil && index < len(ids); index++ {
			var f *file
			if f, err = reader.readFile(ids[index]); err == nil && f != nil {
				c.offerFile(f, 0)
			}
		}
		return err
	})
}

func (c *changeFeed) recordLag(applied core.Vector) {
	var recordCount uint64
	for site, position := range applied {
		recordCount += position - min(position, c.vector.Get(core.SiteID(site)))
	}
	feedLag.Set(float64(recordCount))
}

func (c *changeFeed) countSavedVersions(record *pb.Record) {
	for _, effect := range record.GetEffects() {
		if effect.GetAddVersion() != nil {
			c.savedVersionCount.Add(1)
		}
	}
}

// scheduleScans handles the changes of record that affect more than the inodes that it names.
func (c *changeFeed) scheduleScans(record *pb.Record, now int64) error {
	for _, event := range record.GetEvents() {
		if event.GetType() == pb.WatchEventType_WATCH_EVENT_TYPE_RENAMED && event.GetFileType() == pb.FileType_FILE_TYPE_DIRECTORY {
			c.store.scheduleTask(tableSubtree, 0, newTreeTask(core.InodeID(event.GetInode()), nil))
		}
	}
	for _, effect := range record.GetEffects() {
		if change := effect.GetSetOwner(); core.SiteID(change.GetOwner()) == c.site && change.GetHome() == 0 {
			// The previous owner may have left drops undone.
			c.store.scheduleTask(tableTimer, roundDueTime(now+int64(takeoverDelay), now), newDirectoryTask(core.InodeID(effect.GetInode())))
		}
		if change := effect.GetSetPolicy(); change != nil {
			if err := c.schedulePolicyScan(change); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *changeFeed) schedulePolicyScan(next *pb.PolicyEffect) error {
	previousRules, previousErr := policy.Parse(c.reconciledPolicy.GetDocument().GetSource(), c.reconciledPolicy.GetSites())
	nextRules, nextErr := policy.Parse(next.GetDocument().GetSource(), next.GetSites())
	if err := cmp.Or(previousErr, nextErr); err != nil {
		return err
	}
	if changed := policy.Diff(previousRules, nextRules); len(changed.Rules()) > 0 {
		task, canArchive := newTreeTask(core.RootInode, changed.EncodePatterns()), previousRules.CanArchive() || nextRules.CanArchive()
		if slices.ContainsFunc(changed.Rules(), func(rule *policy.Rule) bool {
			return rule.HasResidency() || rule.HasDurability() || canArchive && rule.AffectsArchive()
		}) {
			includeDeleted(task)
		}
		c.store.scheduleTask(tablePolicy, 0, task)
	}
	c.setReconciledPolicy(next)
	return nil
}

func (c *changeFeed) setReconciledPolicy(reconciled *pb.PolicyEffect) {
	c.reconciledPolicy = reconciled
	c.store.stageValue(reconciledPolicyKey, reconciled)
}

// skipTrimmedRecords replaces the records that were trimmed before they were processed by a scan of everything.
func (c *changeFeed) skipTrimmedRecords(view *namespace.View) error {
	vector, vectorErr := view.GetVector()
	state, stateErr := view.GetSiteState()
	if err := cmp.Or(vectorErr, stateErr); err != nil {
		return err
	}
	slog.Info("the change feed no longer has the placement checkpoint; scanning the namespace")
	c.store.scheduleTask(tableRepair, 0, includeDeleted(newTreeTask(core.RootInode, nil)))
	c.setReconciledPolicy(&pb.PolicyEffect{Document: state.GetPolicy(), Sites: state.GetSites()})
	c.vector = vector
	return nil
}
