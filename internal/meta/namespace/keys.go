package namespace

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// table is the first byte of a key. Byte 0x00 belongs to package consensus.
type table byte

// Convergent tables are identical at all sites that have applied the same records.
const (
	tableSettings       table = 0x01 // -> StoredSettings
	tablePolicy         table = 0x02 // -> PolicyEffect
	tablePrefetchPins   table = 0x03 // site -> PrefetchPins
	tableTailPermit     table = 0x04 // site -> the position of the record that granted it, or zero once it is withdrawn
	tableInode          table = 0x10 // inode -> StoredInode
	tableEntry          table = 0x11 // parent, name -> type, StoredLinkOrigin, inode
	tableChunk          table = 0x12 // chunk ID -> StoredChunk
	tableExtent         table = 0x13 // inode, last version, offset -> StoredExtent
	tableVersion        table = 0x14 // inode, number -> StoredVersion
	tableHardLink       table = 0x15 // inode, parent, name
	tableDeletedEntry   table = 0x16 // parent, name, 0, complement of the time, inode
	tableExpiry         table = 0x17 // time, inode, version number
	tableBorrowed       table = 0x18 // inode
	tableUnprotected    table = 0x19 // inode
	tableHistory        table = 0x1f // inode, time, sequence -> StoredHistoryEntry
	tableDeparture      table = 0x1a // directory, time, site, position -> StoredHistoryEntry
	tableReservation    table = 0x20 // parent, name, 0, lease
	tableLock           table = 0x21 // inode, lease -> LockEffect
	tableLeasedKey      table = 0x22 // lease, key of a reservation, lock or nonce
	tableLease          table = 0x23 // lease -> StoredLease
	tableRequest        table = 0x24 // lease, sequence -> RequestOutcome
	tableVector         table = 0x25 // -> a number for each site ID
	tableLeaseNonce     table = 0x26 // site, nonce, client name -> lease
	tableSaveOutcome    table = 0x27 // time and nonce of a SaveId -> RequestOutcome
	tableSaveHorizon    table = 0x28 // -> the time below which outcomes are not kept
	tableStagedTree     table = 0x2c // parent, inode
	tableSnapshot       table = 0x30 // snapshot -> Snapshot
	tableSnapshotName   table = 0x31 // directory, name -> snapshot
	tablePreserved      table = 0x32 // inode, kind, sequence, and for a name its parent and name -> StoredPreserved
	tablePreservedEntry table = 0x33 // parent, name, 0, sequence -> StoredPreserved
	tableHold           table = 0x34 // holder, key of tablePreserved
	endConvergentTables table = 0x40
)

// Shared tables also depend on how far a site has collected garbage. A new site
// copies them together with the convergent tables.
const (
	tableRecord         table = 0x40 // site, position -> apply time, hash, Record
	tableTrimMark       table = 0x41 // site -> StoredTrimMark
	tableGarbage        table = 0x42 // site, position, subject -> StoredGarbage
	tableGarbageSubject table = 0x43 // subject -> site and position of its latest tableGarbage key
	tableInline         table = 0x44 // inode, chunk ID -> bytes
	tableDeferredCopy   table = 0x48 // site, position, chunk ID -> DeferredCopy; zero, site -> DeferredCopyDigest
	tableExpiredPath    table = 0x4c // inode -> its last path, while tableInline has bytes of it
	tableHeight         table = 0x4d // directory -> an upper bound on the levels of directories below it
	tableHistoryStart   table = 0x4f // -> time
	tableUsage          table = 0x50 // directory -> the totals below it
	tableUsageCursor    table = 0x51 // -> the highest inode ID that the totals count
	endSharedTables     table = 0x80
)

// Local tables never leave their site.
const (
	tableLocalState table = 0x80 // -> StoredLocalState
	tableDeletion   table = 0x81 // sequence -> StoredQueuedDeletion
	tableLocalValue table = 0x82 // name -> bytes

	tableBacklog      table = 0x88 // chunk ID -> StoredBacklogEntry
	tableBacklogOrder table = 0x89 // position, chunk ID
)

const numberSize = 8

// makeKey returns the table's byte followed by big-endian numbers.
func (t table) makeKey(numbers ...uint64) []byte {
	const usualSuffixSize = 32
	key := make([]byte, 1, 1+len(numbers)*numberSize+usualSuffixSize)
	key[0] = byte(t)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// getKeyNumber returns the number at index among those passed to makeKey.
func getKeyNumber(key []byte, index int) uint64 {
	return binary.BigEndian.Uint64(key[1+index*numberSize:])
}

// getKeySuffix returns a copy of what follows the first numberCount numbers of key.
func getKeySuffix(key []byte, numberCount int) []byte {
	return bytes.Clone(key[1+numberCount*numberSize:])
}

func getTrailingNumber(encoded []byte) uint64 {
	return binary.BigEndian.Uint64(encoded[len(encoded)-numberSize:])
}

// getNextKey returns the lowest key above key.
func getNextKey(key []byte) []byte { return append(slices.Clip(key), 0) }

// getPrefixEnd returns the lowest key above all that start with prefix, whose first byte is a table.
func getPrefixEnd(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

func makeEntryKey(link *pb.Link) []byte {
	return append(tableEntry.makeKey(link.GetParent()), link.GetName()...)
}

// makeLinkPrefix ends the name with a zero byte, which no name contains.
func (t table) makeLinkPrefix(link *pb.Link) []byte {
	return append(append(t.makeKey(link.GetParent()), link.GetName()...), 0)
}

func makeReservationKey(link *pb.Link, lease uint64) []byte {
	return binary.BigEndian.AppendUint64(tableReservation.makeLinkPrefix(link), lease)
}

// makeDeletedEntryKey sorts the most recently deleted inode of a name first.
func makeDeletedEntryKey(node *inode) []byte {
	link := node.getLink()
	if node.StagingLease != nil {
		link.Name = nil // Listings start after the empty name.
	}
	key := tableDeletedEntry.makeLinkPrefix(link)
	key = binary.BigEndian.AppendUint64(key, ^uint64(node.Deletion.GetTime()))
	return binary.BigEndian.AppendUint64(key, node.id)
}

func makeHardLinkKey(id uint64, link *pb.Link) []byte {
	return append(tableHardLink.makeKey(id, link.GetParent()), link.GetName()...)
}

// makeLeaseIndexKey returns the key by which the end of lease finds key.
func makeLeaseIndexKey(lease uint64, key []byte) []byte {
	return append(tableLeasedKey.makeKey(lease), key...)
}

func makeLeaseNonceKey(site core.SiteID, nonce uint64, clientName string) []byte {
	return append(tableLeaseNonce.makeKey(uint64(site), nonce), clientName...)
}

func makeChunkKey(chunkID []byte) []byte { return append(tableChunk.makeKey(), chunkID...) }

func makeInlineKey(id uint64, chunkID []byte) []byte {
	return append(tableInline.makeKey(id), chunkID...)
}

func makeExpiryKey(expiryTime int64, id, versionNumber uint64) []byte {
	return tableExpiry.makeKey(uint64(max(expiryTime, 0)), id, versionNumber)
}

func makeLocalValueKey(name string) []byte { return append(tableLocalValue.makeKey(), name...) }
