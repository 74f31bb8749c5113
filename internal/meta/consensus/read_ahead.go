package consensus

import (
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
)

const (
	// One goroutine decodes up to entriesPerSlice entries, and one reads up to keysPerRead keys.
	// Less work than that is not worth the start of a goroutine.
	entriesPerSlice = 16
	keysPerRead     = 320
	// The first slice, for which the apply worker waits, reads ahead only from minReadAheadKeyCount keys.
	minReadAheadKeyCount = 48
	// A slice also ends once it has maxSliceSize bytes.
	maxSliceSize            = 16 << 10
	minBackgroundDecodeSize = 2 << 10
)

// committedEntry is an entry that awaits its application.
type committedEntry struct {
	*raftpb.Entry
	decodeOnce  sync.Once
	command     Command
	decodeError error
	// finishedMessage is set in the last entry of a storage message.
	finishedMessage *raftpb.Message
}

func (e *committedEntry) decodeCommand(machine StateMachine) {
	e.decodeOnce.Do(func() {
		if e.GetType() == raftpb.EntryNormal {
			e.command, e.decodeError = machine.Decode(e.GetData())
		}
	})
}

// enqueueCommitted passes message, which has entries, to the apply worker. Unless the worker
// will need them at once, other goroutines decode the entries while it applies earlier ones.
func (g *Group) enqueueCommitted(message *raftpb.Message) {
	storage, entries := make([]committedEntry, len(message.GetEntries())), make([]*committedEntry, len(message.GetEntries()))
	for index, entry := range message.GetEntries() {
		storage[index].Entry, entries[index] = entry, &storage[index]
	}
	entries[len(entries)-1].finishedMessage = message
	isIdle := g.applyQueue.isIdle()
	for index, part := range sliceEntries(entries) {
		if index > 0 || !isIdle && part.size >= minBackgroundDecodeSize {
			go part.decodeEntries(g.options.StateMachine)
		}
	}
	g.pipeline.entriesByMessage.Store(message, entries)
	g.applyQueue.addMessage(message)
}

// takeCommitted returns the entries of messages from the apply queue.
func (g *Group) takeCommitted(messages []*raftpb.Message) (entries []*committedEntry) {
	for _, message := range messages {
		stored, _ := g.pipeline.entriesByMessage.LoadAndDelete(message)
		entries = append(entries, stored.([]*committedEntry)...)
	}
	return entries
}

// entrySlice is a part of a batch. Once ready is done, its entries are decoded and readSet has the keys that they predict.
type entrySlice struct {
	entries []*committedEntry
	size    int
	readSet *pebbleio.ReadSet
	ready   sync.WaitGroup
}

func sliceEntries(entries []*committedEntry) (parts []*entrySlice) {
	for len(entries) > 0 {
		count, size := countEntriesWithin(entries, entriesPerSlice, maxSliceSize)
		parts, entries = append(parts, &entrySlice{entries: entries[:count], size: size}), entries[count:]
	}
	return parts
}

// countEntriesWithin measures the prefix of entries that ends with the one that reaches maxCount or maxSize.
func countEntriesWithin(entries []*committedEntry, maxCount, maxSize int) (count, size int) {
	for ; count < min(len(entries), maxCount) && size < maxSize; count++ {
		size += len(entries[count].GetData())
	}
	return count, size
}

// startReadAhead divides entries into slices, and returns once the first is ready.
// The caller must wait for the others before it changes database.
func startReadAhead(machine StateMachine, database *pebble.DB, entries []*committedEntry) []*entrySlice {
	parts := sliceEntries(entries)
	for _, part := range parts[1:] {
		part.ready.Go(func() { part.readKeys(machine, database, part.listReadKeys(machine)) })
	}
	if keys := parts[0].listReadKeys(machine); len(keys) >= minReadAheadKeyCount {
		parts[0].readKeys(machine, database, keys)
	}
	return parts
}

func (s *entrySlice) decodeEntries(machine StateMachine) {
	for _, entry := range s.entries {
		entry.decodeCommand(machine)
	}
}

func (s *entrySlice) listReadKeys(machine StateMachine) (keys [][]byte) {
	s.decodeEntries(machine)
	for _, entry := range s.entries {
		keys = append(keys, entry.command.ReadKeys...)
	}
	return keys
}

func (s *entrySlice) readKeys(machine StateMachine, database *pebble.DB, keys [][]byte) {
	const maxReaderCount = 16
	groups := slices.Collect(slices.Chunk(keys, max(keysPerRead, len(keys)/maxReaderCount)))
	if len(groups) == 0 {
		return
	}
	others := make([]*pebbleio.ReadSet, len(groups)-1)
	var readers sync.WaitGroup
	for index := range others {
		readers.Go(func() { others[index] = pebbleio.ReadKeys(database, groups[index+1], machine.GetReferencedKey) })
	}
	s.readSet = pebbleio.ReadKeys(database, groups[0], machine.GetReferencedKey)
	readers.Wait()
	for _, other := range others {
		s.readSet.AddReads(other)
	}
}
