package consensus

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// EraseDeletedData removes from this node's files the commands that are applied and
// the values from startKey on that they overwrote or deleted, except those that a running
// View can still read. It may rewrite that part of the state, and a node that lags behind
// this one then needs a checkpoint.
func (g *Group) EraseDeletedData(ctx context.Context, startKey []byte) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(g.lifetime, cancel)()
	if err := g.expireCheckpoint(0); err != nil {
		return err
	}
	if err := g.compactLog(0); err != nil {
		return err
	}
	// The snapshot keeps both databases open.
	return g.useSnapshot(func(snapshot *stateSnapshot) error {
		return errors.Join(
			compactDatabase(ctx, snapshot.store.database, startKey),
			g.log.eraseRecycledFiles(ctx, g.options.FileSystem, g.joinPath(logDirectory)),
			compactDatabase(ctx, g.log.database, []byte{0}),
		)
	})
}

func compactDatabase(ctx context.Context, database *pebble.DB, startKey []byte) error {
	const maxPrefixLength = 16
	return database.Compact(ctx, startKey, bytes.Repeat([]byte{0xff}, maxPrefixLength), true)
}

// eraseRecycledFiles empties the flushed write-ahead logs that Pebble keeps for reuse.
// Pebble reuses one only during a write, which writeMutex excludes.
func (l *logStore) eraseRecycledFiles(ctx context.Context, fileSystem vfs.FS, directory string) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := flushDatabase(ctx, l.database); err != nil {
		return err
	}
	logs, err := wal.Scan(wal.Dir{FS: fileSystem, Dirname: directory})
	if err != nil {
		return err
	}
	for _, flushed := range logs[:len(logs)-1] {
		_, path := flushed.SegmentLocation(0)
		file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := file.Close(); err != nil {
			return err
		}
	}
	return nil
}
