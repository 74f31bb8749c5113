package emulator

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

// A segment occupies a link of 1 Gbit/s for 0.5 ms. A link of fastLinkBandwidth or more takes large ones, for fewer system calls.
const (
	smallSegmentSize  = 64 << 10
	largeSegmentSize  = 256 << 10
	fastLinkBandwidth = 500e6
)

// bufferPools has a pool of *[]byte for each segment size.
var bufferPools = map[int]*sync.Pool{smallSegmentSize: {}, largeSegmentSize: {}}

func (f *flow) acquireBuffer() []byte {
	size := smallSegmentSize
	if f.link.getParameters().Bandwidth >= fastLinkBandwidth {
		size = largeSegmentSize
	}
	if buffer, ok := bufferPools[size].Get().(*[]byte); ok {
		return *buffer
	}
	return make([]byte, size)
}

// segment is the result of one read. An empty one is the end of the stream,
// which is delayed and partitioned like data.
type segment struct {
	data         []byte
	deliveryTime time.Time
}

// flow is one direction of one connection.
type flow struct {
	from, to   host
	link       *link
	partitions *partitionTable

	mutex         sync.Mutex
	segments      []segment
	bufferedBytes atomic.Int64
	enqueued      core.Signal
	delivered     core.Signal
}

// relayStream copies from source to destination until the stream or ctx ends.
func (f *flow) relayStream(ctx context.Context, source, destination *net.TCPConn) {
	var receiver sync.WaitGroup
	receiver.Go(func() { f.receiveSegments(ctx, source) })
	f.deliverSegments(ctx, destination)
	receiver.Wait()
}

func (f *flow) receiveSegments(ctx context.Context, source net.Conn) {
	buffer := f.acquireBuffer()
	for {
		size, _ := source.Read(buffer) // After any error, size is zero.
		data := buffer[:size]
		if size < len(buffer)/4 {
			data = bytes.Clone(data)
		} else {
			buffer = f.acquireBuffer()
		}
		if f.waitUntilConnected(ctx) != nil {
			return
		}
		schedule := f.link.reserveCapacity(time.Now(), size)
		f.enqueueSegment(segment{data, schedule.deliveryTime})
		hasWindow := func() bool { return f.bufferedBytes.Load() < int64(schedule.windowSize) }
		if size == 0 || sleepUntil(ctx, schedule.admitTime) != nil || f.delivered.WaitUntil(ctx, hasWindow) != nil {
			return
		}
	}
}

// deliverSegments holds segments during a partition and delivers them after it,
// which is how packet loss and retransmission look to the users of a TCP stream.
func (f *flow) deliverSegments(ctx context.Context, destination *net.TCPConn) {
	var batch []segment
	takeBatch := func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		batch, f.segments = f.segments, nil
		return len(batch) > 0
	}
	for f.enqueued.WaitUntil(ctx, takeBatch) == nil {
		for _, next := range batch {
			if remaining := time.Until(next.deliveryTime); remaining > 0 && f.link.from == f.link.to {
				// Go's timers round up to a millisecond, which would add half to a LAN's delay.
				_ = syscall.Nanosleep(new(syscall.NsecToTimespec(min(remaining, queueDuration).Nanoseconds())), nil)
			}
			if sleepUntil(ctx, next.deliveryTime) != nil || f.waitUntilConnected(ctx) != nil {
				return
			}
			if len(next.data) == 0 {
				_ = destination.CloseWrite()
				return
			}
			f.link.deliveredBytes.Add(int64(len(next.data)))
			// The sender learns of a closed destination from the opposite flow, after the link's delay.
			_, _ = destination.Write(next.data)
			f.releaseSegment(next)
		}
	}
}

func (f *flow) enqueueSegment(next segment) {
	f.bufferedBytes.Add(int64(len(next.data)))
	f.mutex.Lock()
	f.segments = append(f.segments, next)
	f.mutex.Unlock()
	f.enqueued.Broadcast()
}

func (f *flow) releaseSegment(delivered segment) {
	f.bufferedBytes.Add(-int64(len(delivered.data)))
	f.delivered.Broadcast()
	if pool := bufferPools[cap(delivered.data)]; pool != nil {
		pool.Put(new(delivered.data[:cap(delivered.data)]))
	}
}

func (f *flow) waitUntilConnected(ctx context.Context) error {
	return f.partitions.waitUntilConnected(ctx, f.from, f.to)
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	if remaining := time.Until(deadline); remaining > 0 {
		return core.Sleep(ctx, remaining)
	}
	return nil
}
