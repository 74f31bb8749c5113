package namespace

import (
	"bytes"
	"maps"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// MaxDeletionTrimCount bounds the queue entries that one AcknowledgeDeletions removes,
// and so the delay of a publish that follows it in the Raft log.
const MaxDeletionTrimCount = 1024

func (v *View) loadLocalState() *pb.StoredLocalState {
	if v.local == nil {
		v.local = decodeMessage[pb.StoredLocalState](v, v.readBytes(tableLocalState.makeKey()))
	}
	return v.local
}

func (t *transaction) writeLocalState() {
	t.writeMessage(tableLocalState.makeKey(), t.loadLocalState())
}

// Deletion is an entry of the site's deletion queue. Its record is stable and no client pins its chunk.
type Deletion struct {
	// Sequence starts at 1 and has no gaps.
	Sequence uint64
	Chunk    *pb.ChunkDeletion
	// FromVolumes orders the deletion at every volume of this site, and FromBucket at the bucket.
	FromVolumes, FromBucket bool
}

// DeletionQueue is the progress of the consumers of the deletion queue.
type DeletionQueue struct {
	// The queue has the sequences above TrimmedSequence, up to LastSequence.
	TrimmedSequence, LastSequence uint64
	// Cursors has the last sequence that each consumer acknowledged.
	Cursors map[string]uint64
}

// GetDeletionQueue returns the bounds and cursors of the deletion queue.
func (v *View) GetDeletionQueue() (DeletionQueue, error) {
	local := v.loadLocalState()
	return finishRead(v, DeletionQueue{local.TrimmedDeletionSequence, local.LastDeletionSequence, local.DeletionCursors}, nil)
}

// ListDeletions returns up to limit entries of the deletion queue with sequences above after.
func (v *View) ListDeletions(after uint64, limit int) ([]Deletion, error) {
	pairs := v.scanAfter(tableDeletion.makeKey(), tableDeletion.makeKey(max(after, v.loadLocalState().TrimmedDeletionSequence)))
	return finishRead(v, collectPage(pairs, limit, func(key, value []byte) Deletion {
		stored := decodeMessage[pb.StoredQueuedDeletion](v, value)
		return Deletion{Sequence: getKeyNumber(key, 0), Chunk: stored.Deletion, FromVolumes: stored.FromVolumes, FromBucket: stored.FromBucket}
	}), nil)
}

// ListExecutableDeletions is ListDeletions without FromVolumes for the drop of a copy that is listed at site again. The copy
// that was added then has a newer stamp, but a rollback of the volumes can replace it by the dropped one, which an audit accepts.
func (v *View) ListExecutableDeletions(site core.SiteID, after uint64, limit int) ([]Deletion, error) {
	deletions, err := v.ListDeletions(after, limit)
	for index, deletion := range deletions {
		if !deletion.FromVolumes || deletion.Chunk.GetBelowGeneration() == 0 {
			continue
		}
		if indexed := v.findChunk(deletion.Chunk.GetId()); indexed != nil {
			deletions[index].FromVolumes = !core.GetLocations(v.loadChunk(indexed)).Contains(site.Location())
		}
	}
	return finishRead(v, deletions, err)
}

// enqueueDeletion ignores a deletion without a target. The caller writes the local state.
func (t *transaction) enqueueDeletion(deletion *pb.StoredQueuedDeletion) {
	if local := t.loadLocalState(); deletion.FromVolumes || deletion.FromBucket {
		local.LastDeletionSequence++
		t.writeMessage(tableDeletion.makeKey(local.LastDeletionSequence), deletion)
	}
}

func (t *transaction) acknowledgeDeletions(request *pb.AcknowledgeDeletions) {
	local := t.loadLocalState()
	if local.DeletionCursors == nil {
		local.DeletionCursors = map[string]uint64{}
	}
	maps.Copy(local.DeletionCursors, request.GetCursors())
	last := min(request.GetTrimThrough(), local.LastDeletionSequence, local.TrimmedDeletionSequence+MaxDeletionTrimCount)
	for local.TrimmedDeletionSequence < last {
		local.TrimmedDeletionSequence++
		t.deleteKey(tableDeletion.makeKey(local.TrimmedDeletionSequence))
	}
	t.writeLocalState()
}

// GetLocalValue returns what SetLocalValue stored under key, or nil.
func (v *View) GetLocalValue(key string) ([]byte, error) {
	return finishRead(v, v.readBytes(makeLocalValueKey(key)), nil)
}

// LocalValue is a pair that SetLocalValue stored.
type LocalValue struct {
	Key   string
	Value []byte
}

// ListLocalValues returns, in order, up to limit pairs whose keys start with prefix and are above afterKey.
func (v *View) ListLocalValues(prefix, afterKey string, limit int) ([]LocalValue, error) {
	pairs := v.scanRange(makeLocalValueKey(max(prefix, afterKey+"\x00")), getPrefixEnd(makeLocalValueKey(prefix)))
	return finishRead(v, collectPage(pairs, limit, func(key, value []byte) LocalValue {
		return LocalValue{Key: string(key[1:]), Value: bytes.Clone(value)}
	}), nil)
}

func (t *transaction) setLocalValue(request *pb.SetLocalValue) {
	for _, key := range slices.Sorted(maps.Keys(request.GetValues())) {
		if value := request.Values[key]; len(value) > 0 {
			t.writeBytes(makeLocalValueKey(key), value)
		} else {
			t.deleteKey(makeLocalValueKey(key))
		}
	}
}
