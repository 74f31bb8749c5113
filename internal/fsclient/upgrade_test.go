package fsclient

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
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

func TestRewriteKeepsAConcurrentModifyTime(t *testing.T) {
	f := newFixture(t)
	f.applyPolicy(t, "rules: [{match: /**, durability: site}]")
	f.writer.writeFile("frame", coretest.GenerateData(100_000))
	f.applyPolicy(t, "rules: []")
	earlier, modifyTime := f.writer.getInode("frame"), int64(1e18)
	_, err := f.writer.SetAttributes(t.Context(), core.InodeID(earlier.GetId()), &pb.AttributeChange{ModifyTime: &modifyTime})
	require.NoError(t, err)
	require.NoError(t, f.writer.upgradeFile(t.Context(), earlier, "/frame"))
	rewritten := f.writer.getInode("frame")
	require.NotEqual(t, earlier.GetVersion().GetId(), rewritten.GetVersion().GetId())
	require.Equal(t, modifyTime, rewritten.GetModifyTime())
}
