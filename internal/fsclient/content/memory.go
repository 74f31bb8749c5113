package content

import "sync/atomic"

// maxFrameSize is how far into a file its segments may use a pool's burst memory. A close soon frees those
// of a frame, so a spill would only cost time when the machine is busiest. A larger file spills in any case.
const maxFrameSize = 128 << 20

// memoryBudget counts the bytes of the segments in memory. It is safe for concurrent use.
type memoryBudget struct {
	size, burstSize int64
	usedBytes       atomic.Int64
}

// tryAcquire charges byteCount bytes for a segment at fileOffset, unless they exceed the budget.
func (m *memoryBudget) tryAcquire(byteCount, fileOffset int64) bool {
	limit := m.size
	if fileOffset < maxFrameSize {
		limit = max(limit, m.burstSize)
	}
	for {
		used := m.usedBytes.Load()
		if used+byteCount > limit {
			return false
		}
		if m.usedBytes.CompareAndSwap(used, used+byteCount) {
			return true
		}
	}
}

func (m *memoryBudget) release(byteCount int64) { m.usedBytes.Add(-byteCount) }

// AllowBursts lets the segments of frames raise the pool's memory to burstSize bytes. It precedes the first use.
func (p *Pool) AllowBursts(burstSize int64) { p.memory.burstSize = burstSize }
