package fsclient

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core/coretest"
)

func TestSyncProtectsTheChunksThatItKeeps(t *testing.T) {
	f := newFixture(t)
	f.applyPolicy(t, "rules: [{match: /**, durability: site}]")
	data, suffixByName := coretest.GenerateData(100_000), map[string]string{"appended": "last step", "unchanged": ""}
	for name := range suffixByName {
		f.writer.writeFile(name, data)
	}
	f.applyPolicy(t, "rules: []")
	for name, suffix := range suffixByName {
		require.NoError(t, f.writer.startAppend(name, suffix).Sync(t.Context()))
		require.False(t, slices.ContainsFunc(f.writer.getInode(name).GetVersion().GetChunks(), hasSingleLocation), name)
		f.writer.requireContent(name, slices.Concat(data, []byte(suffix)))
	}
}
