// From cluster version 5 a store tracks its changes, so that maintenance need not scan it. It counts them in each
// run, which exposes an older state of the disk, and lists the copies that the namespace has yet to declare needed.

package store

import (
	"bytes"
	"errors"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	prefixTracking  = 'm' // -> trackingState
	prefixSweep     = 'p' // -> SweepProgress
	prefixRuns      = 'r' // -> runHistory
	prefixUnchecked = 'u' // + the rest of a prefixChunk key -> uint64, the change count at which the copy became unchecked

	maxEarlierRunCount = 8
)

// trackingState is updated by every commit of a store that TracksChanges.
type trackingState struct {
	ChangeCount   uint64 // Of the copies that were added, removed or marked as unchecked.
	HasGroupIndex bool
	// MigrationCursor is the lowest ID that is not in the index by group, until HasGroupIndex.
	MigrationCursor core.ChunkID
}

// TracksChanges reports whether the builds that would not track them refuse the store.
func (s *Store) TracksChanges() bool { return s.HasClusterVersion(core.ClusterVersion5) }

// GetChangeCount returns a number that rises with each added or removed copy. A crash does not lower it.
func (s *Store) GetChangeCount() uint64 { return s.tracking.Load().ChangeCount }

// trackChange records that the entry of a copy was added (delta 1) or removed (delta -1).
func (g *group) trackChange(info Info, delta int64) (err error) {
	if !g.tracksChanges {
		return nil
	}
	g.tracking.ChangeCount++
	if delta > 0 {
		err = g.markUnchecked(info.GetKey())
	} else {
		err = g.batch.Delete(encodeUncheckedKey(info.GetKey()), nil)
	}
	if g.tracking.HasGroupIndex || bytes.Compare(info.ID[:], g.tracking.MigrationCursor[:]) < 0 {
		err = errors.Join(err, g.changeMember(info, delta))
	}
	return err
}

func (g *group) stageTracking() error {
	if g.tracking == *g.store.tracking.Load() {
		return nil
	}
	return errors.Join(g.stageDigests(), g.batch.Set([]byte{prefixTracking}, encodeFixed(nil, g.tracking), nil))
}

// Run is the time from one Open to the next.
type Run struct {
	ID          uint64 // Random and nonzero.
	ChangeCount uint64 // At its end, as far as this disk shows.
}

type runHistory struct {
	CurrentID uint64
	Earlier   [maxEarlierRunCount]Run // The latest first. Unused ones are zero.
}

// GetRunID returns the ID of this run.
func (s *Store) GetRunID() uint64 { return s.runs.CurrentID }

// ListEarlierRuns returns the latest runs that led to this one. An empty disk has none. An older state
// of the disk lacks the later ones, and has a lower change count for the one during which it was copied.
func (s *Store) ListEarlierRuns() (runs []Run) {
	for _, run := range s.runs.Earlier {
		if run.ID != 0 {
			runs = append(runs, run)
		}
	}
	return runs
}

// beginRun must follow replayRecords and precede every other change.
func (s *Store) beginRun() error {
	if _, err := getValue(s.index, []byte{prefixRuns}, &s.runs); err != nil {
		return err
	}
	copy(s.runs.Earlier[1:], s.runs.Earlier[:])
	s.runs.Earlier[0], s.runs.CurrentID = Run{s.runs.CurrentID, s.GetChangeCount()}, max(rand.Uint64(), 1)
	if !s.TracksChanges() {
		return nil
	}
	return s.index.Set([]byte{prefixRuns}, encodeFixed(nil, s.runs), pebble.Sync)
}

func encodeUncheckedKey(key Key) []byte {
	encoded := encodeCopyKey(key)
	encoded[0] = prefixUnchecked
	return encoded
}

func (g *group) markUnchecked(key Key) error {
	return g.batch.Set(encodeUncheckedKey(key), encodeFixed(nil, g.tracking.ChangeCount), nil)
}

// markUncheckedAgain counts as a change, so that a check which is in progress does not clear the mark.
func (g *group) markUncheckedAgain(key Key) error {
	if !g.tracksChanges {
		return nil
	}
	g.tracking.ChangeCount++
	g.needsIndexSync = true
	return g.markUnchecked(key)
}

