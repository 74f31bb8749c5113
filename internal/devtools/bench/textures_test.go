package bench

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func saveSmallTextureSet(t *testing.T) (Site, TexturesOptions) {
	target, options := newSharedDirectoryTarget(t), NewTexturesOptions()
	options.TextureCount, options.TextureSize, options.ReaderCount = 3, 4*tileSize, 5
	require.NoError(t, options.Validate(2))
	require.NoError(t, options.SaveTextures(t.Context(), target))
	return target.Sites[0], options
}

func TestTexturesReportMergesTheWorkersTilesAndLinkCounters(t *testing.T) {
	site, options := saveSmallTextureSet(t)
	results := make([]*TexturesResult, 2)
	for index := range results {
		result := &TexturesResult{
			Options:     options,
			LinksBefore: map[string]linkCounter{"lon": {Bandwidth: tileSize, SentBytes: uint64(10 + index)}, "idle": {Site: 2, Bandwidth: tileSize}, "down": {SentBytes: 5}},
			LinksAfter:  map[string]linkCounter{"lon": {SentBytes: uint64(100 + index)}, "down": {IsUnknown: true}},
		}
		result.runReaders(t.Context(), site.Directories[:1], Worker{Index: index, Count: len(results), StartTime: time.Now()})
		encoded, err := json.Marshal(result)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(encoded, &results[index]))
	}
	report, err := mergeTexturesResults(results)
	require.NoError(t, err)
	require.NoError(t, report.CheckResults())
	require.Equal(t, options.ReaderCount, report.ReaderEnd.Count)
	require.Equal(t, []int64{12 * tileSize, 24 * tileSize, 91}, []int64{report.UniqueBytes, report.ClientBytes, report.WANBytes})
	require.Equal(t, []string{"down"}, report.UncountedVolumes)
	require.InDelta(t, 12, report.WANFloorSeconds, 0.001)
}

func TestTileReadDetectsACorruptOrMisplacedTile(t *testing.T) {
	site, options := saveSmallTextureSet(t)
	path := site.GetPath(0, options.getTexturePath(0))
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[tileSize+1000] ^= 1
	copy(data[2*tileSize:], data[:tileSize])
	require.NoError(t, os.WriteFile(path, data, fileMode))
	require.NoError(t, options.readTiles(site.Directories[0], 0, []int{3, 0}))
	require.ErrorIs(t, options.readTiles(site.Directories[0], 0, []int{1}), errTorn)
	require.ErrorIs(t, options.readTiles(site.Directories[0], 0, []int{2}), errTorn)
}
