package fragmentstream

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// A pool between sites grows while each of its streams has connectionWindow bytes without
	// a response, which is about what Linux's default send buffer carries per round trip.
	connectionWindow  = 2 << 20
	maxWANStreamCount = 32

	// A stream with requests fails after this long without any response. Inside
	// a site, a response waits for a disk, which its volume gives 15 s.
	siteResponseTimeout = 20 * time.Second
	wanResponseTimeout  = core.RemoteTimeout
	// clientIdleTimeout ends the streams of a machine that has stopped saving. Volumes keep theirs.
	clientIdleTimeout = 5 * time.Minute
)

// Pool has the streams to one volume. It connects on first use, and is safe for concurrent use.
type Pool struct {
	endpoint *transport.Endpoint
	node     config.Node
	isWAN    bool

	mutex    sync.Mutex // Also guards the fields of streams.
	streams  []*stream
	isClosed bool
}

// NewPool returns the Pool of node. It does no I/O.
func NewPool(endpoint *transport.Endpoint, node config.Node) *Pool {
	identity := endpoint.Identity()
	return &Pool{endpoint: endpoint, node: node, isWAN: identity.Role == config.RoleVolume && identity.Site != node.Site}
}

// Send queues a request, and returns without waiting. It takes ownership of header, and
// retains data.Buffer for as long as it reads data.Data. If ctx ends first, nothing is sent.
func (p *Pool) Send(ctx context.Context, header *pb.FragmentHeader, data core.Blocks, report ReportFunction) {
	r := &request{ctx: ctx, header: header, data: data, report: report, remainingSteps: getSteps(header), byteCount: len(data.Data)}
	p.mutex.Lock()
	isAccepted := !p.isClosed && data.Buffer.Retain()
	if isAccepted {
		p.selectStreamLocked().enqueueLocked(r)
	}
	p.mutex.Unlock()
	if !isAccepted {
		getSteps(header).reportFailure(report, core.Errorf(core.KindCanceled, "the fragment for volume %s is no longer needed", p.node.Name))
	}
}

// selectStreamLocked returns the least loaded stream. It prefers any connected one to one that is connecting.
func (p *Pool) selectStreamLocked() *stream {
	p.connectLocked()
	connected := p.streams
	if last := len(connected) - 1; last > 0 && connected[last].connection == nil {
		connected = connected[:last]
	}
	selected := slices.MinFunc(connected, func(a, b *stream) int { return cmp.Compare(a.pendingBytes, b.pendingBytes) })
	isConnecting := p.streams[len(p.streams)-1].connection == nil
	if p.isWAN && !isConnecting && selected.pendingBytes >= connectionWindow && len(p.streams) < maxWANStreamCount {
		p.streams = append(p.streams, p.startStream())
	}
	return selected
}

// Connect starts the pool's first stream, and reports whether it had none.
func (p *Pool) Connect() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.isClosed && p.connectLocked()
}

func (p *Pool) connectLocked() bool {
	if len(p.streams) > 0 {
		return false
	}
	p.streams = append(p.streams, p.startStream())
	return true
}

// getReadDeadline returns when a stream ends unless a response arrives.
func (p *Pool) getReadDeadline(hasRequests bool) time.Time {
	switch {
	case hasRequests && p.isWAN:
		return time.Now().Add(wanResponseTimeout)
	case hasRequests:
		return time.Now().Add(siteResponseTimeout)
	case p.endpoint.Identity().Role != config.RoleVolume:
		return time.Now().Add(clientIdleTimeout)
	}
	return time.Time{}
}

// Close fails the pool's requests, and all later ones.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	for _, s := range p.streams {
		s.cancel(context.Canceled)
	}
}
