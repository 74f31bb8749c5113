package namespace

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A stored record is the time at which this site applied it, its hash, and its hashed fields.
const recordHeaderSize = numberSize + sha256.Size

// inlineChunk is a chunk whose bytes are an element of Record.InlineData, which may omit those of mergedTail.
type inlineChunk struct {
	*pb.Chunk
	inode      uint64
	mergedTail *pb.Chunk
}

func listInlineChunks(record *pb.Record) []inlineChunk {
	var chunks []inlineChunk
	for _, effect := range record.Effects {
		for _, chunk := range effect.GetAddVersion().GetVersion().GetChunks() {
			if chunk.GetNew() && isInline(chunk) {
				chunks = append(chunks, inlineChunk{chunk, effect.Inode, effect.GetAddVersion().MergedTail})
			}
		}
	}
	return chunks
}

// assembleInlineData returns the whole content of chunk, or nil if a part of it was withheld.
func (v *View) assembleInlineData(chunk inlineChunk, recordData []byte) []byte {
	if chunk.mergedTail == nil || len(recordData) == 0 || len(recordData) == int(chunk.Length) {
		return recordData
	}
	if tailData := v.readBytes(makeInlineKey(chunk.inode, chunk.mergedTail.Id)); tailData != nil {
		return append(tailData, recordData...)
	}
	return nil
}

// encodeRecord returns the stored form of record. Inline bytes are stored once,
// in tableInline, so deleting them there also removes them from the retained stream.
// hasCachedSizes means that no part of record has changed since proto.Size last measured it.
func encodeRecord(record *pb.Record, applyTime int64, hasCachedSizes bool) (value []byte, err error) {
	value = make([]byte, recordHeaderSize, recordHeaderSize+len(record.GetBody()))
	if len(record.GetBody()) > 0 {
		value = append(value, record.Body...)
	} else if value, err = (proto.MarshalOptions{Deterministic: true, UseCachedSize: hasCachedSizes}).MarshalAppend(value, &pb.Record{
		Format: record.Format, Site: record.Site, Position: record.Position, Dependencies: record.Dependencies, Time: record.Time,
		PreviousHash: record.PreviousHash, Effects: record.Effects, Events: record.Events, Origin: record.Origin,
		DeferredCopyCount: record.DeferredCopyCount, Author: record.Author,
	}); err != nil {
		return nil, err
	}
	digest := sha256.Sum256(value[recordHeaderSize:])
	binary.BigEndian.PutUint64(value, uint64(applyTime))
	copy(value[numberSize:], digest[:])
	return value, nil
}

// attachStoredFields sets the fields of record that are outside its hash and follow from value, its stored form, which they then share.
func attachStoredFields(record *pb.Record, value []byte) {
	record.Hash = value[numberSize:recordHeaderSize:recordHeaderSize]
	if record.Format >= core.ClusterVersion3 {
		record.Body = slices.Clip(value[recordHeaderSize:])
	}
}

// emitRecord appends record, which has only its effects so far, to this site's stream.
func (t *transaction) emitRecord(record *pb.Record) {
	site, vector := t.machine.site, t.machine.vector
	record.Format, record.Site, record.Position = max(record.Format, t.loadSettings().Format), uint32(site), vector.Get(site)+1
	record.Dependencies, record.Time, record.PreviousHash = vector, t.now, t.getHeadHash(site)
	value, err := encodeRecord(record, t.now, t.hasClusterVersion(core.ClusterVersion4)) // runPlan has checked its size.
	if t.recordError(err); err == nil {
		attachStoredFields(record, value)
		t.applyRecord(record, value)
	}
}

func (t *transaction) getHeadHash(site core.SiteID) []byte {
	if hash, isCached := t.machine.headHashes[site]; isCached {
		return hash
	}
	hash, err := t.GetRecordHash(site, t.machine.vector.Get(site))
	t.recordError(err)
	return hash
}

