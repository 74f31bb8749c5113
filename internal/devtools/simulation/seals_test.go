package simulation

import "testing"

func TestSealSeeds(t *testing.T) { runSeeds(t, RunSealSeed) }
