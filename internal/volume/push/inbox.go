package push

import (
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	maxChunkCount = 16384
	// maxDiscardCount is the number of recent discards that refuse an offer which they have overtaken.
	maxDiscardCount = 4096
	// CheckInterval is the shortest time between two checks of a chunk. It grows to 1/checkAgeDivisor of the chunk's age.
	CheckInterval   = 2 * time.Second
	checkAgeDivisor = 4
	// readerGracePeriod keeps a cached copy beside the new instance, for the readers that opened the file before that was listed.
	readerGracePeriod = 4 * time.Second
	// maxPendingDuration is how long after its commit a chunk is expected to get an instance. It then stays as an ordinary cached chunk.
	maxPendingDuration = time.Minute
)

// Cache is the part of diskcache.Cache that an Inbox uses.
type Cache interface {
	BeginLoad(core.ChunkID) (end func())
	Remove(core.ChunkID) error
}

// Arrival describes a chunk that has been offered.
type Arrival struct {
	ID                core.ChunkID
	Length            int64
	Lease             core.LeaseID
	ResidencyRevision uint64 // Under which its writer chose the sites.
	// Promote makes the transfer at least as urgent as class, and returns its class.
	Promote func(class pb.TrafficClass) pb.TrafficClass
}

type entry struct {
	Arrival
	arrived   chan struct{} // Closed once the transfer has ended, successfully or not.
	startTime time.Time

	// These are guarded by Inbox.mutex.
	checkTime   time.Time
	commitTime  time.Time // When a check first found the chunk committed.
	hasInstance bool
}

// Inbox knows the cached chunks that were pushed, which no path may lead to, and removes them when they
// are not needed. An empty file for each lets the next process remove them. It is safe for concurrent use.
type Inbox struct {
	directory string
	cache     Cache

	mutex             sync.Mutex
	entryByID         map[core.ChunkID]*entry
	pendingBytes      int64 // Of the entries without an instance.
	discards          *simplelru.LRU[core.ChunkID, core.LeaseID]
	residencyRevision uint64
	hasRevision       bool
}

// OpenInbox removes from cache the chunks that an earlier Inbox in directory has left.
func OpenInbox(directory string, cache Cache) (*Inbox, error) {
	i := &Inbox{directory: directory, cache: cache, entryByID: map[core.ChunkID]*entry{}}
	i.discards, _ = simplelru.NewLRU[core.ChunkID, core.LeaseID](maxDiscardCount, nil) // It fails only for a size below 1.
	markers, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return i, nil
	}
	for _, marker := range markers {
		decoded, _ := hex.DecodeString(marker.Name())
		if id, parseErr := core.ParseChunkID(decoded); parseErr == nil {
			i.removeFiles(id)
		}
	}
	return i, err
}

func (i *Inbox) getMarkerPath(id core.ChunkID) string {
	return filepath.Join(i.directory, hex.EncodeToString(id[:]))
}

// removeFiles keeps the marker of a chunk that cannot be removed, for the next process.
func (i *Inbox) removeFiles(ids ...core.ChunkID) {
	for _, id := range ids {
		if err := i.cache.Remove(id); err != nil {
			slog.Warn("cannot remove a pushed chunk from the cache", "error", err)
			continue
		}
		i.removeMarker(id)
	}
}

func (i *Inbox) removeMarker(id core.ChunkID) {
	_ = os.Remove(i.getMarkerPath(id)) // A remaining marker only evicts the chunk at the next start.
}

// BeginArrival returns nil to decline a chunk: one that is known or discarded, that was sent before the current residency
// rules, or that would exceed pendingLimit bytes without an instance. Otherwise the caller caches the chunk and calls end.
func (i *Inbox) BeginArrival(arrival Arrival, pendingLimit int64) (end func()) {
	endLoad := i.cache.BeginLoad(arrival.ID) // A removal from here on voids the caller's writes.
	added := &entry{Arrival: arrival, arrived: make(chan struct{}), startTime: time.Now(), checkTime: time.Now().Add(CheckInterval)}
	if !i.addEntry(added, pendingLimit) {
		endLoad()
		return nil
	}
	end = func() {
		endLoad()
		close(added.arrived)
	}
	if err := errors.Join(os.MkdirAll(i.directory, 0o700), os.WriteFile(i.getMarkerPath(arrival.ID), nil, 0o600)); err != nil {
		slog.Debug("declining a pushed chunk", "error", err)
		end()
		return nil
	}
	if !i.hasEntry(added) { // Its removal may have preceded the marker.
		i.removeMarker(arrival.ID)
		end()
		return nil
	}
	return end
}

// HasChunk reports whether the chunk with id is arriving, or has arrived and has not been freed.
func (i *Inbox) HasChunk(id core.ChunkID) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.entryByID[id] != nil
}

func (i *Inbox) hasEntry(expected *entry) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.entryByID[expected.ID] == expected
}

