package fsclient

import (
	"bytes"
	"context"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Link is a name in a directory.
type Link core.Link

func (l Link) encode() *pb.Link { return core.Link(l).Encode() }

func decodeLink(link *pb.Link) Link { return Link(core.DecodeLink(link)) }

func (l Link) newLookupQuery() *pb.Query { return metaclient.NewLookupQuery(l.Parent, l.Name) }

// abridgeChunks is for a query whose result passes pinEntry before its content is used.
func abridgeChunks(query *pb.Query) *pb.Query {
	query.AbridgesChunks = true
	return query
}

// Entry is the immutable result of a lookup.
type Entry struct {
	Link  Link // Zero if the inode was not found by name.
	Inode *pb.Inode
	// DraftID, if nonzero, identifies the File open for writing on this client
	// whose content Inode describes. If it is dirty, Inode lists no chunks.
	DraftID uint64
	// Committed is, with DraftID, what other clients see. It is nil for an uncommitted name.
	Committed *Entry

	allowed core.LocationSet // Zero if unknown.
	index   uint64           // A Raft index at or after which Inode was current.
}

// ID returns the ID of the entry's inode.
func (e *Entry) ID() core.InodeID { return core.InodeID(e.Inode.GetId()) }

// Index returns a Raft index at or after which the entry was current, or zero if that is unknown.
func (e *Entry) Index() uint64 { return e.index }

// WithIndex returns a copy of e for a caller that knows it to have been current at index. With zero, an open reads it again.
func (e *Entry) WithIndex(index uint64) *Entry {
	copied := *e
	copied.index = index
	return &copied
}

// decodeEntry converts the answer to a lookup of link or to an inode query.
func decodeEntry(link Link, answer *pb.Answer, index uint64) (*Entry, error) {
	if err := core.DecodeError(answer.GetError()); err != nil {
		return nil, err
	}
	return &Entry{Link: link, Inode: answer.GetInode(), allowed: core.LocationSet(answer.GetAllowedLocations()), index: index}, nil
}

func (c *Client) queryEntry(ctx context.Context, link Link, query *pb.Query) (*Entry, error) {
	answers, index, err := c.meta.Query(ctx, query)
	if err != nil {
		return nil, err
	}
	return decodeEntry(link, answers[0], index)
}

// Barrier returns once Options.OnDirectoriesChanged has been told of every earlier change.
func (c *Client) Barrier(ctx context.Context) error {
	_, _, err := c.meta.Query(ctx)
	return err
}

// Lookup returns the entry with the given name, as of a new barrier.
func (c *Client) Lookup(ctx context.Context, link Link) (*Entry, error) {
	if metaclient.GetSnapshotID(ctx) != 0 {
		return c.queryEntry(ctx, link, link.newLookupQuery())
	}
	return c.lookUpWithDrafts(link, func() (*Entry, error) { return c.queryEntry(ctx, link, abridgeChunks(link.newLookupQuery())) })
}

func (c *Client) lookUpWithDrafts(link Link, lookUpCommitted func() (*Entry, error)) (*Entry, error) {
	if err := core.ValidateName([]byte(link.Name)); err != nil {
		return nil, err
	}
	// Read before the barrier: a name committed during it is in neither source afterwards.
	unnamed := c.drafts.findUnnamed(link)
	committed, err := lookUpCommitted()
	switch {
	case err == nil:
		return overlayDrafts(slices.Concat(c.drafts.findByInode(committed.ID()), unnamed), committed), nil
	case core.IsNotFound(err):
		if entry := overlayDrafts(unnamed, nil); entry != nil {
			return entry, nil
		}
	}
	return nil, err
}

// GetEntry returns an inode by its ID, as of a new barrier.
func (c *Client) GetEntry(ctx context.Context, id core.InodeID) (*Entry, error) {
	return c.getEntryWithDrafts(ctx, abridgeChunks(metaclient.NewInodeQuery(id)))
}

// GetAttributes is GetEntry for a caller that does not open the result. It succeeds even if the current version is hidden at this site.
func (c *Client) GetAttributes(ctx context.Context, id core.InodeID) (*Entry, error) {
	query := setChunkListing(metaclient.NewInodeQuery(id), false)
	query.AttributesOnly = true
	return c.getEntryWithDrafts(ctx, query)
}

func (c *Client) getEntryWithDrafts(ctx context.Context, query *pb.Query) (*Entry, error) {
	drafts := c.drafts.findByInode(core.InodeID(query.GetGetInode()))
	committed, err := c.queryEntry(ctx, Link{}, query)
	if entry := overlayDrafts(drafts, committed); err == nil || core.IsNotFound(err) && entry != nil {
		return entry, nil
	}
	return nil, err
}

// Resolve returns the committed entry at a path. See metaclient.Client.ResolvePath.
func (c *Client) Resolve(ctx context.Context, path string, followLast bool) (*Entry, error) {
	return convertResolved(c.meta.ResolvePath(ctx, path, followLast))
}

// ResolveName is Resolve for a path whose last element need not exist. If it does not, Inode is nil.
func (c *Client) ResolveName(ctx context.Context, path string, followLast bool) (*Entry, error) {
	return convertResolved(c.meta.ResolveName(ctx, path, followLast))
}

func convertResolved(resolved *metaclient.Resolved, err error) (*Entry, error) {
	if err != nil {
		return nil, err
	}
	return &Entry{Link: Link{resolved.Parent, resolved.Name}, Inode: resolved.Inode, allowed: resolved.Allowed, index: resolved.Index}, nil
}

func newListQuery(directory core.InodeID, afterName string, limit int, withAttributes bool) *pb.Query {
	list := &pb.ListQuery{Directory: uint64(directory), AfterName: []byte(afterName), Limit: uint32(limit), WithAttributes: withAttributes}
	return &pb.Query{Query: &pb.Query_List{List: list}, OmitChunks: true}
}

// List returns, in bytewise order, up to limit entries of directory that follow
// afterName, this client's uncommitted names included. Versions have no chunks.
func (c *Client) List(
	ctx context.Context, directory core.InodeID, afterName string, limit int, withAttributes bool,
) (entries []*pb.DirectoryEntry, hasMore bool, err error) {
	unnamed := c.drafts.listUnnamed(directory)
	answer, err := c.meta.QueryOne(ctx, newListQuery(directory, afterName, limit, withAttributes))
	if err != nil {
		return nil, false, err
	}
	entries, hasMore = answer.GetEntries(), answer.GetMoreEntries()
	if withAttributes && !c.drafts.isEmpty() {
		for _, entry := range entries {
			committed := &Entry{Inode: entry.GetInode()}
			entry.Inode = overlayDrafts(c.drafts.findByInode(committed.ID()), committed).Inode
		}
	}
	for name, drafts := range unnamed {
		index, isListed := slices.BinarySearchFunc(entries, []byte(name), func(entry *pb.DirectoryEntry, name []byte) int {
			return bytes.Compare(entry.GetName(), name)
		})
		shown := overlayDrafts(drafts, nil)
		if isInPage := name > afterName && (index < len(entries) || !hasMore); isInPage && !isListed && shown != nil {
			entries = slices.Insert(entries, index, &pb.DirectoryEntry{Name: []byte(name), Inode: shown.Inode})
		}
	}
	return entries[:min(len(entries), limit)], hasMore || len(entries) > limit, nil
}
