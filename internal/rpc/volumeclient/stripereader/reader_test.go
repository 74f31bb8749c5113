package stripereader

import (
	"bytes"
	"context"
	"math/rand/v2"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/rpc/fragmentstream"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	normalDelay = time.Millisecond
	slowDelay   = 400 * time.Millisecond
	pausedDelay = time.Hour
)

type fakeVolume struct {
	peer       *peers.Peer
	index      int // Of its fragment, or -1.
	delay      time.Duration
	err        error
	flipsBytes bool
}

// fakeSite has one stripe, and one spare that is the alternate of every fragment. It must run in a synctest bubble.
type fakeSite struct {
	reader    Reader
	data      []byte
	chunk     *pb.Chunk
	fragments []core.Blocks
	sources   Sources
	volumes   []*fakeVolume // The holders by index, and then the spare.
	sentBytes int
}

func newFakeSite(t *testing.T, layout stripe.Layout, data []byte) *fakeSite {
	s := &fakeSite{data: data, chunk: core.NewChunk(0, data)}
	var err error
	s.fragments, err = layout.Encode(s.chunk, core.Blocks{Table: core.ComputeChecksumTable(data), Data: data})
	require.NoError(t, err)
	var all []*peers.Peer
	for index := range layout.GetWidth() + 1 {
		volume := &fakeVolume{index: index, delay: normalDelay}
		volume.peer = &peers.Peer{Node: config.Node{Name: strconv.Itoa(index)}, Monitor: peers.NewMonitor("volume", 0, func(ctx context.Context) error {
			return core.Sleep(ctx, volume.delay)
		})}
		s.volumes, all = append(s.volumes, volume), append(all, volume.peer)
	}
	s.sources = Sources{Layout: layout, Holders: all[:layout.GetWidth()], ListAlternates: func(int) []*peers.Peer { return all[layout.GetWidth():] }}
	t.Cleanup(func() { time.Sleep(2 * pausedDelay) })
	return s
}

// startRead fills the destination with garbage when the volume starts to answer, like a transfer that stalls.
func (s *fakeSite) startRead(node config.Node, read fragmentstream.Read) {
	position, _ := strconv.Atoi(node.Name)
	volume := *s.volumes[position]
	if fragment, _ := stripe.ParseFragment(read.Request.GetFragment()); int(fragment.Index) != volume.index {
		volume.err = core.Errorf(core.KindChunkMissing, "the fragment is elsewhere")
	} else {
		s.sentBytes += len(read.Destination)
	}
	read.Buffer.Retain()
	clear(read.Destination)
	time.AfterFunc(volume.delay, func() {
		if volume.err == nil {
			copy(read.Destination, s.fragments[volume.index].Data[read.Request.GetOffset():][:read.Request.GetLength()])
		}
		if volume.flipsBytes || volume.delay == pausedDelay {
			read.Destination[0] ^= 1
		}
		read.Buffer.Release()
		read.Report(stripe.GetChunkTable(s.chunk, s.fragments[0].Table), volume.err)
	})
}

func (s *fakeSite) readRange(t *testing.T, offset, length int) (core.Blocks, error) {
	s.sentBytes = 0
	return s.reader.ReadRange(t.Context(), Range{Chunk: s.chunk, Offset: offset, Length: length}, s.sources, s.startRead)
}

// timeRead requires the right bytes.
func (s *fakeSite) timeRead(t *testing.T, offset, length int) time.Duration {
	startTime := time.Now()
	blocks, err := s.readRange(t, offset, length)
	require.NoError(t, err)
	require.True(t, bytes.Equal(s.data[offset:][:length], blocks.Data))
	return time.Since(startTime)
}

func runWithFullChunk(t *testing.T, test func(*testing.T, *fakeSite)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, newFakeSite(t, stripe.ChooseLayout(11), coretest.GenerateData(core.MaxChunkSize)))
	})
}

