package workload

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devtools/history"
)

// keptSnapshotCount is the number of its snapshots that a client keeps.
const keptSnapshotCount = 3

// newSnapshotTaker returns the activity that snapshots the run's directory, whose parts every site owns, and deletes the client's oldest snapshot.
func (c *client) newSnapshotTaker() func() {
	var names []string
	return func() {
		name := fmt.Sprint(c.index, "-", c.newVersion().Time)
		if c.recordSnapshotCommand(history.KindSnapshot, "snapshot create", name) {
			names = append(names, name)
		}
		if len(names) > keptSnapshotCount {
			c.recordSnapshotCommand(history.KindSnapshotDelete, "snapshot delete", names[0])
			names = names[1:]
		}
	}
}

// recordSnapshotCommand has the mount run command, and reports whether it succeeded.
func (c *client) recordSnapshotCommand(kind history.Kind, command, name string) bool {
	return c.recordOperation(history.Operation{Kind: kind, Host: c.index, Snapshot: name}, func(operation call) error {
		return runMountedCommand(operation.root, command, "--name="+name)
	}).Outcome == history.OutcomeOK
}

// readSnapshot reads, in a snapshot of any client, a manifest and then the frames that it names.
func (c *client) readSnapshot() {
	entries, _ := os.ReadDir(filepath.Join(c.runDirectory, core.SnapshotsName)) // There may be none yet.
	if len(entries) == 0 {
		return
	}
	name := entries[rand.N(len(entries))].Name()
	recordRead := func(path string) *history.Operation {
		return c.recordOperation(history.Operation{Kind: history.KindSnapshotRead, Host: c.index, Snapshot: name, Path: path}, func(operation call) error {
			operation.root = filepath.Join(operation.root, core.SnapshotsName, name)
			return readFile(operation)
		})
	}
	for framePath := range recordRead(formatPath(c.chooseHost(), manifestsDirectory, manifestName)).References {
		recordRead(framePath)
	}
}
