package fsclient

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/delegation"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A scan is a listing followed by a lookup of each name in order, as by du or ls -l. Each lookup must
// see every change that preceded it, so the listing's barrier cannot answer it. Delegations can.

const (
	maxScanCount = 256
	// scanMissCount ascending lookups that pass a barrier, among maxScanSpan entries, prove a scan.
	scanMissCount = 4
	maxScanSpan   = 64
	// initialScanBatchSize entries are then delegated. Each further batch is twice as large, up to core.MaxQueryCount.
	initialScanBatchSize = 256
	// A scan of a tree lists up to maxTreeListingCount directories ahead, treeListingBatchSize at a time.
	maxTreeListingCount, treeListingBatchSize = 128, 32
	// Listings of two directories within maxTreeScanGap, on a mount that holds delegations, suggest the scan of a tree.
	maxTreeScanGap = 100 * time.Millisecond
	// scanTimeout ends a scan after its latest listing or batch.
	scanTimeout = 10 * time.Second
)

// directoryScan is the progress through one directory.
type directoryScan struct {
	startTime time.Time
	directory core.InodeID
	link      Link // Of directory. Zero if unknown.
	// isInTree means that the program has come here from the scan of another directory, and has listed the parent.
	isInTree bool

	mutex               sync.Mutex // Held while a batch loads.
	expiryTime          time.Time
	missCount           int
	firstName, lastName string  // Of those misses.
	frontier            *string // If set, one miss just after this name is proof enough.
	batchSize           int
}

// StartScan reports that a program has listed some entries of directory, which has the name link.
func (c *EntryCache) StartScan(directory core.InodeID, link Link, listed []*pb.DirectoryEntry) {
	if previous := c.latestScan.Load(); previous != nil && previous.directory != directory && time.Since(previous.startTime) < maxTreeScanGap && c.holder.GetRemainingDuration() > 0 {
		c.requestSubdirectoryGrants(directory, listed)
	}
	scan := &directoryScan{directory: directory, link: link, startTime: time.Now(), expiryTime: time.Now().Add(scanTimeout), batchSize: initialScanBatchSize}
	if c.isScanning.Swap(false) { // The program has probably moved on to its next directory.
		scan.frontier, scan.isInTree = new(""), c.scans.Contains(link.Parent)
	}
	c.latestScan.Store(scan)
	c.scans.Add(directory, scan)
}

// requestSubdirectoryGrants lets the first lookups of a scan's next directories hold delegations. Otherwise each permission
// check of a directory would pass a barrier until the next renewal, by which time the program has left it.
func (c *EntryCache) requestSubdirectoryGrants(directory core.InodeID, listed []*pb.DirectoryEntry) {
	requestedCount := 0
	for _, entry := range listed[:min(len(listed), initialScanBatchSize)] {
		if id := core.InodeID(entry.GetInode().GetId()); core.IsDirectory(entry.GetInode()) && c.holder.AcquireGrant(delegation.MakeInodeKey(id)) == nil {
			c.holder.AcquireGrant(delegation.MakeNameKey(directory, string(entry.GetName())))
			c.holder.AcquireGrant(delegation.MakeEntriesKey(id))
			requestedCount++
		}
	}
	if requestedCount >= scanMissCount { // Fewer do not justify a renewal of their own.
		go func() { logPreloadError(c.holder.WaitForGrants(c.client.lifetime)) }()
	}
}

// recordHit reports a lookup that needed no barrier.
func (c *EntryCache) recordHit(link Link) {
	if scan := c.latestScan.Load(); scan != nil && scan.isInTree && scan.directory == link.Parent {
		c.isScanning.Store(true)
	}
}

// RecordMiss reports a lookup that passed a barrier. entry may be nil.
func (c *EntryCache) RecordMiss(entry *Entry) {
	if entry == nil || !isCacheable(entry.Inode) {
		return
	}
	if c.IsDelegatedFile(entry.Link, false) {
		c.holder.GetLease() // It has expired, and this use counts toward a renewal.
	}
	scan, exists := c.scans.Get(entry.Link.Parent)
	if !exists || !scan.mutex.TryLock() {
		return
	}
	c.latestScanMiss.Store(entry)
	afterName, isDue := scan.countMiss(entry.Link.Name)
	if !isDue {
		scan.mutex.Unlock()
		return
	}
	if scan.isInTree && afterName == "" && !c.isLoadingTree.Swap(true) {
		go func() {
			defer c.isLoadingTree.Store(false)
			c.preloadFollowingDirectories(c.client.lifetime, scan)
		}()
	}
	go func() {
		defer scan.mutex.Unlock()
		c.preloadBatch(c.client.lifetime, scan, afterName, entry.Link)
	}()
}

