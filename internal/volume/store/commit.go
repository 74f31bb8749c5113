package store

import (
	"cmp"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
)

// A group ends at either limit, which bounds the latency of its first request. Pre-sync has its own, so that a full group does not starve it.
const (
	maxGroupRequestCount = 512
	maxGroupSize         = 32 << 20
	maxPresyncGroupSize  = 16 << 20
)

// A group below smallGroupSize costs mostly its sync, so such groups start at least
// smallGroupInterval apart. A save spends far longer waiting for its off-site copy.
const (
	smallGroupSize     = 1 << 20
	smallGroupInterval = 8 * time.Millisecond
)

// request is one change of the store.
type request struct {
	copies    []Copy
	deletions []Deletion
	link      *link
	stage     func(*group) error // A change of the index alone.
	// intactExtents are stored records of copies that the caller has read and verified.
	intactExtents map[extent]bool

	freedExtents []extent
	err          error
	done         chan struct{}
}

func (r *request) isPresync() bool { return len(r.copies) > 0 && r.copies[0].IsPresync }

// submitRequest waits for the commit of r. It erases the freed extents on the
// caller's goroutine, so that a large deletion does not delay other commits.
func (s *Store) submitRequest(r *request) error {
	if !s.closeMutex.TryRLock() {
		return errClosed
	}
	defer s.closeMutex.RUnlock()
	r.done = make(chan struct{})
	if r.isPresync() {
		s.presyncRequests <- r
	} else {
		s.requests <- r
	}
	<-r.done
	if r.err != nil {
		return r.err
	}
	return s.eraseFreed(r.freedExtents)
}

// runCommitter is the only writer of records and of chunk, segment and state keys.
func (s *Store) runCommitter() {
	defer close(s.stopped)
	var budget presyncBudget
	for {
		first := s.waitForRequest()
		if first == nil {
			return
		}
		startTime := time.Now()
		s.groupStart.Store(&startTime)
		g := s.newGroup()
		err := g.addQueuedRequests(first, &budget)
		err = errors.Join(g.finishCommit(err), g.batch.Close())
		s.groupStart.Store(nil)
		budget.recordGroup(g.size, time.Since(startTime))
		isConcurrent := len(g.requests) > 1 || len(s.requests) > 0 // A serial caller gains nothing by waiting.
		for _, r := range g.requests {
			r.err = cmp.Or(r.err, err)
			close(r.done)
		}
		if isConcurrent && g.size < smallGroupSize && len(s.presyncRequests) == 0 {
			time.Sleep(smallGroupInterval - time.Since(startTime))
		}
	}
}

// waitForRequest prefers any request to one of pre-sync. It returns nil after Close, which waits for all requests.
func (s *Store) waitForRequest() *request {
	if len(s.requests) > 0 {
		return <-s.requests
	}
	select {
	case r := <-s.requests:
		return r
	case r := <-s.presyncRequests:
		return r
	}
}

// addQueuedRequests adds first, the queued requests, and then those of pre-sync that budget admits.
func (g *group) addQueuedRequests(first *request, budget *presyncBudget) error {
	err := g.addRequest(first)
	var presyncBytes int64
	if first.isPresync() {
		presyncBytes = g.size
	}
	for err == nil && len(g.store.requests) > 0 && len(g.requests) < maxGroupRequestCount && g.size < maxGroupSize {
		err = g.addRequest(<-g.store.requests)
	}
	urgentBytes := g.size - presyncBytes
	budget.beginGroup(urgentBytes)
	for err == nil && len(g.store.presyncRequests) > 0 && g.size-urgentBytes < min(budget.availableBytes, maxPresyncGroupSize) {
		err = g.addRequest(<-g.store.presyncRequests)
	}
	budget.availableBytes -= g.size - urgentBytes
	return err
}

// group is the requests that share one segment sync and one index batch.
type group struct {
	store    *Store
	batch    *pebble.Batch
	state    storeState
	segment  *segmentWriter // Nil until the first record.
	size     int64
	requests []*request

	recordCountChanges map[uint64]int64 // By segment.
	// needsIndexSync is set by the changes that replayRecords cannot repeat.
	needsIndexSync bool

	tracksChanges bool
	tracking      trackingState
	digestChanges map[CopySet]Digest
}

func (s *Store) newGroup() *group {
	return &group{
		store: s, batch: s.index.NewIndexedBatch(), state: *s.state.Load(), recordCountChanges: map[uint64]int64{},
		tracksChanges: s.TracksChanges(), tracking: *s.tracking.Load(), digestChanges: map[CopySet]Digest{},
	}
}

// addRequest stages r. An error that concerns only r goes to r.err; a returned one fails the group.
func (g *group) addRequest(r *request) error {
	g.requests = append(g.requests, r)
	if r.stage != nil {
		return r.stage(g)
	}
	if r.link != nil {
		return g.addLink(r)
	}
	for _, content := range r.copies {
		if err := g.addCopy(r, content); err != nil {
			return err
		}
	}
	return g.addDeletions(r)
}

func (g *group) addDeletions(r *request) error {
	if len(r.deletions) == 0 {
		return nil
	}
	isSelected := map[indexEntry]bool{} // Two deletions may name one copy.
	err := visitEntries(g.batch, listIDs(r.deletions), func(index int, entry indexEntry) {
		if d := r.deletions[index]; d.Fragment == nil || *d.Fragment == entry.Info.Fragment {
			isSelected[entry] = isSelected[entry] || d.Condition(entry.Info.Stamp)
		}
	})
	for entry, isRemoved := range isSelected {
		if isRemoved {
			err = errors.Join(err, g.removeEntry(r, entry))
		} else { // The namespace may no longer list it, and will then send no other deletion.
			err = errors.Join(err, g.markUncheckedAgain(entry.Info.GetKey()))
		}
	}
	return err
}

