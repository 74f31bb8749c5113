package metaclient

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/tracing"
	"github.com/tallowmere/shotfs/proto/pb"
)

// pendingRead is one call of Query. The dispatcher owns it until done is closed.
type pendingRead struct {
	ctx     context.Context
	queries []*pb.Query
	answers []*pb.Answer
	index   uint64
	err     error
	done    chan struct{}
}

// queryOnce is one attempt of Query.
//
// One batch is in flight at a time. A call joins only a batch that has not been
// sent: an earlier barrier could precede a change that the caller knows of.
func (c *Client) queryOnce(ctx context.Context, queries []*pb.Query) ([]*pb.Answer, uint64, error) {
	if len(queries) > core.MaxQueryCount {
		return nil, 0, core.Errorf(core.KindInvalid, "%d queries exceed the limit of %d", len(queries), core.MaxQueryCount)
	}
	read := &pendingRead{ctx: ctx, queries: addressQueries(ctx, queries), done: make(chan struct{})}
	c.mutex.Lock()
	c.pendingReads = append(c.pendingReads, read)
	wasIdle := !c.isDispatching
	c.isDispatching = true
	c.mutex.Unlock()
	var timeout <-chan time.Time
	if wasIdle {
		c.dispatchFirstBatch()
	} else {
		timeout = time.After(c.GetTimeout()) // The timeout of its batch starts only after the one in flight.
	}
	select {
	case <-timeout:
		return nil, 0, core.Errorf(core.KindTimeout, "no meta node of site %s answered within %v", c.getSiteName(), c.GetTimeout())
	case <-read.done:
		return read.answers, read.index, read.err
	case <-ctx.Done():
		return nil, 0, ctx.Err()
	}
}

// GetMutationCount returns how many calls of Lease.Mutate have ended. An answer may lack those that ended after its Query began.
func (c *Client) GetMutationCount() uint64 { return c.mutationCount.Load() }

// GetDirectoryChangeIndex returns the Raft index of the barrier that last called Options.OnDirectoriesChanged.
func (c *Client) GetDirectoryChangeIndex() uint64 { return c.directoryChangeIndex.Load() }

// dispatchFirstBatch sends a batch from the caller's goroutine, which saves an
// uncontended lookup four handoffs. Failover and further batches get a goroutine.
func (c *Client) dispatchFirstBatch() {
	reads, request := c.takeBatch(nil)
	if len(reads) == 0 {
		return
	}
	if response := c.exchangeOnIdleStream(request); response != nil {
		reads, request = c.takeBatch(c.applyResponse(reads, response))
	}
	if len(reads) > 0 {
		go c.dispatchBatches(reads, request)
	}
}

// dispatchBatches sends the given batch, and then others until no read is pending.
func (c *Client) dispatchBatches(reads []*pendingRead, request *pb.ReadRequest) {
	for len(reads) > 0 {
		reads, request = c.takeBatch(c.sendWithFailover(reads, request))
	}
}

func (c *Client) sendWithFailover(reads []*pendingRead, request *pb.ReadRequest) (unanswered []*pendingRead) {
	if response := c.exchangeOnIdleStream(request); response != nil {
		return c.applyResponse(reads, response)
	}
	response, err := CallReplica(c.lifetime, c, func(ctx context.Context, connection *grpc.ClientConn) (*pb.ReadResponse, error) {
		return c.exchangeBatch(ctx, connection, request)
	})
	if err != nil {
		failReads(reads, err)
		return nil
	}
	return c.applyResponse(reads, response)
}

// takeBatch returns unanswered and as many pending reads as fit in one request.
// If there are none, the caller stops being the dispatcher.
func (c *Client) takeBatch(unanswered []*pendingRead) ([]*pendingRead, *pb.ReadRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reads := unanswered
	var queries []*pb.Query
	for _, read := range reads {
		queries = append(queries, read.queries[len(read.answers):]...)
	}
	for len(c.pendingReads) > 0 && len(queries)+len(c.pendingReads[0].queries) <= core.MaxQueryCount {
		read := c.pendingReads[0]
		c.pendingReads[0], c.pendingReads = nil, c.pendingReads[1:]
		if read.ctx.Err() == nil {
			reads, queries = append(reads, read), append(queries, read.queries...)
		}
	}
	c.isDispatching = len(reads) > 0
	return reads, &pb.ReadRequest{SinceIndex: c.barrierIndex, SiteStateRevision: c.siteState.Load().GetRevision(), Queries: queries}
}

// failReads fails a batch that no node answered in time.
func failReads(reads []*pendingRead, err error) {
	for _, read := range reads {
		read.answers, read.err = nil, err
		close(read.done)
	}
}