// ListUnchecked returns, in order, the copies of at most limit chunks whose IDs sort after the given one, which may be empty. Those chunks
// have a copy that was stored, kept by the condition of a deletion or passed to MarkUnchecked, and not passed to MarkChecked since.
func (s *Store) ListUnchecked(after []byte, limit int) (infos []Info, err error) {
	err = s.readSnapshot(func(snapshot pebble.Reader, iterator *pebble.Iterator) error {
		start := []byte{prefixUnchecked}
		if len(after) > 0 {
			start = append(start, encodeChunkLimit(after)[1:]...)
		}
		iterator.SetBounds(start, []byte{prefixUnchecked + 1})
		var ids []core.ChunkID
		for valid := iterator.First(); valid && len(ids) < limit; valid = iterator.Next() {
			if id := core.ChunkID(iterator.Key()[1:]); len(ids) == 0 || ids[len(ids)-1] != id {
				ids = append(ids, id)
			}
		}
		return visitEntries(snapshot, ids, func(_ int, entry indexEntry) { infos = append(infos, entry.Info) })
	})
	return infos, err
}

// MarkUnchecked adds those of keys that exist to the result of ListUnchecked.
func (s *Store) MarkUnchecked(keys []Key) error {
	return s.updateMarks(keys, func(g *group, key Key) error {
		if exists, err := getValue(g.batch, encodeCopyKey(key), &storedEntry{}); !exists || err != nil {
			return err
		}
		if isMarked, err := getValue(g.batch, encodeUncheckedKey(key), new(uint64)); isMarked || err != nil {
			return err
		}
		return g.markUncheckedAgain(key)
	})
}

// MarkChecked removes keys from the result of ListUnchecked, except those that have been stored
// or marked again since GetChangeCount returned changeCount, which must precede their check.
func (s *Store) MarkChecked(keys []Key, changeCount uint64) error {
	return s.updateMarks(keys, func(g *group, key Key) error {
		var markCount uint64
		if isMarked, err := getValue(g.batch, encodeUncheckedKey(key), &markCount); !isMarked || markCount > changeCount || err != nil {
			return err
		}
		return g.batch.Delete(encodeUncheckedKey(key), nil)
	})
}

func (s *Store) updateMarks(keys []Key, update func(*group, Key) error) error {
	if len(keys) == 0 || !s.TracksChanges() {
		return nil
	}
	return s.submitRequest(&request{stage: func(g *group) (err error) {
		for _, key := range keys {
			err = errors.Join(err, update(g, key))
		}
		return err
	}})
}

// SweepProgress describes the sweeps of the whole store. They are numbered from 1.
type SweepProgress struct {
	StartedCount    uint64
	CompletedNumber uint64       // It is below StartedCount while a sweep is incomplete.
	Cursor          core.ChunkID // The last ID that the latest sweep has checked, or zero.
}

// GetSweepProgress returns the latest argument of SetSweepProgress, or after a crash an earlier one.
func (s *Store) GetSweepProgress() SweepProgress { return *s.sweepProgress.Load() }

// SetSweepProgress keeps progress only in memory, unless the store TracksChanges. Calls must not be concurrent.
func (s *Store) SetSweepProgress(progress SweepProgress) error {
	if !s.closeMutex.TryRLock() {
		return errClosed
	}
	defer s.closeMutex.RUnlock()
	if s.TracksChanges() {
		if err := s.index.Set([]byte{prefixSweep}, encodeFixed(nil, progress), pebble.NoSync); err != nil {
			return err
		}
	}
	s.sweepProgress.Store(&progress)
	return nil
}

func (s *Store) loadTracking() error {
	s.tracking.Store(&trackingState{})
	s.sweepProgress.Store(&SweepProgress{})
	_, trackingErr := getValue(s.index, []byte{prefixTracking}, s.tracking.Load())
	_, sweepErr := getValue(s.index, []byte{prefixSweep}, s.sweepProgress.Load())
	return errors.Join(trackingErr, sweepErr, s.loadHeldGroups())
}

// readSnapshot calls read with a snapshot of the index, and an iterator of it.
func (s *Store) readSnapshot(read func(pebble.Reader, *pebble.Iterator) error) error {
	if !s.closeMutex.TryRLock() {
		return errClosed
	}
	defer s.closeMutex.RUnlock()
	snapshot := s.index.NewSnapshot()
	defer snapshot.Close()
	iterator, err := snapshot.NewIter(nil)
	if err != nil {
		return err
	}
	return errors.Join(read(snapshot, iterator), iterator.Close())
}
