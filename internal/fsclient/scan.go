package fsclient

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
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
	// scanTimeout ends a scan after its latest listing or batch.
	scanTimeout = 10 * time.Second
)

// directoryScan is the progress through one directory.
type directoryScan struct {
	mutex               sync.Mutex // Held while a batch loads.
	expiryTime          time.Time
	missCount           int
	firstName, lastName string  // Of those misses.
	frontier            *string // If set, one miss just after this name is proof enough.
	batchSize           int
}

// StartScan reports that a program has listed part of directory.
func (c *EntryCache) StartScan(directory core.InodeID) {
	scan := &directoryScan{expiryTime: time.Now().Add(scanTimeout), batchSize: initialScanBatchSize}
	if c.isScanning.Swap(false) { // The program has probably moved on to its next directory.
		scan.frontier = new("")
	}
	c.scans.Add(directory, scan)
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
	logFetchError(err)
	if len(listed) == 0 || string(listed[min(len(listed), maxScanSpan)-1].GetName()) < link.Name {
		return
	}
	scan.frontier, scan.expiryTime = new(string(listed[len(listed)-1].GetName())), time.Now().Add(scanTimeout)
	scan.batchSize = min(2*scan.batchSize, core.MaxQueryCount)
	var entries []*Entry
	for _, entry := range listed {
		next := Link{link.Parent, string(entry.GetName())}
		if cached, _ := c.findEntry(next); next.Name > link.Name && isCacheable(entry.GetInode()) && !cached.isValid() {
			entries = append(entries, &Entry{Link: next, Inode: entry.GetInode()})
		}
	}
	if len(entries) > 2*scanMissCount { // Otherwise the program is done before they arrive.
		c.isScanning.Store(true)
		c.preloadEntries(ctx, entries)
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
