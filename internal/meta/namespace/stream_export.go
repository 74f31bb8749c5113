package namespace

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Field numbers of pb.Record and pb.Effect.
const (
	recordEffectsField    protowire.Number = 7
	recordEventsField     protowire.Number = 8
	effectAddVersionField protowire.Number = 6
)

// GetRecords returns the records of one stream that follow position after, for site
// recipient to import. It stops after the record that reaches maxBytes, or before one
// that offline mode withholds. If the first has been trimmed, it returns KindCursorExpired.
func (v *View) GetRecords(site core.SiteID, after uint64, maxBytes int, recipient core.SiteID) ([]*pb.Record, error) {
	return v.exportRecords(site, after, maxBytes, recipient, v.decodeRecord)
}

// GetPackedRecords is core.PackRecords of GetRecords. It decodes only what it needs to find the inline bytes.
func (v *View) GetPackedRecords(site core.SiteID, after uint64, maxBytes int, recipient core.SiteID) ([]*pb.Record, error) {
	var outline []byte
	records, err := v.exportRecords(site, after, maxBytes, recipient, func(value []byte) *pb.Record {
		outline = appendRecordOutline(outline[:0], value[recordHeaderSize:])
		record := decodeMessage[pb.Record](v, outline)
		if record.Format < core.ClusterVersion3 { // It is not packed.
			return v.decodeRecord(value)
		}
		attachStoredFields(record, bytes.Clone(value))
		return record
	})
	return core.PackRecords(records), err
}

// appendRecordOutline appends the encoded record body without its events, and with only the effects that add
// a version. It keeps what it cannot parse, so that the decoder reports it.
func appendRecordOutline(outline, body []byte) []byte {
	for len(body) > 0 {
		number, wireType, size := protowire.ConsumeField(body)
		if size < 0 {
			return append(outline, body...)
		}
		isOmitted := number == recordEventsField
		if number == recordEffectsField && wireType == protowire.BytesType {
			effect, _ := protowire.ConsumeBytes(body[protowire.SizeTag(number):])
			isOmitted = !hasField(effect, effectAddVersionField)
		}
		if !isOmitted {
			outline = append(outline, body[:size]...)
		}
		body = body[size:]
	}
	return outline
}

func hasField(message []byte, expected protowire.Number) bool {
	for len(message) > 0 {
		number, _, size := protowire.ConsumeField(message)
		if size < 0 || number == expected {
			return true
		}
		message = message[size:]
	}
	return false
}

func (v *View) exportRecords(site core.SiteID, after uint64, maxBytes int, recipient core.SiteID, decode func(value []byte) *pb.Record) ([]*pb.Record, error) {
	if after < v.readTrimMark(site).Position {
		return nil, v.newTrimmedError(site, after+1)
	}
	var records []*pb.Record
	inline := inlineReads{view: v, recipient: recipient}
	for _, value := range v.scanAfter(tableRecord.makeKey(uint64(site)), tableRecord.makeKey(uint64(site), after)) {
		record := decode(value)
		if recipient != 0 && !v.attachDeferredCopies(record) {
			break
		}
		records = append(records, record)
		maxBytes -= len(value) + inline.addRecord(record)
		if maxBytes <= 0 {
			break
		}
	}
	inline.attachData()
	return finishRead(v, records, nil)
}

// inlineReads fills in Record.InlineData for recipient, in key order. It sends a merged
// chunk whole: a restored site replays stable records, whose earlier tails may be deleted.
type inlineReads struct {
	view      *View
	recipient core.SiteID // Zero gets no bytes.
	reads     []inlineRead
}

type inlineRead struct {
	key  []byte
	data *[]byte
}

// addRecord returns the most bytes that attachData adds to record.
func (r *inlineReads) addRecord(record *pb.Record) (size int) {
	if r.recipient == 0 {
		return 0
	}
	chunks := listInlineChunks(record)
	if len(chunks) > 0 {
		record.InlineData = make([][]byte, len(chunks))
	}
	for index, chunk := range chunks {
		if !r.view.isWithheld(chunk.inode, chunk.Id, r.recipient) {
			r.reads = append(r.reads, inlineRead{makeInlineKey(chunk.inode, chunk.Id), &record.InlineData[index]})
			size += int(chunk.Length)
		}
	}
	return size
}

func (r *inlineReads) attachData() {
	slices.SortFunc(r.reads, func(a, b inlineRead) int { return bytes.Compare(a.key, b.key) })
	cursor := keyCursor{view: r.view, table: tableInline}
	defer cursor.close()
	for _, read := range r.reads {
		*read.data = bytes.Clone(cursor.findValue(read.key))
	}
}
