package namespace

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxPrefetchedExtentCount bounds the extents of one range that a Prefetch reads. The IDs of one save are adjacent in the chunk index.
const maxPrefetchedExtentCount = 16

// Prefetch is a file whose blocks one goroutine is about to read, so that others can load them into the block cache in parallel.
// Unlike ListReadKeys, it covers the scans and the dependent reads of the file's content. A wrong one costs only time.
type Prefetch struct {
	link  *pb.Link // Nil if inode names the file.
	inode uint64
	// versionNumber is that of an entry of the expiry queue, unless scope is scopeCurrentContent.
	versionNumber uint64
	scope         prefetchScope
}

type prefetchScope int

const (
	scopeRetention       prefetchScope = iota // The inode, and the retained version if there is one.
	scopeExpiringContent                      // Also the extents that expire with the version, and their chunks.
	scopeCurrentContent                       // The inode, its current extents and their chunks.
)

// ListPrefetches returns the files that c replaces, removes or expires. They are old, unlike the keys that a creation reads.
func (c *Command) ListPrefetches() (prefetches []Prefetch) {
	mutation := c.GetMutation()
	if commit := mutation.GetCommitFile(); commit.GetBaseVersionId() != 0 && commit.GetMode() == pb.CommitMode_COMMIT_MODE_REPLACE {
		prefetches = append(prefetches, Prefetch{link: commit.GetLink(), inode: commit.GetInode(), scope: scopeCurrentContent})
	}
	if link := mutation.GetRemoveEntry().GetLink(); link != nil {
		prefetches = append(prefetches, Prefetch{link: link})
	}
	for _, version := range mutation.GetExpireVersions().GetVersions() {
		prefetches = append(prefetches, Prefetch{inode: version.GetInode(), versionNumber: version.GetVersionNumber(), scope: scopeExpiringContent})
	}
	for _, imported := range c.imports {
		for _, effect := range imported.GetEffects() {
			switch {
			case len(effect.GetAddVersion().GetRemovedOffsets()) > 0:
				prefetches = append(prefetches, Prefetch{inode: effect.GetInode(), scope: scopeCurrentContent})
			case effect.GetExpire() != nil:
				prefetches = append(prefetches, Prefetch{inode: effect.GetInode(), versionNumber: effect.GetExpire().GetVersionNumber(), scope: scopeExpiringContent})
			}
		}
	}
	return prefetches
}

// RunPrefetch reads the keys of p, and returns only a storage error.
func (v *View) RunPrefetch(p Prefetch) error {
	id := p.inode
	if p.link != nil && !v.readValue(makeEntryKey(p.link), func(value []byte) { id, _ = decodeEntry(value) }) {
		return v.err
	}
	node := v.findInode(id)
	if !node.isRegular() {
		return v.err
	}
	if p.scope != scopeCurrentContent && p.versionNumber != 0 {
		v.findRetention(node, p.versionNumber)
	}
	isExpiring := p.scope == scopeExpiringContent && p.versionNumber <= node.VersionNumber
	if isExpiring {
		v.findFirstKey(tableVersion.makeKey(id), tableVersion.makeKey(id, node.ExpiredVersionNumber+1))
		v.prefetchExtents(tableExtent.makeKey(id, node.ExpiredVersionNumber+1), tableExtent.makeKey(id, p.versionNumber+1))
	}
	if p.scope == scopeCurrentContent || isExpiring && node.isDeletionEntry(p.versionNumber) {
		v.prefetchChunk(node.FirstExtent)
		if node.OtherExtentCount > 0 {
			v.prefetchExtents(tableExtent.makeKey(id, currentVersion), tableExtent.makeKey(id, currentVersion+1))
		}
	}
	return v.err
}

func (v *View) prefetchExtents(start, end []byte) {
	collectPage(v.scanRange(start, end), maxPrefetchedExtentCount, func(_, value []byte) bool {
		return v.prefetchChunk(decodeMessage[pb.StoredExtent](v, value))
	})
}

func (v *View) prefetchChunk(stored *pb.StoredExtent) (exists bool) {
	return stored != nil && v.hasKey(makeChunkKey(stored.GetChunk().GetId()))
}

// requestRetention announces the reads of ListExpiries for one entry.
func (v *View) requestRetention(id core.InodeID, versionNumber uint64) {
	if v.StartPrefetch != nil {
		v.StartPrefetch(Prefetch{inode: uint64(id), versionNumber: versionNumber, scope: scopeRetention})
	}
}
