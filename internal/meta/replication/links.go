package replication

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Limits of the queue of one link. Past either, envelopes are dropped and the protocol recovers them.
const (
	linkQueueLength = 4096
	linkQueueSize   = 64 << 20
)

// linkSet has the outgoing streams of one term. Only the engine's goroutine uses it.
type linkSet struct {
	endpoint  *transport.Endpoint
	links     map[linkKey]*link
	startLink func(*link)
	wait      func() // Returns once every link has stopped.
}

type linkKey struct {
	node    string
	channel uint32
}

// link is a queue and a stream to one node, so a slow node delays no other.
type link struct {
	linkKey

	queue             chan queuedEnvelope
	queuedSize        atomic.Int64
	isWindowCollapsed func(context.Context) bool
}

type queuedEnvelope struct {
	envelope *pb.Envelope
	size     int64
}

// newLinkSet returns links that run until ctx ends.
func newLinkSet(ctx context.Context, endpoint *transport.Endpoint) *linkSet {
	var running sync.WaitGroup
	startLink := func(l *link) { running.Go(func() { l.runSender(ctx, endpoint) }) }
	return &linkSet{endpoint: endpoint, links: map[linkKey]*link{}, startLink: startLink, wait: running.Wait}
}

// Send implements protocol.Environment.
func (s *linkSet) Send(site core.SiteID, node string, envelope *pb.Envelope) {
	if node != "" {
		s.getLink(node, envelope.GetChannel()).enqueueEnvelope(envelope)
		return
	}
	for _, voter := range s.endpoint.Config().ListVoters(site) {
		s.getLink(voter.Name, envelope.GetChannel()).enqueueEnvelope(envelope)
	}
}

func (s *linkSet) getLink(node string, channel uint32) *link {
	key := linkKey{node, channel}
	if s.links[key] == nil {
		s.links[key] = &link{linkKey: key, queue: make(chan queuedEnvelope, linkQueueLength), isWindowCollapsed: transport.IsWindowCollapsed}
		s.startLink(s.links[key])
	}
	return s.links[key]
}

func (l *link) enqueueEnvelope(envelope *pb.Envelope) {
	if len(l.queue) == cap(l.queue) || l.queuedSize.Load() >= linkQueueSize {
		droppedEnvelopes.Inc()
		return
	}
	size := int64(proto.Size(envelope))
	l.queuedSize.Add(size)
	l.queue <- queuedEnvelope{envelope, size}
}

func (l *link) runSender(ctx context.Context, endpoint *transport.Endpoint) {
	core.RunPeriodically(ctx, retryInterval, func() {
		err := l.sendUntilError(ctx, endpoint)
		slog.Debug("the stream to a peer ended", "node", l.node, "error", err)
		for range len(l.queue) {
			l.queuedSize.Add(-(<-l.queue).size)
			droppedEnvelopes.Inc()
		}
	})
}

// sendUntilError starts the urgent channel on the shared connection, which is already open.
func (l *link) sendUntilError(ctx context.Context, endpoint *transport.Endpoint) error {
	node, err := endpoint.Config().FindNode(l.node)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var stream *linkStream
	replacements := make(chan *linkStream)
	if l.channel != 0 {
		stream, err = openSharedStream(ctx, endpoint.GetBulkConnection, node)
	} else {
		stream, err = openSharedStream(ctx, endpoint.GetConnection, node)
		if err == nil {
			go l.replaceCollapsedStreams(ctx, endpoint, node, stream, replacements)
		}
	}
	for err == nil {
		select {
		case queued := <-l.queue:
			err = stream.Send(queued.envelope)
			l.queuedSize.Add(-queued.size)
			sentBytes.Add(float64(queued.size))
		case replacement := <-replacements:
			go stream.closeWhenDelivered()
			stream = replacement
			replacedStreams.Inc()
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// warmConnections connects every voter to every remote voter, so that a new leader pays for no handshake.
func (r *Replicator) warmConnections() {
	endpoint := r.options.Endpoint
	if self, err := endpoint.GetNode(); err != nil || self.ReadReplica {
		return
	}
	for _, voter := range r.listRemoteVoters() {
		if connection, err := endpoint.GetConnection(voter); err == nil {
			connection.Connect()
		}
		if connection, err := endpoint.GetBulkConnection(voter); err == nil {
			connection.Connect()
		}
	}
}
