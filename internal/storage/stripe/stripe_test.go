package stripe

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
)

func generateChunk(seed byte, length int) (*pb.Chunk, core.Blocks) {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	chunk := core.NewChunk(0, data)
	chunk.Id = bytes.Repeat([]byte{1}, len(chunk.GetId()))
	return chunk, core.Blocks{Table: core.ComputeChecksumTable(data), Data: data}
}

func encodeChunk(t testing.TB, layout Layout, chunk *pb.Chunk, content core.Blocks) map[uint8]core.Blocks {
	fragments, err := layout.Encode(chunk, content)
	require.NoError(t, err)
	blocksByIndex := map[uint8]core.Blocks{}
	for index, blocks := range fragments {
		blocksByIndex[uint8(index)] = blocks
	}
	return blocksByIndex
}

func TestLayoutLeavesOneMachineFree(t *testing.T) {
	for machineCount, expected := range map[int]string{0: "whole copies", 5: "whole copies", 6: "3+2", 7: "4+2", 10: "7+2", 11: "8+2", 500: "8+2"} {
		require.Equal(t, expected, ChooseLayout(machineCount).String())
	}
}

func TestAnyTwoFragmentsMayBeMissing(t *testing.T) {
	for machineCount := 6; machineCount <= 11; machineCount++ {
		layout := ChooseLayout(machineCount)
		chunk, content := generateChunk(0, MinChunkLength+machineCount)
		for first := range uint8(layout.GetWidth()) {
			for second := range first {
				remaining := encodeChunk(t, layout, chunk, content)
				delete(remaining, first)
				delete(remaining, second)
				var restored []byte
				for index := range layout.GetRequiredCount() {
					data, err := layout.GetFragment(index).Reconstruct(chunk, remaining, 0, layout.GetFragmentLength(len(content.Data)))
					require.NoError(t, err)
					restored = append(restored, data...)
				}
				require.True(t, bytes.HasPrefix(restored, content.Data), "%v without %d and %d", layout, first, second)
			}
		}
	}
}

func TestReconstructionRefusesAFragmentOfAnotherStripe(t *testing.T) {
	layout := ChooseLayout(10)
	chunk, content := generateChunk(0, core.MaxChunkSize)
	otherChunk, otherContent := generateChunk(1, core.MaxChunkSize) // It has the same ID.
	flipped := encodeChunk(t, layout, chunk, content)[7]
	flipped.Data[5] ^= 1
	for name, substitute := range map[string]core.Blocks{
		"another layout":  encodeChunk(t, ChooseLayout(9), chunk, content)[7],
		"another content": encodeChunk(t, layout, otherChunk, otherContent)[7],
		"another index":   encodeChunk(t, layout, chunk, content)[8],
		"another ID":      encodeChunk(t, layout, core.NewChunk(0, content.Data), content)[7],
		"a whole copy":    content,
		"a flipped bit":   flipped,
	} {
		fragments := encodeChunk(t, layout, chunk, content)
		fragments[7] = substitute
		delete(fragments, 0)
		for index, blocks := range fragments {
			fragments[index] = core.Blocks{Table: blocks.Table, Data: blocks.Data[:core.BlockSize]}
		}
		_, err := layout.GetFragment(0).Reconstruct(chunk, fragments, 0, core.BlockSize)
		require.Equal(t, core.KindCorrupt, core.GetKind(err), name)
	}
}

func TestFragmentsOfDifferentLayoutsDoNotAddUp(t *testing.T) {
	narrow, wide := ChooseLayout(6), ChooseLayout(7)
	fragments := []Fragment{narrow.GetFragment(0), narrow.GetFragment(1), narrow.GetFragment(1), wide.GetFragment(2), wide.GetFragment(3), wide.GetFragment(4)}
	require.False(t, CanRestore(fragments))
	for _, added := range []Fragment{{}, narrow.GetFragment(4), wide.GetFragment(0)} {
		require.True(t, CanRestore(append(slices.Clip(fragments), added)))
	}
}

// A library upgrade that changed the matrix would make stored parity useless.
func TestEncodedBytesAreStable(t *testing.T) {
	hash := sha256.New()
	chunk, content := generateChunk(0, 1_000_003)
	for machineCount := 6; machineCount <= 11; machineCount++ {
		fragments, err := ChooseLayout(machineCount).Encode(chunk, content)
		require.NoError(t, err)
		for _, blocks := range fragments {
			hash.Write(slices.Concat(blocks.Table, blocks.Data))
		}
	}
	require.Equal(t, "b552dd2287210f762c0a23f73f17d2df5330b42a0e8ae7f12f27846544eb4c77", fmt.Sprintf("%x", hash.Sum(nil)))
}

func FuzzParseFragment(f *testing.F) {
	for _, packed := range []uint32{0, 1, 0x070208, 0x070209, 0x000200, 0xff02ff, 0x01070200} {
		f.Add(packed)
	}
	chunk, content := generateChunk(0, 1000)
	f.Fuzz(func(t *testing.T, packed uint32) {
		fragment, err := ParseFragment(packed)
		if err != nil {
			coretest.RequireKind(t, core.KindInvalid, err)
			return
		}
		require.Equal(t, packed, fragment.Pack())
		blocks := encodeChunk(t, fragment.Layout, chunk, content)[fragment.Index]
		require.NoError(t, fragment.Verify(chunk, blocks, 0, fragment.GetFragmentLength(len(content.Data))))
	})
}

func BenchmarkEncode(b *testing.B) {
	chunk, content := generateChunk(0, core.MaxChunkSize)
	b.SetBytes(core.MaxChunkSize)
	for b.Loop() {
		encodeChunk(b, ChooseLayout(10), chunk, content)
	}
}