// importRecords stops at a record that fails verification. Those before it stay applied.
func (t *transaction) importRecords(imports []importedRecord) error {
	t.result.Records = make([]*pb.Record, 0, len(imports))
	for index := range imports {
		imported := &imports[index]
		if imported.err != nil {
			return imported.err
		}
		record := imported.Record
		if !t.isImportable(record) {
			continue
		}
		if err := t.checkRecordFormat(record); err != nil {
			return err
		}
		switch {
		case t.canMergeCreation(imported.creation):
			t.mergeCreation(record, imported.creation)
		case t.isIntact(imported):
			t.applyRecord(record, imported.value)
		default:
			return core.Errorf(core.KindCorrupt, "record %d of site %s does not match its hash", record.Position, t.formatSite(core.SiteID(record.Site)))
		}
	}
	return nil
}

// isIntact compares a record with its hash, and with the parts that the hash covers only indirectly.
func (t *transaction) isIntact(imported *importedRecord) bool {
	return bytes.Equal(imported.value[numberSize:recordHeaderSize], imported.Hash) && t.hasValidInlineData(imported.Record) && hasDeferredCopies(imported.Record)
}

// checkRecordFormat fails if this site was bootstrapped at a higher cluster version than the record's site, since their
// initial states differ. Unless a peer's record has confirmed that version, the kind is KindCursorExpired: this site must copy a peer's state.
func (t *transaction) checkRecordFormat(record *pb.Record) error {
	if err := core.CheckClusterVersion("a record", record.Format); err != nil || record.Format >= t.loadSettings().InitialFormat {
		return err
	}
	kind := core.KindUnsupported
	if core.Vector(nil).Covers(t.machine.vector.With(t.machine.site, 0)) {
		kind = core.KindCursorExpired
	}
	return core.Errorf(kind, "record %d of site %s has format %d, but this site's namespace was created at cluster version %d",
		record.Position, t.formatSite(core.SiteID(record.Site)), record.Format, t.loadSettings().InitialFormat)
}

func (t *transaction) isImportable(record *pb.Record) bool {
	site, vector := core.SiteID(record.GetSite()), t.machine.vector
	// A retirement depends on the last adopted record of its site, so any further one is void.
	acceptsStream := t.getActiveSites().Contains(site.Location()) && (site != t.machine.site || t.loadLocalState().Recovering)
	return t.err == nil && t.isBootstrapped() && acceptsStream && record.Position == vector.Get(site)+1 &&
		vector.Covers(record.Dependencies) && bytes.Equal(record.PreviousHash, t.getHeadHash(site))
}

func (t *transaction) hasValidInlineData(record *pb.Record) bool {
	return slices.EqualFunc(listInlineChunks(record), record.InlineData, func(chunk inlineChunk, recordData []byte) bool {
		data := t.assembleInlineData(chunk, recordData)
		return len(data) == 0 || isChunkData(chunk.Chunk, data)
	})
}

func (t *transaction) applyRecord(record *pb.Record, value []byte) {
	site := core.SiteID(record.Site)
	t.record = record
	t.identifyStream(record)
	t.writeRecord(record, value)
	if len(record.Effects) >= minPreloadCount {
		t.PreloadInodes(ListChangedInodes(record))
	}
	for _, effect := range record.Effects {
		t.applyEffect(effect)
	}
	for _, deferred := range record.DeferredCopies {
		t.applyDeferredCopy(site, record.Position, deferred)
		if record.Format >= core.ClusterVersion4 {
			t.digestDeferredCopy(&pb.StreamHead{Site: record.Site, Position: record.Position, Hash: record.Hash}, deferred)
		}
	}
	t.finishRecordHistory()
	t.advanceVector(record)
}

// writeRecord stores value, the stored form of record, and its inline bytes.
func (t *transaction) writeRecord(record *pb.Record, value []byte) {
	for index, chunk := range listInlineChunks(record) {
		if data := t.assembleInlineData(chunk, record.InlineData[index]); len(data) > 0 {
			t.writeBytes(makeInlineKey(chunk.inode, chunk.Id), data)
		}
	}
	t.writeBytes(tableRecord.makeKey(uint64(record.Site), record.Position), value)
}

// advanceVector ends the application of record.
func (t *transaction) advanceVector(record *pb.Record) {
	site := core.SiteID(record.Site)
	t.machine.vector, t.machine.headHashes[site] = t.machine.vector.With(site, record.Position), record.Hash
	t.result.Records = append(t.result.Records, record)
}
