package namespace

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// ComputeStateHash returns a digest that is equal at all replicas, of any site, that
// have applied the same records. It reads the whole namespace, in bounded memory.
func (v *View) ComputeStateHash(ctx context.Context) ([sha256.Size]byte, error) {
	hasher := sha256.New()
	var buffer []byte
	for key, value := range v.scanRange(tableSettings.makeKey(), endConvergentTables.makeKey()) {
		if ctx.Err() != nil {
			break
		}
		buffer = append(binary.AppendUvarint(buffer[:0], uint64(len(key))), key...)
		buffer = append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
		hasher.Write(buffer)
	}
	return finishRead(v, [sha256.Size]byte(hasher.Sum(nil)), ctx.Err())
}

// CheckInvariants returns KindCorrupt for the first key that contradicts another. It checks
// that the directories form one tree, the link counts, the extents, the totals, and each index
// in both directions. It reads the whole namespace, with memory for one file at a time.
func (v *View) CheckInvariants(ctx context.Context) error {
	for key, value := range v.scanRange(tableInode.makeKey(), endConvergentTables.makeKey()) {
		violation := v.checkPair(key, value)
		if err := cmp.Or(v.err, ctx.Err()); err != nil {
			return err
		}
		if violation != nil {
			return core.Errorf(core.KindCorrupt, "namespace key %x: %w", key, violation)
		}
	}
	return v.checkUsage(ctx)
}

func checkInvariant(holds bool, invariant string) error {
	if holds {
		return nil
	}
	return fmt.Errorf("expected that %s", invariant)
}

// checkPair checks an inode against the indexes, or a key of an index against what it refers to.
func (v *View) checkPair(key, value []byte) error {
	switch table(key[0]) {
	case tableInode:
		node := v.decodeInode(getKeyNumber(key, 0), value)
		return cmp.Or(v.checkNames(node), v.checkOwner(node), v.checkChildren(node), v.checkExtents(node), v.checkHistory(node), v.checkPreservedCounts(node))
	case tableHistory:
		node := v.findInode(getKeyNumber(key, 0))
		return checkInvariant(node != nil && getKeyNumber(key, 2) <= node.History.GetLastSequence(), "a history entry is counted by its inode")
	case tableEntry:
		return v.checkEntry(&pb.Link{Parent: getKeyNumber(key, 0), Name: getKeySuffix(key, 1)}, value)
	case tableChunk:
		return v.checkChunkIndex(getKeySuffix(key, 0), decodeMessage[pb.StoredChunk](v, value))
	case tableExtent, tableVersion:
		node, number := v.findInode(getKeyNumber(key, 0)), getKeyNumber(key, 1)
		if number&preservedExtentBit != 0 {
			return v.checkPreservedExtent(node, number)
		}
		return checkInvariant(node.isRegular() && number < node.VersionNumber && (number == currentVersion || v.isExpiryScheduled(node, number)),
			"a superseded version is retained and scheduled to expire")
	case tableExpiry:
		node := v.findInode(getKeyNumber(key, 1))
		return checkInvariant(node != nil && bytes.Equal(key, v.findExpiryKey(node, getKeyNumber(key, 2))), "an expiry entry names a retained version")
	case tableDeletedEntry:
		node := v.findInode(getTrailingNumber(key))
		return checkInvariant(node != nil && !node.isLinked() && bytes.Equal(key, makeDeletedEntryKey(node)), "a deleted entry names a deleted inode")
	case tableStagedTree:
		return v.checkStagedTree(v.findInode(getKeyNumber(key, 1)))
	case tableDeparture:
		node := v.findInode(getKeyNumber(key, 0))
		return checkInvariant(node.isLinked() && node.DepartureCount > 0, "a departure is counted by a linked directory")
	case tableHardLink, tableBorrowed, tableUnprotected:
		return checkInvariant(v.findInode(getKeyNumber(key, 0)) != nil, "an indexed inode exists")
	case tableReservation, tableLock:
		id := getKeyNumber(key, 0)
		return checkInvariant((id&expiredLockBit != 0 || v.findInode(id) != nil) && v.hasKey(makeLeaseIndexKey(getTrailingNumber(key), key)),
			"a lock or reservation has an inode and is indexed by its lease")
	case tableLeaseNonce:
		return checkInvariant(v.hasKey(makeLeaseIndexKey(getTrailingNumber(value), key)), "a nonce is indexed by its lease")
	case tableLeasedKey, tableRequest:
		return checkInvariant(v.findLease(getKeyNumber(key, 0)) != nil, "the lease is active")
	default:
		return v.checkSnapshotPair(key, value)
	}
}

// findExpiryKey returns nil unless the version is retained.
func (v *View) findExpiryKey(node *inode, versionNumber uint64) []byte {
	if _, expiryTime, exists := v.findRetention(node, versionNumber); exists {
		return makeExpiryKey(expiryTime, node.id, versionNumber)
	}
	return nil
}

func (v *View) isExpiryScheduled(node *inode, versionNumber uint64) bool {
	key := v.findExpiryKey(node, versionNumber)
	return key != nil && v.hasKey(key)
}

