package volume

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster/emulator"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/storage/diskcache"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestPiecesCoverTheMissingBlocksAndStartInOneFragment(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		chunkLength, layout := stripe.MinChunkLength+random.IntN(core.MaxChunkSize-stripe.MinChunkLength+1), stripe.ChooseLayout(5+random.IntN(7))
		whole := newChunkRange(&pb.Chunk{Length: uint32(chunkLength)}, 0, classDemand)
		missing, pieceSize := whole.getBlocks(), volumeclient.PieceSize<<random.IntN(3)
		if random.IntN(2) == 0 {
			missing &= diskcache.BlockMask(random.Uint64() | random.Uint64())
		}
		pieces, byteCount := whole.splitAtFragments(missing, pieceSize, layout)
		for _, piece := range pieces {
			_, runLength := layout.LocateBlock(chunkLength, piece.offset)
			require.LessOrEqual(t, piece.length, min(runLength, wan.MaxPieceSize))
			require.True(t, layout.IsCoded() || piece.length <= pieceSize)
			require.Zero(t, piece.getBlocks()&^missing)
			missing, byteCount = missing&^piece.getBlocks(), byteCount-int64(piece.length)
		}
		require.Zero(t, missing)
		require.Zero(t, byteCount)
	}
}

func TestFetchAsksTheHoldersOfAnotherSite(t *testing.T) {
	c, layout := startCodedCluster(t, 2, 7), stripe.ChooseLayout(7)
	chunk := c.saveChunk(core.MaxChunkSize)
	c.waitForLayout(layout, chunk)
	holders, n := c.listExpectedHolders(chunk, layout), c.servers["mtl-volume-1"].network
	whole := newChunkRange(chunk.Chunk, core.AllLocations, classDemand)
	pieces, _ := whole.splitAtFragments(whole.getBlocks(), wan.MaxPieceSize, c.servers["mtl-volume-1"].selectFetchLayout(whole))
	require.Len(t, pieces, layout.GetRequiredCount())
	for index, piece := range pieces {
		var names []string
		c.waitUntil("the holder is first", func() bool { // A stall of this process makes any volume lag for a while.
			names = nil
			for r := range n.PreferHolders(n.ListDirectRoutes([]core.Location{lon}, chunk.GetId()), piece.getRemoteRange()) {
				names = append(names, r.Peer.Node.Name)
			}
			return names[0] == holders[index]
		})
		require.ElementsMatch(t, c.rankVolumes(lon, chunk), names)
	}

	c.deleteCopies(chunk, holders[1])
	flipBit(t, c.GetNode(holders[2]).DataDirectory, chunk, pieces[2].offset)
	require.NoError(t, c.checkRead(mtl, chunk))
	c.waitUntil("the corrupt fragment is repaired", func() bool { return slices.Contains(c.listFragments(chunk)[holders[2]], layout.GetFragment(2)) })
}

func TestStripeWithThreeSilentHoldersIsReadFromAnotherSite(t *testing.T) {
	c, layout := startCodedCluster(t, 2, 6), stripe.ChooseLayout(6)
	chunk := c.saveWithLayout(layout, 1, mtl)[0]
	holders := c.listExpectedHolders(chunk, layout)
	for _, name := range holders[1:4] {
		c.cutLink(name, emulator.Others)
	}
	s, piece := c.servers[holders[0]], newChunkRange(chunk.Chunk, core.AllLocations, classDemand)
	c.waitUntil("the holders are silent, and mtl has served the chunk", func() bool {
		blocks, ok := s.readAroundSilentHolders(t.Context(), &fetch{chunkRange: piece, transferPriority: &transferPriority{}})
		return ok && bytes.Equal(chunk.data, blocks.Data)
	})
	require.NoError(t, c.checkRead(lon, chunk))
}