// applyResponse runs the callbacks before it delivers any answer.
func (c *Client) applyResponse(reads []*pendingRead, response *pb.ReadResponse) (unanswered []*pendingRead) {
	c.barrierIndex = response.GetIndex()
	if state := response.GetSiteState(); state != nil {
		c.siteState.Store(state)
		if c.options.OnSiteState != nil {
			c.options.OnSiteState(state)
		}
	}
	directories, all := response.GetChangedDirectories(), response.GetAllDirectoriesChanged()
	if c.options.OnDirectoriesChanged != nil && (all || len(directories) > 0) {
		c.directoryChangeIndex.Store(response.GetIndex())
		c.options.OnDirectoriesChanged(directories, all)
	}
	return deliverAnswers(reads, response)
}

// deliverAnswers completes the reads that response answers, and returns the others.
func deliverAnswers(reads []*pendingRead, response *pb.ReadResponse) []*pendingRead {
	answers := response.GetAnswers()
	for position, read := range reads {
		if len(read.answers) == 0 {
			read.index = response.GetIndex()
		}
		count := min(len(read.queries)-len(read.answers), len(answers))
		read.answers, answers = append(read.answers, answers[:count]...), answers[count:]
		if len(read.answers) < len(read.queries) {
			return reads[position:]
		}
		close(read.done)
	}
	return nil
}

// readStream is an open Meta.Read stream with no request outstanding.
type readStream struct {
	connection *grpc.ClientConn
	stream     pb.Meta_ReadClient
	ctx        context.Context
	cancel     context.CancelFunc
	// responseDelay is how long the node took to send anything in the previous exchange.
	responseDelay time.Duration
}

// exchangeBatch sends one request on connection, reusing the stream of the
// previous batch if it went there too. It closes the stream if ctx ends first.
func (c *Client) exchangeBatch(ctx context.Context, connection *grpc.ClientConn, request *pb.ReadRequest) (*pb.ReadResponse, error) {
	stream := c.swapIdleStream(nil)
	if stream == nil || stream.connection != connection {
		stream.close()
		stream = &readStream{connection: connection}
		stream.ctx, stream.cancel = context.WithCancel(c.lifetime)
	}
	stopCancellation := context.AfterFunc(ctx, stream.close)
	response, err := stream.exchangeMessages(request, func() {})
	if stopCancellation() && err == nil {
		c.recordAnswerDelay(stream.responseDelay)
		stream = c.swapIdleStream(stream)
	}
	stream.close()
	return response, err
}

// exchangeOnIdleStream returns nil unless the stream of the previous batch answers in time. A node that
// is busy, or waits for an election, gets longer than hedgeDelay: trying others would only add load.
func (c *Client) exchangeOnIdleStream(request *pb.ReadRequest) *pb.ReadResponse {
	stream := c.swapIdleStream(nil)
	if c.hasReplicaChanged.CompareAndSwap(true, false) || stream == nil {
		stream.close()
		return nil
	}
	timer := time.AfterFunc(max(min(hedgeDelay+2*stream.responseDelay, electionDuration), c.timeouts.ScaleDuration(hedgeDelay)), stream.close)
	silentName := c.replica.getName()
	response, err := stream.exchangeMessages(request, func() {
		silentName = ""
		timer.Reset(c.timeouts.ScaleDuration(electionDuration))
	})
	if !timer.Stop() || err != nil {
		stream.close()
		c.avoidReplica(silentName)
		return nil
	}
	c.recordAnswerDelay(stream.responseDelay)
	c.wasLastReadSlow.Store(stream.responseDelay > slowReadDelay)
	c.swapIdleStream(stream).close()
	return response
}

func (c *Client) swapIdleStream(stream *readStream) (previous *readStream) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous, c.idleStream = c.idleStream, stream
	return previous
}

func (s *readStream) close() {
	if s != nil {
		s.cancel()
	}
}

// exchangeMessages calls onWaiting if the node reports that its barrier is slow.
func (s *readStream) exchangeMessages(request *pb.ReadRequest, onWaiting func()) (response *pb.ReadResponse, err error) {
	if s.stream == nil {
		s.stream, err = pb.NewMetaClient(s.connection).Read(s.ctx)
		if err != nil {
			return nil, err
		}
	}
	barrierCount.Inc()
	startTime := time.Now()
	// Send returns io.EOF on a broken stream, whose cause Recv then returns.
	err = s.stream.Send(request)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	response, err = s.stream.Recv()
	s.responseDelay = time.Since(startTime)
	if response.GetWaiting() {
		onWaiting()
		response, err = s.stream.Recv()
	}
	if err != nil {
		return nil, convertStreamError(err)
	}
	tracing.RecordLookups(response.GetAnswers(), startTime)
	return response, core.DecodeError(response.GetError())
}

// convertStreamError makes the orderly end of a stream, as at a shutdown, a failure of that node.
func convertStreamError(err error) error {
	if errors.Is(err, io.EOF) {
		return core.Errorf(core.KindUnavailable, "the meta node closed the stream")
	}
	return err
}
