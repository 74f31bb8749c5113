package fsclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/delegation"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	maxCachedEntryCount = 1 << 15
	// maxCachedEntryBytes bounds the heap of all cached entries, with their inline data and chunk lists.
	maxCachedEntryBytes = 64 << 20
	// MinIdleDuration is how long an inode must be unchanged before a delegation is requested, so that recalls stay rare.
	MinIdleDuration = 5 * time.Second
)

// IsIdle reports whether inode has not changed for MinIdleDuration. Clock skew affects only speed.
func IsIdle(inode *pb.Inode) bool {
	return time.Since(time.Unix(0, inode.GetChangeTime())) > MinIdleDuration
}

// EntryCache answers repeated lookups of files, symbolic links and missing names under delegations.
type EntryCache struct {
	client *Client
	holder *delegation.Holder
	scans  *lru.Cache[core.InodeID, *directoryScan]
	// isScanning means that a scan has loaded or used a batch since the latest listing.
	isScanning     atomic.Bool
	latestScanMiss atomic.Pointer[Entry]
	latestScan     atomic.Pointer[directoryScan]
	// isLoadingTree is set during preloadFollowingDirectories.
	isLoadingTree atomic.Bool

	mutex     sync.RWMutex
	entries   map[Link]cachedEntry
	byteCount int
}

// cachedEntry is the last answer for a link.
type cachedEntry struct {
	entry                 *Entry
	notFound              error
	nameGrant, inodeGrant *delegation.Grant
	byteCount             int
}

// StartEntryCache returns the client's cache, which uses the delegations of holder.
// Call it at most once, before any file is read.
func (c *Client) StartEntryCache(holder *delegation.Holder) *EntryCache {
	c.entries = &EntryCache{client: c, holder: holder, entries: map[Link]cachedEntry{}}
	c.entries.scans, _ = lru.New[core.InodeID, *directoryScan](maxScanCount) // It fails only for a size below 1.
	return c.entries
}

// Lookup returns what Client.Lookup would, without a barrier if link is delegated.
func (c *EntryCache) Lookup(ctx context.Context, link Link) (*Entry, error) {
	return c.client.lookUpWithDrafts(link, func() (*Entry, error) { return c.lookUpCommitted(ctx, link) })
}

// RefreshEntry returns what Client.GetEntry would for the inode of known, without a barrier if that still has its delegated link.
func (c *EntryCache) RefreshEntry(ctx context.Context, known *Entry) (*Entry, error) {
	if cached, _ := c.findEntry(known.Link); cached.entry != nil && cached.entry.ID() == known.ID() {
		if remaining, index := c.holder.GetLease(); remaining > 0 && cached.isValid() {
			committed, err := cached.getResult(index)
			return overlayDrafts(c.client.drafts.findByInode(known.ID()), committed), err
		}
	}
	return c.client.GetEntry(ctx, known.ID())
}

// HasEntry reports whether an earlier Lookup found that link is not a directory.
func (c *EntryCache) HasEntry(link Link) bool {
	_, exists := c.findEntry(link)
	return exists
}

// IsDelegatedFile reports whether link exists, has valid grants and, if followsSymlink is set, is no symbolic link.
func (c *EntryCache) IsDelegatedFile(link Link, followsSymlink bool) bool {
	cached, _ := c.findEntry(link)
	return cached.entry != nil && cached.isValid() && (!followsSymlink || cached.entry.Inode.GetType() != pb.FileType_FILE_TYPE_SYMLINK)
}

func (c *EntryCache) findEntry(link Link) (cached cachedEntry, exists bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	cached, exists = c.entries[link]
	return cached, exists
}

func (c *EntryCache) lookUpCommitted(ctx context.Context, link Link) (*Entry, error) {
	previous, isRepeated := c.findEntry(link)
	var next cachedEntry
	if isRepeated { // A scan that reads each name once costs the leader nothing.
		if remaining, index := c.holder.GetLease(); remaining > 0 && previous.isValid() {
			delegatedLookups.Inc()
			c.recordHit(link)
			return previous.getResult(index)
		}
		next = c.acquireGrants(link, previous.entry)
	}
	entry, err := c.client.queryEntry(ctx, link, abridgeChunks(link.newLookupQuery()))
	c.storeAnswer(link, next, entry, err)
	c.RecordMiss(entry)
	return entry, err
}

// acquireGrants precedes the query of link. expected, which may be nil, is its previous answer.
func (c *EntryCache) acquireGrants(link Link, expected *Entry) cachedEntry {
	pending := cachedEntry{entry: expected, nameGrant: c.holder.AcquireGrant(delegation.MakeNameKey(link.Parent, link.Name))}
	if expected != nil {
		pending.inodeGrant = c.holder.AcquireGrant(delegation.MakeInodeKey(expected.ID()))
	}
	return pending
}

// storeAnswer completes pending, the result of acquireGrants, with the answer to the query.
func (c *EntryCache) storeAnswer(link Link, pending cachedEntry, entry *Entry, err error) {
	switch {
	case core.IsNotFound(err):
		c.storeEntry(link, cachedEntry{notFound: err, nameGrant: pending.nameGrant})
	case err == nil && isCacheable(entry.Inode):
		if pending.entry == nil || pending.entry.ID() != entry.ID() {
			pending.inodeGrant = nil
		}
		pending.entry, pending.byteCount = entry, EstimateInodeMemory(entry.Inode)
		c.storeEntry(link, pending)
	}
}

// preloadEntries obtains delegations for files that a reader is about to open, so
// that they cost one barrier in all. After any failure each has its own.
func (c *EntryCache) preloadEntries(ctx context.Context, entries []*Entry) {
	for _, entry := range entries {
		c.acquireGrants(entry.Link, entry)
	}
	if c.holder.WaitForGrants(ctx) != nil {
		return
	}
	pending, queries := make([]cachedEntry, len(entries)), make([]*pb.Query, len(entries))
	for position, entry := range entries {
		pending[position], queries[position] = c.acquireGrants(entry.Link, entry), abridgeChunks(entry.Link.newLookupQuery())
	}
	answers, index, err := c.client.meta.Query(ctx, queries...)
	logPreloadError(err)
	for position, answer := range answers {
		entry, err := decodeEntry(entries[position].Link, answer, index)
		c.storeAnswer(entries[position].Link, pending[position], entry, err)
	}
}

// isCacheable excludes what can change without a recall: the times of a directory,
// and a file that has another name.
func isCacheable(inode *pb.Inode) bool {
	return !core.IsDirectory(inode) && inode.GetLinkCount() == 1 && IsIdle(inode)
}

func (e cachedEntry) isValid() bool {
	return e.nameGrant.IsValid() && (e.entry == nil || e.inodeGrant.IsValid())
}

func (e cachedEntry) getResult(index uint64) (*Entry, error) {
	if e.entry == nil {
		return nil, e.notFound
	}
	entry := *e.entry
	entry.index = max(entry.index, index)
	return &entry, nil
}

// storeEntry evicts in the random order of the map, so that a hit takes only a shared lock.
func (c *EntryCache) storeEntry(link Link, stored cachedEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byteCount += stored.byteCount - c.entries[link].byteCount
	c.entries[link] = stored
	for evictedLink, evicted := range c.entries {
		if len(c.entries) <= maxCachedEntryCount && c.byteCount <= maxCachedEntryBytes {
			return
		}
		c.byteCount -= evicted.byteCount
		delete(c.entries, evictedLink)
	}
}
