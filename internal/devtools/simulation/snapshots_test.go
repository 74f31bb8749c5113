package simulation

import "testing"

func TestSnapshotSeeds(t *testing.T) { runSeeds(t, RunSnapshotSeed) }