// countMiss reports whether to list the entries that follow afterName.
func (s *directoryScan) countMiss(name string) (afterName string, isDue bool) {
	if name == s.lastName || time.Now().After(s.expiryTime) {
		return "", false
	}
	if s.missCount == 0 || name < s.lastName {
		s.missCount, s.firstName = 0, name
	}
	s.missCount, s.lastName = s.missCount+1, name
	if s.frontier != nil && name > *s.frontier {
		return *s.frontier, true
	}
	return s.firstName, s.missCount >= scanMissCount
}

// preloadBatch obtains delegations for the entries that follow link, if that is soon after afterName.
func (c *EntryCache) preloadBatch(ctx context.Context, scan *directoryScan, afterName string, link Link) {
	scan.missCount, scan.frontier = 0, nil
	listed, _, err := c.client.List(ctx, link.Parent, afterName, scan.batchSize, true)
	logPreloadError(err)
	if len(listed) == 0 || string(listed[min(len(listed), maxScanSpan)-1].GetName()) < link.Name {
		return
	}
	scan.frontier, scan.expiryTime = new(string(listed[len(listed)-1].GetName())), time.Now().Add(scanTimeout)
	scan.batchSize = min(2*scan.batchSize, core.MaxQueryCount)
	c.isScanning.Store(true)
	if entries := c.selectUndelegatedFiles(link, listed); len(entries) > 2*scanMissCount { // Otherwise the program is done before they arrive.
		c.preloadEntries(ctx, entries)
	}
}

// selectUndelegatedFiles returns those of listed, from the directory of after, that follow it and need a delegation.
func (c *EntryCache) selectUndelegatedFiles(after Link, listed []*pb.DirectoryEntry) (entries []*Entry) {
	for _, entry := range listed {
		next := Link{after.Parent, string(entry.GetName())}
		if cached, _ := c.findEntry(next); next.Name > after.Name && isCacheable(entry.GetInode()) && !cached.isValid() {
			entries = append(entries, &Entry{Link: next, Inode: entry.GetInode()})
		}
	}
	return entries
}

// preloadFollowingDirectories obtains delegations for the first files of the directories that a depth-first scan visits next.
// A program has left a small directory before the delegations for its own files arrive.
func (c *EntryCache) preloadFollowingDirectories(ctx context.Context, scan *directoryScan) {
	var entries []*Entry
	pending := []Link{{Parent: scan.directory}, scan.link} // Each stands for the entries after it.
	for listingCount := 0; len(pending) > 0 && len(entries) < core.MaxQueryCount && listingCount < maxTreeListingCount; {
		batch := pending[:min(len(pending), treeListingBatchSize)]
		queries := make([]*pb.Query, len(batch))
		for index, after := range batch {
			queries[index] = newListQuery(after.Parent, after.Name, maxScanSpan, true)
		}
		answers, _, err := c.client.meta.Query(ctx, queries...)
		logPreloadError(err)
		var subdirectories []Link
		for index, answer := range answers {
			if batch[index].Parent != scan.directory { // preloadBatch has those.
				entries = append(entries, c.selectUndelegatedFiles(batch[index], answer.GetEntries())...)
			}
			for _, entry := range answer.GetEntries() {
				if core.IsDirectory(entry.GetInode()) {
					subdirectories = append(subdirectories, Link{Parent: core.InodeID(entry.GetInode().GetId())})
				}
			}
		}
		pending, listingCount = append(subdirectories, pending[len(batch):]...), listingCount+len(batch)
	}
	if len(entries) > 0 {
		c.preloadEntries(ctx, entries[:min(len(entries), core.MaxQueryCount)])
	}
}

// endChangingScan ends the scan of a program that changes what it looks up. rm -r and chmod -R would recall every delegation.
func (c *EntryCache) endChangingScan(mutation *pb.Mutation) {
	missed := c.latestScanMiss.Load()
	if missed == nil {
		return
	}
	inode := core.InodeID(max(mutation.GetSetAttributes().GetInode(), mutation.GetLinkEntry().GetInode()))
	if inode == missed.ID() || decodeLink(mutation.GetRemoveEntry().GetLink()) == missed.Link || decodeLink(mutation.GetRenameEntry().GetSource()) == missed.Link {
		c.scans.Remove(missed.Link.Parent)
		c.isScanning.Store(false)
	}
}
