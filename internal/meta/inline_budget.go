package meta

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	inlineBytesPerSecond = 1_000_000
	// inlineReserve is the part of the site's bucket that is withheld from a commit
	// once for a busy client, and once more for a busy directory.
	inlineReserve = 1 << 20
	// A client or directory is busy once it has offered inline bytes faster than this.
	busyThresholdBytesPerSecond = core.MaxInlineSize
	busyThresholdBurst          = 4 * core.MaxInlineSize
	trackedFlowCount            = 16384
)

// inlineBudget limits the file bytes that a site puts into its stream, and keeps a
// share for low-rate clients and directories, so that a burst of tiny frames cannot
// send a manifest down the slower chunk path.
type inlineBudget struct {
	mutex sync.Mutex
	site  *rate.Limiter
	// flows has a key with only the lease for each client, and with only the inode for each directory.
	flows *simplelru.LRU[flow, *rate.Limiter]
}

func newInlineBudget() *inlineBudget {
	flows, _ := simplelru.NewLRU[flow, *rate.Limiter](trackedFlowCount, nil) // Fails only for a size below 1.
	return &inlineBudget{site: rate.NewLimiter(inlineBytesPerSecond, 3*inlineReserve), flows: flows}
}

// consumeBytes takes byteCount from the budget, or fails with KindInlineRefused.
func (b *inlineBudget) consumeBytes(now time.Time, key flow, byteCount int) error {
	if byteCount == 0 {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	requiredTokens := byteCount
	for _, part := range []flow{{lease: key.lease}, {inode: key.inode}} {
		limiter, isTracked := b.flows.Get(part)
		if !isTracked {
			limiter = rate.NewLimiter(busyThresholdBytesPerSecond, busyThresholdBurst)
			b.flows.Add(part, limiter)
		}
		if !limiter.AllowN(now, byteCount) {
			requiredTokens += inlineReserve
		}
	}
	if b.site.TokensAt(now) < float64(requiredTokens) || !b.site.AllowN(now, byteCount) {
		inlineRefusalCount.Inc()
		return core.Errorf(core.KindInlineRefused, "the site's inline budget has no room for %d bytes", byteCount)
	}
	return nil
}

func countInlineBytes(commit *pb.CommitFile) (byteCount int) {
	for _, chunk := range commit.GetVersion().GetChunks() {
		if chunk.GetNew() {
			byteCount += len(chunk.GetInlineData())
		}
	}
	return byteCount
}
