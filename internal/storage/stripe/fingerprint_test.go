package stripe

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
)

func TestFingerprintsAcceptEachFragmentAndRefuseChangedOnes(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for machineCount := 6; machineCount <= 12; machineCount++ {
		for _, length := range []int{MinChunkLength, MinChunkLength + 1 + random.IntN(1<<20), core.MaxChunkSize} {
			layout, data := ChooseLayout(machineCount), make([]byte, length)
			_, _ = source.Read(data)
			fingerprints := layout.ComputeFingerprints(data)
			fragments, err := layout.Encode(core.NewChunk(0, data), core.Blocks{Table: core.ComputeChecksumTable(data), Data: data})
			require.NoError(t, err)
			for index, blocks := range fragments {
				fragment := layout.GetFragment(index)
				require.NoError(t, fragment.VerifyFingerprint(fingerprints, blocks.Data))
				coretest.RequireKind(t, core.KindCorrupt, fragment.VerifyFingerprint(fingerprints[1:], blocks.Data))
				for _, corrupt := range []func([]byte){
					func(changed []byte) { changed[random.IntN(len(changed))] ^= 1 << random.IntN(8) },
					func(changed []byte) { changed[0], changed[4096] = changed[0]^1, changed[4096]^1 },
					func(changed []byte) { clear(changed[4096:8192]) },
					func(changed []byte) { copy(changed, fragments[(index+1)%len(fragments)].Data) },
				} {
					changed := slices.Clone(blocks.Data)
					corrupt(changed)
					coretest.RequireKind(t, core.KindCorrupt, fragment.VerifyFingerprint(fingerprints, changed))
				}
			}
		}
	}
}

func BenchmarkComputeFingerprints(b *testing.B) {
	layout, data := ChooseLayout(12), make([]byte, core.MaxChunkSize)
	b.SetBytes(core.MaxChunkSize)
	for b.Loop() {
		layout.ComputeFingerprints(data)
	}
}
