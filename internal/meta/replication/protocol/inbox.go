package protocol

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Limits on the bytes in one inbox. Their order guarantees room for the fetch that fills a gap.
const (
	outOfOrderLimit = 8 << 20
	fetchLimit      = outOfOrderLimit + fetchSize
	inboxLimit      = fetchLimit + fetchSize + maxFetchSize
)

// inbox holds the records of one stream between their arrival and their import.
//
// Invariant: records has every position in (proposed, received], and none at or below proposed.
type inbox struct {
	preparer           Preparer // May be nil.
	records            map[uint64]sizedRecord
	size               int
	proposed, received uint64
	urgent             uint64 // Records up to this position do not wait for a batch to form.

	addedByteCount int // Of all records, since the term began.
	fetching       bool
	failedSource   core.SiteID   // The source of the last fetch, if it brought nothing.
	expected       uint64        // A position that some peer has applied.
	expectedTime   time.Duration // When this site learned of expected.
}

type sizedRecord struct {
	record  *pb.Record
	size    int
	isReady func() bool // See Preparer.
}

func newSizedRecord(record *pb.Record) sizedRecord {
	return sizedRecord{record: record, size: proto.Size(core.PackRecord(record))}
}

// resetTo discards all records. The next import follows position.
func (b *inbox) resetTo(position uint64) {
	b.records, b.size, b.proposed, b.received, b.urgent = map[uint64]sizedRecord{}, 0, position, position, 0
}

// addRecord discards duplicates, and records for which there is no room.
func (b *inbox) addRecord(record *pb.Record) { b.addSizedRecord(newSizedRecord(record)) }

func (b *inbox) addSizedRecord(added sizedRecord) {
	record, position, size := added.record, added.record.GetPosition(), added.size
	if position <= b.received || b.records[position].record != nil {
		return
	}
	if b.size >= inboxLimit || position > b.received+1 && b.size+size > outOfOrderLimit {
		return
	}
	if b.preparer != nil {
		added.isReady = b.preparer.PrepareRecord(record)
	}
	b.records[position] = added
	b.size += size
	b.addedByteCount += size
	if !isBulkRecord(record) {
		b.urgent = max(b.urgent, position)
	}
	for b.records[b.received+1].record != nil {
		b.received++
	}
}

// takeRecord requires proposed < received.
func (b *inbox) takeRecord() sizedRecord {
	b.proposed++
	next := b.records[b.proposed]
	delete(b.records, b.proposed)
	b.size -= next.size
	return next
}
