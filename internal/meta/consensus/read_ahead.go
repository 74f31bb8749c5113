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
	entriesPerSlice = 32
	keysPerRead     = 320
	// The first slice, for which the apply worker waits, reads ahead only from minReadAheadKeyCount keys.
	minReadAheadKeyCount = 48
	// An entry of minLargeEntrySize bytes is decoded while earlier batches are applied.
	minLargeEntrySize = 16 << 10
)

// committedEntry is an entry that awaits its application.
type committedEntry struct {
	*raftpb.Entry
	decodeOnce  sync.Once
	command     Command
	decodeError error
}

func (e *committedEntry) decodeCommand(machine StateMachine) {
	e.decodeOnce.Do(func() {
		if e.GetType() == raftpb.EntryNormal {
			e.command, e.decodeError = machine.Decode(e.GetData())
		}
	})
}

// startDecoding returns the entries of messages.
func (g *Group) startDecoding(messages []*raftpb.Message) []committedEntry {
	collected := collectEntries(messages)
	entries := make([]committedEntry, len(collected))
	for index, entry := range collected {
		entries[index].Entry = entry
		if index > 0 && len(entry.GetData()) >= minLargeEntrySize {
			go entries[index].decodeCommand(g.options.StateMachine)
		}
	}
	return entries
}

// entrySlice is a part of a batch. Once ready is done, its entries are decoded and readSet has the keys that they predict.
type entrySlice struct {
	entries []committedEntry
	readSet *pebbleio.ReadSet
	ready   sync.WaitGroup
}

// startReadAhead divides entries into slices, and returns once the first is ready.
// The caller must wait for the others before it changes database.
func startReadAhead(machine StateMachine, database *pebble.DB, entries []committedEntry) []*entrySlice {
	var parts []*entrySlice
	for sliceEntries := range slices.Chunk(entries, entriesPerSlice) {
		parts = append(parts, &entrySlice{entries: sliceEntries})
	}
	for _, part := range parts[1:] {
		part.ready.Go(func() { part.readKeys(machine, database, part.decodeEntries(machine)) })
	}
	if keys := parts[0].decodeEntries(machine); len(keys) >= minReadAheadKeyCount {
		parts[0].readKeys(machine, database, keys)
	}
	return parts
}

func (s *entrySlice) decodeEntries(machine StateMachine) (keys [][]byte) {
	for index := range s.entries {
		s.entries[index].decodeCommand(machine)
		keys = append(keys, s.entries[index].command.ReadKeys...)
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
