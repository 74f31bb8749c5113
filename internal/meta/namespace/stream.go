package namespace

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

// GetVector returns the applied vector.
func (v *View) GetVector() (core.Vector, error) { return finishRead(v, v.readVector(), nil) }

func (v *View) readVector() (vector core.Vector) {
	v.readValue(tableVector.makeKey(), func(value []byte) {
		vector = make(core.Vector, len(value)/numberSize)
		for index := range vector {
			vector[index] = binary.BigEndian.Uint64(value[index*numberSize:])
		}
	})
	return vector
}

func (t *transaction) writeVector() {
	encoded := tableVector.makeKey(t.machine.vector...)
	t.writeBytes(encoded[:1], encoded[1:])
}

func (v *View) readTrimMark(site core.SiteID) *pb.StoredTrimMark {
	return decodeMessage[pb.StoredTrimMark](v, v.readBytes(tableTrimMark.makeKey(uint64(site))))
}

func (v *View) newTrimmedError(site core.SiteID, position uint64) error {
	return core.Errorf(core.KindCursorExpired, "record %d of site %s has been trimmed", position, v.formatSite(site))
}

func getStoredRecordHash(value []byte) []byte { return bytes.Clone(value[numberSize:recordHeaderSize]) }

// GetRecordHash returns the hash of a retained record or of the last trimmed one, and nil for
// position 0. Earlier positions give KindCursorExpired, and those not yet applied KindNotFound.
func (v *View) GetRecordHash(site core.SiteID, position uint64) (hash []byte, err error) {
	if position == 0 || v.readValue(tableRecord.makeKey(uint64(site), position), func(value []byte) { hash = getStoredRecordHash(value) }) {
		return finishRead(v, hash, nil)
	}
	mark := v.readTrimMark(site)
	if position < mark.Position {
		err = v.newTrimmedError(site, position)
	} else if position > mark.Position {
		err = core.Errorf(core.KindNotFound, "record %d of site %s has not been applied", position, v.formatSite(site))
	}
	return finishRead(v, mark.Hash, err)
}

func (v *View) decodeRecord(value []byte) *pb.Record {
	record := decodeMessage[pb.Record](v, value[recordHeaderSize:])
	attachStoredFields(record, bytes.Clone(value))
	return record
}

// streamHead is the next unread record of a stream.
type streamHead struct {
	*pb.Record
	size   int
	cursor *keyCursor
	// dependencyCount is the number of records that precede it causally. Sorting by it gives a causal order.
	dependencyCount uint64
}

// GetRecordsAfter is like GetRecords for all streams: it returns records that the
// vector after does not cover, in a causal order. With recipient 0 they have no inline bytes.
func (v *View) GetRecordsAfter(after core.Vector, maxBytes int, recipient core.SiteID) ([]*pb.Record, error) {
	var heads []streamHead
	vector := v.readVector()
	for index, position := range vector {
		if site := core.SiteID(index); position > after.Get(site) {
			if after.Get(site) < v.readTrimMark(site).Position {
				return nil, v.newTrimmedError(site, after.Get(site)+1)
			}
			cursor := &keyCursor{view: v, table: tableRecord}
			defer cursor.close()
			heads = append(heads, v.readStreamHead(cursor, site, after.Get(site)+1))
		}
	}
	var records []*pb.Record
	inline := inlineReads{view: v, recipient: recipient}
	for len(heads) > 0 && v.err == nil && (maxBytes > 0 || len(records) == 0) {
		slices.SortFunc(heads, func(a, b streamHead) int {
			return cmp.Or(cmp.Compare(a.dependencyCount, b.dependencyCount), cmp.Compare(a.Site, b.Site))
		})
		next, site := heads[0], core.SiteID(heads[0].Site)
		records = append(records, next.Record)
		maxBytes -= next.size + inline.addRecord(next.Record)
		if next.Position < vector.Get(site) {
			heads[0] = v.readStreamHead(next.cursor, site, next.Position+1)
		} else {
			heads = heads[1:]
		}
	}
	inline.attachData()
	return finishRead(v, records, nil)
}

func (v *View) readStreamHead(cursor *keyCursor, site core.SiteID, position uint64) streamHead {
	head := streamHead{cursor: cursor}
	value := cursor.findValue(tableRecord.makeKey(uint64(site), position))
	if value == nil {
		v.recordError(fmt.Errorf("record %d of site %s is missing", position, v.formatSite(site)))
		return head
	}
	head.Record, head.size = v.decodeRecord(value), len(value)
	for _, dependency := range head.GetDependencies() {
		head.dependencyCount += dependency
	}
	return head
}

// isWithheld reports whether a residency rule keeps a chunk's inline bytes from recipient.
// They are sent for as long as the chunk lists the inline location: until placement has
// moved it, they may be its only copy, and recipient may be the only relay.
func (v *View) isWithheld(id uint64, chunkID []byte, recipient core.SiteID) bool {
	if v.loadPolicy() == nil {
		return false
	}
	if recipient == BucketRecipient { // It is no relay, and the site keeps the bytes.
		node := v.findInode(id)
		return node == nil || !v.getObjective(node, 0).Allowed.Contains(core.LocationBucket)
	}
	if !slices.ContainsFunc(v.loadPolicy().Rules(), (*policy.Rule).HasResidency) {
		return false
	}
	if indexed := v.findChunk(chunkID); indexed != nil && isInline(v.loadChunk(indexed)) {
		return false
	}
	if node := v.findInode(id); node != nil {
		return !v.getObjective(node, 0).Allowed.Contains(recipient.Location())
	}
	path := v.readBytes(tableExpiredPath.makeKey(id))
	return path != nil && !v.evaluatePath(string(path), nil, 0).Allowed.Contains(recipient.Location())
}

// keepExpiredPath lets isWithheld judge the inline bytes that outlive node, because a site has yet to apply its records.
func (t *transaction) keepExpiredPath(node *inode) {
	if t.record.Format >= core.ClusterVersion4 && t.hasPrefix(tableInline.makeKey(node.id)) {
		t.writeBytes(tableExpiredPath.makeKey(node.id), []byte(t.getPresentPath(node)))
	}
}

func (t *transaction) releaseExpiredPath(id uint64) {
	if key := tableExpiredPath.makeKey(id); t.hasKey(key) && !t.hasPrefix(tableInline.makeKey(id)) {
		t.deleteKey(key)
	}
}

// trimStream removes records up to stablePosition that were applied before
// beforeTime, and reports whether none is left.
func (t *transaction) trimStream(site core.SiteID, stablePosition uint64, beforeTime int64) bool {
	mark := t.readTrimMark(site)
	limitPosition := mark.Position + maxCollectionCount
	start, end := tableRecord.makeKey(uint64(site), mark.Position+1), tableRecord.makeKey(uint64(site), min(stablePosition, limitPosition)+1)
	hasAdvanced, firstCopyKey := false, tableDeferredCopy.makeKey(uint64(site), mark.Position+1)
	for key, value := range t.scanRange(start, end) {
		if applyTime := int64(binary.BigEndian.Uint64(value)); applyTime >= beforeTime {
			break
		}
		mark.Position, mark.Hash, hasAdvanced = getKeyNumber(key, 1), getStoredRecordHash(value), true
		t.deleteKey(key)
	}
	if hasAdvanced {
		t.deleteKeys(firstCopyKey, tableDeferredCopy.makeKey(uint64(site), mark.Position+1))
		t.writeMessage(tableTrimMark.makeKey(uint64(site)), mark)
	}
	return mark.Position < limitPosition
}