func (g *group) addCopy(r *request, content Copy) error {
	existing, err := getEntry(g.batch, content.GetKey())
	if err == nil {
		content.Info, err = content.mergeWith(existing.Info)
		if err != nil {
			r.err = err
			return nil //nolint:nilerr // The conflict fails only r.
		}
		if content.Info == existing.Info && r.intactExtents[existing.Extent] {
			return nil
		}
		err = g.removeEntry(r, existing)
	}
	if err != nil && core.GetKind(err) != core.KindChunkMissing {
		return err
	}
	if err := g.openSegment(r); err != nil {
		return err
	}
	position, err := g.segment.appendRecord(content)
	return errors.Join(err, g.addEntry(content.Info, position))
}

// addEntry indexes the record at position, the last in the active segment.
func (g *group) addEntry(info Info, position int64) error {
	entry := indexEntry{Info: info, Extent: extent{g.state.ActiveSegment, position, info.getRecordSize()}}
	activeSize := roundUpToBlock(position + entry.Extent.Size)
	g.needsIndexSync = g.needsIndexSync || activeSize/maxReplaySize != g.state.ActiveSize/maxReplaySize
	g.state.ActiveSize = activeSize
	g.size += entry.Extent.Size
	g.countRecord(entry, 1)
	return g.setEntry(entry)
}

func (g *group) setEntry(entry indexEntry) error {
	return errors.Join(g.trackChange(entry.Info, 1), g.batch.Set(encodeCopyKey(entry.Info.GetKey()), encodeFixed(nil, storedEntry{entry.Info.omitFragment(), entry.Extent}), nil))
}

// openSegment opens the active segment, after replacing it if it is full or its file is lost. A new file of the same name would hide the loss.
func (g *group) openSegment(r *request) error {
	if g.segment != nil {
		return nil
	}
	if g.state.ActiveSize >= g.store.segmentSize || g.state.ActiveSize > 0 && g.store.isSegmentMissing(g.state.ActiveSegment) {
		// Erasing the empty extent removes the segment if all its records are deleted.
		if err := g.freeExtent(r, extent{Segment: g.state.ActiveSegment}); err != nil {
			return err
		}
		g.state.ActiveSegment++
		g.state.ActiveSize = 0
	}
	segment, err := g.store.fileSystem.OpenReadWrite(g.store.getSegmentPath(g.state.ActiveSegment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	g.segment = newSegmentWriter(segment, g.state.ActiveSize, g.store.writeBuffer)
	if g.state.ActiveSize == 0 {
		return pebbleio.SyncDirectory(g.store.fileSystem, g.store.directory)
	}
	return nil
}

func (g *group) removeEntry(r *request, entry indexEntry) error {
	isShared, err := g.tryUnlink(entry.Extent)
	if !isShared && err == nil {
		g.countRecord(entry, -1)
		err = g.freeExtent(r, entry.Extent)
	}
	return errors.Join(err, g.trackChange(entry.Info, -1), g.batch.Delete(encodeCopyKey(entry.Info.GetKey()), nil))
}

func (g *group) freeExtent(r *request, freed extent) error {
	r.freedExtents, g.needsIndexSync = append(r.freedExtents, freed), true
	return g.batch.Set(encodeKey(prefixFree, freed), nil, nil)
}

// countRecord adds (delta 1) or subtracts (delta -1) a record in the usage and in its segment's count.
func (g *group) countRecord(entry indexEntry, delta int64) {
	record := entry.Extent
	if fragment := entry.Info.Fragment; fragment.IsCoded() {
		g.state.Usage.Fragments.Bytes += delta * record.Size
		g.state.Usage.Fragments.LogicalBytes += delta * (int64(entry.Info.Length) / int64(fragment.GetWidth()))
	}
	g.state.Usage.Bytes += delta * record.Size
	g.state.Usage.ChunkCount += delta
	g.recordCountChanges[record.Segment] += delta
}

func (g *group) stageRecordCounts() error {
	for segment, delta := range g.recordCountChanges {
		key := encodeKey(prefixSegment, segment)
		var recordCount int64
		_, err := getValue(g.batch, key, &recordCount)
		if err == nil && recordCount+delta == 0 {
			err = g.batch.Delete(key, nil)
		} else if err == nil {
			err = g.batch.Set(key, encodeFixed(nil, recordCount+delta), nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// finishCommit makes the group durable, or rolls it back if stagingErr is set or the segment cannot be synced.
func (g *group) finishCommit(stagingErr error) error {
	if g.segment != nil {
		stagingErr = errors.Join(stagingErr, g.segment.syncAndClose())
	}
	if stagingErr == nil {
		stagingErr = errors.Join(g.stageRecordCounts(), g.stageTracking())
	}
	if stagingErr != nil {
		return errors.Join(stagingErr, g.store.eraseUncommitted())
	}
	if g.batch.Empty() {
		return nil
	}
	if err := g.batch.Set([]byte{prefixState}, g.state.encode(), nil); err != nil {
		return err
	}
	g.store.held.applyChanges(g.digestChanges, true)
	if err := g.batch.Commit(&pebble.WriteOptions{Sync: g.needsIndexSync}); err != nil {
		return err
	}
	g.store.held.applyChanges(g.digestChanges, false)
	g.store.state.Store(new(g.state))
	g.store.tracking.Store(new(g.tracking))
	return nil
}
