package sealed

import (
	"context"
	"errors"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	pageSize = 1024
	// maxListedEntryCount bounds the entries of all cached listings, at about 600 bytes each.
	maxListedEntryCount = 400_000
)

// ErrEnded means that the tree has lost its seal, so the caller must read the live namespace.
var ErrEnded = errors.New("the seal has ended")

// Listing is the first entries of a directory, in bytewise order. Their versions have sector counts instead of chunks. It never changes.
type Listing struct {
	Entries []*pb.DirectoryEntry
	HasMore bool
	// Index is a Raft index at which the entries were current.
	Index uint64
	// expiryTime bounds the age of the link counts, which names outside the tree can change.
	expiryTime time.Time
}

// findIndex returns the index of the first entry whose name is not below name.
func (l *Listing) findIndex(name string) int {
	return sort.Search(len(l.Entries), func(index int) bool { return string(l.Entries[index].GetName()) >= name })
}

func (l *Listing) getLastName() string {
	if len(l.Entries) == 0 {
		return ""
	}
	return string(l.Entries[len(l.Entries)-1].GetName())
}

type listingKey struct {
	tree      *Tree
	directory core.InodeID
}

// listingCache evicts the least recently used listings.
type listingCache struct {
	mutex      sync.Mutex
	listings   *simplelru.LRU[listingKey, *Listing]
	entryCount int
}

func newListingCache() *listingCache {
	c := &listingCache{}
	c.listings, _ = simplelru.NewLRU(math.MaxInt, func(_ listingKey, evicted *Listing) { c.entryCount -= len(evicted.Entries) + 1 }) // It fails only for a size below 1.
	return c
}

func (c *listingCache) findListing(key listingKey) *Listing {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if listing, _ := c.listings.Get(key); listing != nil && time.Now().Before(listing.expiryTime) {
		return listing
	}
	return nil
}

func (c *listingCache) storeListing(key listingKey, listing *Listing) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.listings.Remove(key)
	c.listings.Add(key, listing)
	for c.entryCount += len(listing.Entries) + 1; c.entryCount > maxListedEntryCount; {
		c.listings.RemoveOldest()
	}
}

func (c *listingCache) evictExpired() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, oldest, exists := c.listings.GetOldest(); exists && time.Now().After(oldest.expiryTime); _, oldest, exists = c.listings.GetOldest() {
		c.listings.RemoveOldest()
	}
}

// queryUnderSeal passes a barrier for one query.
func (t *Tree) queryUnderSeal(ctx context.Context, query *pb.Query) (*pb.Answer, uint64, error) {
	answers, index, err := t.renewLease(ctx, query)
	if err != nil {
		return nil, 0, err
	}
	if t.hasEnded.Load() {
		return nil, 0, ErrEnded
	}
	return answers[0], index, core.DecodeError(answers[0].GetError())
}

func (t *Tree) loadPage(ctx context.Context, directory core.InodeID, afterName string) (*Listing, error) {
	list := &pb.ListQuery{Directory: uint64(directory), AfterName: []byte(afterName), Limit: pageSize, WithAttributes: true, WithSectorCounts: true}
	answer, index, err := t.queryUnderSeal(ctx, &pb.Query{Query: &pb.Query_List{List: list}, OmitChunks: true, AttributesOnly: true})
	return &Listing{Entries: answer.GetEntries(), HasMore: answer.GetMoreEntries(), Index: index, expiryTime: time.Now().Add(t.GetCacheTimeout())}, err
}

// GetListing returns at least the first page of a directory of the tree.
func (t *Tree) GetListing(ctx context.Context, directory core.InodeID) (*Listing, error) {
	key := listingKey{t, directory}
	if listing := t.table.listings.findListing(key); listing != nil {
		return listing, nil
	}
	listing, err := t.loadPage(ctx, directory, "")
	if err == nil {
		t.table.listings.storeListing(key, listing)
	}
	return listing, err
}

// ListPage returns the entries of directory that follow afterName, which is empty or the name of an entry.
func (t *Tree) ListPage(ctx context.Context, directory core.InodeID, afterName string) (entries []*pb.DirectoryEntry, hasMore bool, err error) {
	listing, err := t.GetListing(ctx, directory)
	if err != nil {
		return nil, false, err
	}
	if start := listing.findIndex(afterName + "\x00"); start < len(listing.Entries) || !listing.HasMore {
		return listing.Entries[start:], listing.HasMore, nil
	}
	page, err := t.loadPage(ctx, directory, afterName)
	if err == nil && afterName == listing.getLastName() && len(listing.Entries)+len(page.Entries) < maxListedEntryCount {
		extended := *listing
		extended.Entries, extended.HasMore = slices.Concat(listing.Entries, page.Entries), page.HasMore
		t.table.listings.storeListing(listingKey{t, directory}, &extended)
	}
	return page.Entries, page.HasMore, err
}

// LookUp returns the inode called name in a directory of the tree, or nil, and a Raft index at which that was current. It may lack its chunks.
func (t *Tree) LookUp(ctx context.Context, directory core.InodeID, name string) (*pb.Inode, uint64, error) {
	if err := core.ValidateName([]byte(name)); err != nil {
		return nil, 0, err
	}
	listing, err := t.GetListing(ctx, directory)
	if err != nil {
		return nil, 0, err
	}
	switch index := listing.findIndex(name); {
	case index < len(listing.Entries) && string(listing.Entries[index].GetName()) == name:
		return listing.Entries[index].GetInode(), listing.Index, nil
	case index < len(listing.Entries) || !listing.HasMore:
		return nil, listing.Index, nil
	}
	query := metaclient.NewLookupQuery(directory, name)
	query.AbridgesChunks = true
	answer, index, err := t.queryUnderSeal(ctx, query)
	if core.IsNotFound(err) {
		err = nil
	}
	return answer.GetInode(), index, err
}