func (i *Inbox) addEntry(added *entry, pendingLimit int64) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	discardLease, _ := i.discards.Peek(added.ID)
	isStale := !i.hasRevision || added.ResidencyRevision < i.residencyRevision
	if isStale || discardLease == added.Lease || i.entryByID[added.ID] != nil || len(i.entryByID) >= maxChunkCount || i.pendingBytes+added.Length > pendingLimit {
		return false
	}
	i.entryByID[added.ID] = added
	i.pendingBytes += added.Length
	return true
}

// deleteLocked may be called again for the same entry.
func (i *Inbox) deleteLocked(deleted *entry) {
	if i.entryByID[deleted.ID] != deleted {
		return
	}
	delete(i.entryByID, deleted.ID)
	if !deleted.hasInstance {
		i.pendingBytes -= deleted.Length
	}
}

// JoinArrival promotes the transfer of a chunk to class. It returns a channel that is closed once that
// has ended, and a function that returns the most urgent class so far. Both are nil for an unknown chunk.
func (i *Inbox) JoinArrival(id core.ChunkID, class pb.TrafficClass) (arrived <-chan struct{}, getClass func() pb.TrafficClass) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	found := i.entryByID[id]
	if found == nil {
		return nil, nil
	}
	found.Promote(class)
	return found.arrived, func() pb.TrafficClass { return found.Promote(class) }
}

// DiscardChunks removes those of chunks that were pushed under lease.
func (i *Inbox) DiscardChunks(lease core.LeaseID, chunks []*pb.Chunk) {
	var removed []core.ChunkID
	i.mutex.Lock()
	for _, chunk := range chunks {
		id := core.ChunkID(chunk.GetId())
		i.discards.Add(id, lease)
		if found := i.entryByID[id]; found != nil && found.Lease == lease {
			i.deleteLocked(found)
			removed = append(removed, id)
		}
	}
	i.mutex.Unlock()
	i.removeFiles(removed...)
}

// SetResidencyRevision removes and declines the chunks whose sites were chosen under an earlier revision.
// The new rules may exclude them from this site, and without a path no scan would find them.
func (i *Inbox) SetResidencyRevision(revision uint64) {
	var removed []core.ChunkID
	i.mutex.Lock()
	i.residencyRevision, i.hasRevision = max(i.residencyRevision, revision), true
	for id, found := range i.entryByID {
		if found.ResidencyRevision < revision {
			i.deleteLocked(found)
			removed = append(removed, id)
		}
	}
	i.mutex.Unlock()
	i.removeFiles(removed...)
}

// CheckFunction returns the namespace's status of each of stamps at this site.
type CheckFunction func(ctx context.Context, stamps []*pb.ChunkStamp) ([]pb.ChunkStatus, error)

// CollectChunks checks the chunks that are due. It removes those that have had an instance
// for readerGracePeriod, and those that will never be committed or are excluded from this site.
func (i *Inbox) CollectChunks(ctx context.Context, check CheckFunction) error {
	for due := range slices.Chunk(i.listDueEntries(), core.MaxListCount) {
		stamps := make([]*pb.ChunkStamp, len(due))
		for index, found := range due {
			// With a generation that no drop has passed, a committed chunk is never garbage.
			stamps[index] = &pb.ChunkStamp{Id: found.ID[:], Lease: uint64(found.Lease), Generation: math.MaxUint32, Cached: true}
		}
		statuses, err := check(ctx, stamps)
		if err != nil {
			return err
		}
		for index, found := range due {
			if isRemoved, isForgotten := i.applyStatus(found, statuses[index]); isRemoved {
				i.removeFiles(found.ID)
			} else if isForgotten {
				i.removeMarker(found.ID)
			}
		}
	}
	return nil
}

func (i *Inbox) listDueEntries() (due []*entry) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	now := time.Now()
	for _, found := range i.entryByID {
		if !found.checkTime.After(now) && core.IsClosed(found.arrived) {
			due = append(due, found)
		}
	}
	return due
}

// applyStatus deletes the entry if it returns true: with its cached copy if isRemoved, and without if isForgotten.
func (i *Inbox) applyStatus(checked *entry, status pb.ChunkStatus) (isRemoved, isForgotten bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	now := time.Now()
	checked.checkTime = now.Add(max(CheckInterval, now.Sub(checked.startTime)/checkAgeDivisor))
	switch {
	case i.entryByID[checked.ID] != checked:
	case checked.hasInstance, status == pb.ChunkStatus_CHUNK_STATUS_GARBAGE, status == pb.ChunkStatus_CHUNK_STATUS_FORBIDDEN:
		isRemoved = true
	case status == pb.ChunkStatus_CHUNK_STATUS_NEEDED:
		checked.hasInstance, checked.checkTime = true, now.Add(readerGracePeriod)
		i.pendingBytes -= checked.Length
	case status == pb.ChunkStatus_CHUNK_STATUS_UNCOMMITTED:
	case checked.commitTime.IsZero():
		checked.commitTime = now
	default:
		isForgotten = now.Sub(checked.commitTime) >= maxPendingDuration
	}
	if isRemoved || isForgotten {
		i.deleteLocked(checked)
	}
	return isRemoved, isForgotten
}