func TestEveryRangeSurvivesAnyTwoFaults(t *testing.T) {
	data := coretest.GenerateData(1 << 20)
	for seed := range uint64(300) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			layout := stripe.ChooseLayout(6 + random.IntN(6))
			s := newFakeSite(t, layout, data[:stripe.MinChunkLength+random.IntN(len(data)-stripe.MinChunkLength)])
			indexes := random.Perm(layout.GetWidth())
			s.volumes[layout.GetWidth()].index, s.volumes[indexes[2]].index = indexes[2], -1
			for _, index := range indexes[:2] {
				switch volume := s.volumes[index]; random.IntN(4) {
				case 0:
					volume.index = -1
				case 1:
					volume.err = core.Errorf(core.KindCorrupt, "the fragment is corrupt")
				case 2:
					volume.delay = slowDelay
				case 3:
					volume.delay = pausedDelay
				}
			}
			dataByOffset := map[int][]byte{}
			for range 6 {
				offset := random.IntN(len(s.data))
				start, end := stripe.AlignRange(offset, offset+1+random.IntN(len(s.data)), len(s.data))
				blocks, err := s.readRange(t, start, end-start)
				require.NoError(t, err, "seed %d", seed)
				require.Len(t, blocks.Data, end-start)
				dataByOffset[start] = blocks.Data
			}
			time.Sleep(2 * pausedDelay)
			for offset, received := range dataByOffset {
				require.True(t, bytes.HasPrefix(s.data[offset:], received), "seed %d: a late answer has changed a result", seed)
			}
		})
	}
}

func TestHealthyStripeSendsOnlyTheRequestedBytes(t *testing.T) {
	runWithFullChunk(t, func(t *testing.T, s *fakeSite) {
		for _, length := range []int{core.BlockSize, 9 * core.BlockSize, core.MaxChunkSize} {
			require.Equal(t, normalDelay, s.timeRead(t, 0, length))
			require.Equal(t, length, s.sentBytes)
		}
	})
}

func TestSlowHoldersAreHedgedAndThenAvoided(t *testing.T) {
	runWithFullChunk(t, func(t *testing.T, s *fakeSite) {
		s.volumes[1].delay, s.volumes[6].delay = slowDelay, slowDelay
		for range 2 {
			require.Less(t, s.timeRead(t, 0, core.MaxChunkSize), slowDelay/4)
		}
		require.Equal(t, normalDelay, s.timeRead(t, 0, core.MaxChunkSize))
		require.Equal(t, core.MaxChunkSize, s.sentBytes)

		s.volumes[0].index = -1
		require.GreaterOrEqual(t, s.timeRead(t, 0, core.MaxChunkSize), slowDelay, "a lagging holder is still a source")
	})
}

func TestDelayOfAllHoldersAddsNoLoad(t *testing.T) {
	runWithFullChunk(t, func(t *testing.T, s *fakeSite) {
		for _, volume := range s.volumes {
			volume.delay = slowDelay
		}
		require.Equal(t, slowDelay, s.timeRead(t, 0, core.MaxChunkSize))
		require.Equal(t, core.MaxChunkSize, s.sentBytes)
	})
}

func TestLastAnswerAfterACommonDelayAddsNoLoad(t *testing.T) {
	runWithFullChunk(t, func(t *testing.T, s *fakeSite) {
		for _, volume := range s.volumes {
			volume.delay = slowDelay - time.Millisecond
		}
		s.volumes[3].delay = slowDelay + time.Millisecond // A check at slowDelay finds only this read pending.
		require.Equal(t, s.volumes[3].delay, s.timeRead(t, 0, core.MaxChunkSize))
		require.Equal(t, core.MaxChunkSize, s.sentBytes)
	})
}

func TestTileOnASpareIsNotReconstructed(t *testing.T) {
	runWithFullChunk(t, func(t *testing.T, s *fakeSite) {
		s.volumes[0].index, s.volumes[10].index = -1, 0
		s.timeRead(t, 0, core.BlockSize)
		require.Equal(t, core.BlockSize, s.sentBytes)
	})
}

func TestThreePausedHoldersFailTheReadOnceTheyAreSuspected(t *testing.T) {
	runWithFullChunk(t, func(t *testing.T, s *fakeSite) {
		for _, volume := range s.volumes[:3] {
			volume.delay = pausedDelay
		}
		startTime := time.Now()
		_, err := s.readRange(t, 0, core.MaxChunkSize)
		coretest.RequireKind(t, core.KindChunkMissing, err)
		require.Less(t, time.Since(startTime), time.Second)
	})
}

func TestWrongBytesAreNeverReturned(t *testing.T) {
	runWithFullChunk(t, func(t *testing.T, s *fakeSite) {
		s.volumes[8].flipsBytes = true
		s.timeRead(t, 0, core.MaxChunkSize)
		s.volumes[0].index = -1
		_, err := s.readRange(t, 0, core.MaxChunkSize)
		coretest.RequireKind(t, core.KindCorrupt, err)
	})
}
