// Package stripereader reads a range of a chunk directly from the volumes of its own site that have the fragments.
// It works around slow, silent and empty holders with spares and parity. See journal/read-path.md.
//
// It never searches, fetches or retries. After any error the caller uses Volume.ReadChunk, which does.
package stripereader

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/fragmentstream"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// checkInterval is the period at which a range that is waiting looks for late answers.
	checkInterval = 20 * time.Millisecond
	// durationSmoothing is the number of answers over which the typical duration is averaged.
	durationSmoothing = 16
)

// StartFunction is fragmentstream.ReadStreams.StartRead.
type StartFunction func(config.Node, fragmentstream.Read)

// Reader learns how long fragments take. The zero value is ready for concurrent use.
type Reader struct {
	tolerance       peers.Tolerance
	typicalDuration atomic.Int64 // Of the recent fragments that were not late.
}

// Range is a non-empty run of whole blocks of a chunk.
type Range struct {
	Chunk          *pb.Chunk
	Offset, Length int
	Allowed        core.LocationSet
	Class          pb.TrafficClass
}

// ReadRange returns byteRange, verified against the chunk's checksum. The caller may release its Buffer.
func (r *Reader) ReadRange(ctx context.Context, byteRange Range, sources Sources, requestFragment StartFunction) (core.Blocks, error) {
	g := newGather(r, byteRange, sources, requestFragment)
	defer g.releaseBuffers()
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for {
		if err := g.collectAnswers(); err != nil {
			return core.Blocks{}, err
		}
		if g.isRestorable((*fragmentRead).hasSucceeded) {
			return g.assembleRange()
		}
		g.startReads()
		if !g.isRestorable((*fragmentRead).maySucceed) {
			return core.Blocks{}, core.Errorf(core.KindChunkMissing, "too few volumes have answered with a fragment of chunk %x", byteRange.Chunk.GetId())
		}
		select {
		case <-g.answered:
		case <-ticker.C:
			g.markLateReads()
		case <-ctx.Done():
			return core.Blocks{}, ctx.Err()
		}
	}
}

// recordDuration may lose a concurrent sample.
func (r *Reader) recordDuration(duration time.Duration) {
	typical := r.typicalDuration.Load()
	r.typicalDuration.Store(typical + (int64(duration)-typical)/durationSmoothing)
}