func (v *View) checkNames(node *inode) error {
	if node.isStaged() {
		return v.checkStagedTree(node)
	}
	links := v.listLinks(node, core.MaxLinkCount+1)
	if !node.isLinked() {
		return checkInvariant(len(links) == 0 && v.hasKey(makeDeletedEntryKey(node)) != node.isExpiredButPreserved() && v.isExpiryScheduled(node, node.VersionNumber),
			"a deleted inode has no link, is listed as deleted and is scheduled to expire")
	}
	lacksEntry := func(link *pb.Link) bool {
		value := v.readBytes(makeEntryKey(link))
		return len(value) <= numberSize || value[0] != byte(node.Type) || getTrailingNumber(value) != node.id
	}
	return cmp.Or(
		checkInvariant(node.id == rootInode || !slices.ContainsFunc(links, lacksEntry), "each link has a directory entry"),
		checkInvariant(node.isDirectory() || (len(links) > 0 && len(links) == int(node.getLinkCount())), "the link count is the number of links"),
		checkInvariant(!node.isDirectory() || v.reachesRoot(node), "a directory is reachable from the root"),
	)
}

func (v *View) checkHistory(node *inode) error {
	if !node.hasHistory() {
		return nil
	}
	prefix := tableHistory.makeKey(node.id)
	return checkInvariant(bytes.HasPrefix(v.findFirstKey(prefix, prefix), makeHistoryPrefix(node.id, node.History.FirstTime)) &&
		v.isExpiryScheduled(node, historyVersion), "an inode's history starts at first_time and is scheduled to expire")
}

func (v *View) reachesRoot(node *inode) bool {
	visited := map[uint64]bool{}
	for ; node.isLinked() && !visited[node.id]; node = v.findInode(node.Parent) {
		visited[node.id] = true
	}
	return visited[rootInode]
}

func (v *View) checkOwner(node *inode) error {
	isObject := node.isDirectory() || node.HardLinked || !node.isLinked()
	return cmp.Or(
		checkInvariant(isObject == (node.Owner != 0), "exactly the directories, hard-linked files and deleted inodes have an owner"),
		checkInvariant(node.Owner == 0 || v.getActiveSites().Contains(v.getObject(node).Owner.Location()), "the owner is an active site"),
		checkInvariant(v.hasKey(tableBorrowed.makeKey(node.id)) == node.hasOpenLoan(), "exactly the borrowed objects are indexed"),
	)
}

func (v *View) checkChildren(node *inode) error {
	var subdirectoryCount uint32
	if node.isDirectory() {
		for _, value := range v.scanPrefix(tableEntry.makeKey(node.id)) {
			if _, fileType := decodeEntry(value); fileType == pb.FileType_FILE_TYPE_DIRECTORY {
				subdirectoryCount++
			}
		}
	}
	return checkInvariant(node.SubdirectoryCount == subdirectoryCount, "a directory's link count follows its subdirectories")
}

func (v *View) checkEntry(link *pb.Link, value []byte) error {
	id, _ := decodeEntry(value)
	parent, child := v.findInode(link.Parent), v.findInode(id)
	hasLink := child.isLinked() && (bytes.Equal(makeEntryKey(child.getLink()), makeEntryKey(link)) || v.hasKey(makeHardLinkKey(id, link)))
	return cmp.Or(
		checkInvariant(parent.isLinked() && parent.isDirectory(), "an entry is in a linked directory"),
		checkInvariant(hasLink, "an entry is a link of its inode"),
	)
}

func (v *View) checkExtents(node *inode) error {
	totals := &inode{StoredInode: &pb.StoredInode{}}
	var end uint64
	for _, e := range append(v.listExtentsSince(node, 1), v.listAllPreservedExtents(node)...) {
		indexed := v.findChunk(e.Chunk.Id)
		if err := cmp.Or(
			checkInvariant(indexed.GetInode() == node.id && slices.ContainsFunc(indexed.GetExtents(), e.hasKey), "each extent is in the chunk index"),
			checkInvariant(e.lastVersion != currentVersion || e.Chunk.Offset >= end, "current extents do not overlap"),
		); err != nil {
			return err
		}
		totals.countExtent(e, 1)
		if e.lastVersion == currentVersion {
			end = e.Chunk.Offset + uint64(e.Chunk.Length)
		}
	}
	return cmp.Or(
		checkInvariant(end <= node.Size, "current extents end within the size"),
		checkInvariant(totals.OtherExtentCount == node.OtherExtentCount && totals.InlineSize == node.InlineSize &&
			totals.UnprotectedExtentCount == node.UnprotectedExtentCount, "the inode's totals follow its extents"),
		checkInvariant(v.hasKey(tableUnprotected.makeKey(node.id)) == node.isUnprotected(), "exactly the unprotected files are indexed"),
	)
}

func (v *View) checkChunkIndex(chunkID []byte, indexed *pb.StoredChunk) error {
	node := v.findInode(indexed.Inode)
	var first *pb.Chunk
	isMismatch := func(key *pb.StoredExtentKey) bool {
		chunk := v.findExtent(node, key.LastVersion, key.Offset).GetChunk()
		first = cmp.Or(first, chunk)
		return !bytes.Equal(chunk.GetId(), chunkID) || chunk.Locations != first.Locations || chunk.Generation != first.Generation
	}
	return checkInvariant(node != nil && len(indexed.Extents) > 0 && !slices.ContainsFunc(indexed.Extents, isMismatch),
		"a chunk index entry lists extents that agree on the chunk")
}
