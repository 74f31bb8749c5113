package fsclient

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

// A scan is a listing followed by a lookup of each name, as by du or ls -l. Each lookup must see
// every change that preceded it, so the listing's barrier cannot answer it. Delegations can.

const (
	maxScanCount = 256
	// scanMissCount lookups that pass a barrier justify the delegation of the next scanBatchSize entries.
	scanMissCount = 4
	scanBatchSize = 256
	// scanTimeout ends a scan after its latest listing or batch.
	scanTimeout = 2 * time.Second
)

// directoryScan is the progress through one directory.
type directoryScan struct {
	mutex         sync.Mutex // Held while a batch loads.
	expiryTime    time.Time
	missCount     int
	mutationCount uint64 // Of the client, at the latest miss.
}

// StartScan reports that a program has listed part of directory.
func (c *EntryCache) StartScan(directory core.InodeID) {
	scan := &directoryScan{expiryTime: time.Now().Add(scanTimeout), mutationCount: c.client.meta.GetMutationCount()}
	if c.isScanning.Swap(false) { // The program has probably moved on to its next directory.
		scan.missCount = scanMissCount - 1
	}
	c.scans.Add(directory, scan)
}

// RecordMiss reports a lookup that a delegation might have answered, and that bypassed Lookup. entry may be nil.
func (c *EntryCache) RecordMiss(entry *Entry) {
	c.holder.GetLease()
	c.continueScan(entry)
}

// continueScan takes the answer, which may be nil, to a lookup that passed a barrier.
func (c *EntryCache) continueScan(entry *Entry) {
	if entry == nil || !isCacheable(entry.Inode) {
		return
	}
	link := entry.Link
	scan, exists := c.scans.Get(link.Parent)
	if !exists || !scan.mutex.TryLock() {
		return
	}
	if count := c.client.meta.GetMutationCount(); count != scan.mutationCount { // chmod -R would recall every delegation.
		scan.mutationCount, scan.missCount = count, 0
	}
	scan.missCount++
	if scan.missCount < scanMissCount || time.Now().After(scan.expiryTime) {
		scan.mutex.Unlock()
		return
	}
	go func() {
		defer scan.mutex.Unlock()
		scan.missCount = 0
		c.isScanning.Store(true)
		c.preloadBatch(c.client.lifetime, link)
		scan.expiryTime = time.Now().Add(scanTimeout)
	}()
}

// preloadBatch obtains delegations for the entries that follow link.
func (c *EntryCache) preloadBatch(ctx context.Context, link Link) {
	listed, _, err := c.client.List(ctx, link.Parent, link.Name, scanBatchSize, true)
	logFetchError(err)
	var entries []*Entry
	c.mutex.RLock()
	for _, entry := range listed {
		next := Link{link.Parent, string(entry.GetName())}
		if isCacheable(entry.GetInode()) && !c.entries[next].isValid() {
			entries = append(entries, &Entry{Link: next, Inode: entry.GetInode()})
		}
	}
	c.mutex.RUnlock()
	if len(entries) > 2*scanMissCount { // Otherwise the program is done before they arrive.
		c.preloadEntries(ctx, entries)
	}
}
