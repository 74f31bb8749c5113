package sequence

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

const assetCount, layerSize = 200, 50_000

var layerNames = []string{"asset.usda", "look.usda", "payload.usdc"}

// assetTree has a root, and below it one directory for each asset.
type assetTree struct{ fetched sync.Map }

func (*assetTree) ListDirectory(directory core.InodeID) (listing Listing) {
	if directory == core.RootInode {
		for index := range assetCount {
			listing.Subdirectories = append(listing.Subdirectories, getAssetDirectory(index))
		}
		return listing
	}
	listing = Listing{Parent: core.RootInode, Files: []File{{"color.tx", layerSize}, {"cache.usdc", MaxSmallFileSize + 1}, {"clip.1001.usda", layerSize}}}
	for _, name := range layerNames {
		listing.Files = append(listing.Files, File{name, layerSize})
	}
	return listing
}

func (a *assetTree) FetchFiles(directory core.InodeID, names []string) {
	for _, name := range names {
		a.fetched.Store(fileKey{directory, name}, true)
	}
}

func (a *assetTree) listFetchedNames() (names []string) {
	synctest.Wait()
	for key := range a.fetched.Range {
		names = append(names, key.(fileKey).name)
	}
	return names
}

func getAssetDirectory(index int) core.InodeID { return core.RootInode + 1 + core.InodeID(index) }

func TestExplorerBoundsMissesAndBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tree := &assetTree{}
		explorer, readCount, missCount := NewExplorer(tree), 0, 0
		for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(assetCount) {
			for _, name := range layerNames {
				directory := getAssetDirectory(index)
				_, isFetched := tree.fetched.Load(fileKey{directory, name})
				explorer.RecordRead(directory, File{name, layerSize})
				if !isFetched {
					explorer.RecordSlowRead(directory, File{name, layerSize})
					missCount++
				}
				readCount++
				require.LessOrEqual(t, len(tree.listFetchedNames())+missCount, 3*readCount+2*initialCredit/layerSize)
			}
		}
		require.Less(t, missCount, readCount/5)
		require.Subset(t, layerNames, tree.listFetchedNames())
	})
}

func TestExplorerIgnoresFastReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tree := &assetTree{}
		explorer, file := NewExplorer(tree), File{layerNames[0], layerSize}
		explorer.RecordRead(getAssetDirectory(0), file)
		require.Empty(t, tree.listFetchedNames())
		explorer.RecordSlowRead(getAssetDirectory(0), file)
		fetchedCount := len(tree.listFetchedNames())
		require.Positive(t, fetchedCount)
		time.Sleep(2 * activeDuration)
		explorer.RecordRead(getAssetDirectory(assetCount-1), file)
		require.Len(t, tree.listFetchedNames(), fetchedCount)
	})
}
