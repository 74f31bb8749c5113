package consensus

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
)

const replacementFileName = "replacement"

var errStateReplaced = core.Errorf(core.KindUnavailable, "the state was replaced during the read")

// StorageAction is the part of a command that a batch cannot express. Such a command ends its
// batch, so every replica performs the action on the same state.
type StorageAction struct {
	// Retention keeps the state after the command, for Group.ViewRetained.
	Retention *Retention
	// BeginsReplacement must precede each series of Replacements. It fails the reads of earlier
	// states, and makes this one durable. A crash can keep a Replacement and lose the batches
	// before it, so no command of the series may depend on the keys that it replaces.
	BeginsReplacement bool
	// Replacement takes effect just before the batch.
	Replacement *pebbleio.RangeReplacement
}

// finishStorageAction runs once the state after the action's command is the current snapshot.
func (g *Group) finishStorageAction(action StorageAction) error {
	snapshot := g.snapshot.Load()
	if action.Retention != nil {
		g.retained.retainSnapshot(*action.Retention, snapshot)
	}
	if !action.BeginsReplacement {
		return nil
	}
	g.retained.releaseSnapshots(0)
	defer snapshot.store.replacementIndex.Store(snapshot.position.GetIndex())
	return flushDatabase(g.lifetime, snapshot.store.database)
}

// ListSplitKeys returns ascending keys that divide the state into at most rangeCount ranges
// of similar size. It reads no table, so each range has at least one whole table.
func (g *Group) ListSplitKeys(rangeCount int) (keys [][]byte, err error) {
	var levels [][]pebble.SSTableInfo
	err = g.useSnapshot(func(snapshot *stateSnapshot) (err error) {
		levels, err = snapshot.store.database.SSTables()
		return err
	})
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	var totalSize, rangeSize uint64
	for _, table := range tables {
		totalSize += table.Size
	}
	for _, table := range tables {
		if rangeSize > totalSize/uint64(rangeCount) {
			keys, rangeSize = append(keys, table.Smallest.UserKey), 0
		}
		rangeSize += table.Size
	}
	return slices.CompactFunc(keys, bytes.Equal), err
}
