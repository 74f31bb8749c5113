package meta

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// chunkInquiryCapacity holds the chunks of the largest version, in about 200 MB.
	chunkInquiryCapacity = 2 * core.MaxChunkCount
	// locateBatchSize bounds the reads for which one request occupies a peer's engine.
	locateBatchSize = 512
	// maxLocateCount bounds the requests in progress.
	maxLocateCount = 64
	// inquiryLifetime is the age from which a failed inquiry says nothing of the next.
	inquiryLifetime = time.Second
)

// versionGate keeps a version with one of namespace.View.ListExcludedChunks from clients until a peer has located
// that chunk. A refusal starts the inquiry, and the client repeats its query, so no other query waits. It is safe for concurrent use.
type versionGate struct {
	// locateChunks is replication.Replicator.LocateChunks.
	locateChunks func(context.Context, []*pb.Chunk) ([]*pb.Chunk, error)

	hasInquiries atomic.Bool
	mutex        sync.Mutex
	inquiries    *simplelru.LRU[core.ChunkID, *chunkInquiry] // Nil outside an exclusion.
	queue        []*pb.Chunk
	workerCount  int
}

type chunkInquiry struct {
	located   *pb.Chunk // Or nil.
	isPending bool
	endTime   time.Time // Of the latest request.
	// outageStartTime is from when clients count their timeouts, so that only the first calls wait.
	outageStartTime time.Time
}

// checkAnswer fails if the answer to query has a version that site must not show yet. Otherwise it corrects the locations of its chunks.
func (g *versionGate) checkAnswer(view *namespace.View, site core.SiteID, query *pb.Query, answer *pb.Answer) error {
	if query.GetAttributesOnly() && query.GetOmitChunks() {
		return nil
	}
	if isExcluded, err := view.IsExcluded(site); err != nil || !isExcluded {
		g.forgetInquiries()
		return err
	}
	var excluded, shown []*pb.Chunk
	addVersion := func(inode uint64, version *pb.Version) error {
		chunks, err := view.ListExcludedChunks(site, core.InodeID(inode), version.GetNumber())
		if len(chunks) > 0 {
			excluded, shown = append(excluded, chunks...), append(shown, version.GetChunks()...)
		}
		return err
	}
	for _, version := range answer.GetVersions() {
		if err := addVersion(query.GetListVersions(), version); err != nil {
			return err
		}
	}
	// Reflection finds the inodes of every type of answer, a future one too.
	if err := protorange.Range(answer.ProtoReflect(), func(values protopath.Values) error {
		if message, isMessage := values.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			if inode, _ := message.Interface().(*pb.Inode); inode.GetVersion() != nil {
				return addVersion(inode.GetId(), inode.GetVersion())
			}
		}
		return nil
	}); err != nil || len(excluded) == 0 {
		return err
	}
	locatedByID, err := g.findLocations(excluded)
	for _, chunk := range shown {
		namespace.RelocateChunk(chunk, locatedByID[string(chunk.GetId())])
	}
	return err
}

func (g *versionGate) forgetInquiries() {
	if g.hasInquiries.Load() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.inquiries, g.queue = nil, nil
		g.hasInquiries.Store(false)
	}
}

// findLocations fails unless each of chunks is located, and then asks for the others.
func (g *versionGate) findLocations(chunks []*pb.Chunk) (locatedByID map[string]*pb.Chunk, _ error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.inquiries == nil {
		g.inquiries, _ = simplelru.NewLRU[core.ChunkID, *chunkInquiry](chunkInquiryCapacity, nil) // The size is positive.
		g.hasInquiries.Store(true)
	}
	locatedByID = map[string]*pb.Chunk{}
	var outageDuration time.Duration
	for _, chunk := range chunks {
		inquiry, exists := g.inquiries.Get(core.ChunkID(chunk.GetId()))
		if exists && namespace.IsLocated(chunk, inquiry.located) {
			locatedByID[string(chunk.GetId())] = inquiry.located
			continue
		}
		if !exists || inquiry.located != nil || !inquiry.isPending && time.Since(inquiry.endTime) > inquiryLifetime {
			inquiry = &chunkInquiry{outageStartTime: time.Now()}
			g.inquiries.Add(core.ChunkID(chunk.GetId()), inquiry)
		}
		if !inquiry.isPending {
			inquiry.isPending, g.queue = true, append(g.queue, chunk)
		}
		outageDuration = max(outageDuration, time.Since(inquiry.outageStartTime), 1)
	}
	if outageDuration == 0 {
		return locatedByID, nil
	}
	for count := len(g.queue); count > 0 && g.workerCount < maxLocateCount; count -= locateBatchSize {
		g.workerCount++
		go g.drainQueue()
	}
	return nil, core.NewOutageError(outageDuration, "the file was written while this site was cut off, and no other site has confirmed that this version still exists")
}

func (g *versionGate) drainQueue() {
	for batch := g.takeBatch(); len(batch) > 0; batch = g.takeBatch() {
		ctx, cancel := context.WithTimeout(context.Background(), core.RemoteTimeout)
		located, err := g.locateChunks(ctx, batch)
		cancel()
		g.finishBatch(batch, located, time.Now().Add(-core.GetOutageDuration(err)))
	}
}

// takeBatch ends the calling worker if the queue is empty.
func (g *versionGate) takeBatch() []*pb.Chunk {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	count := min(len(g.queue), locateBatchSize)
	batch := slices.Clip(g.queue[:count])
	if g.queue = g.queue[count:]; count == 0 {
		g.workerCount--
	}
	return batch
}

// finishBatch leaves the chunks that were not located to the next query.
func (g *versionGate) finishBatch(batch, located []*pb.Chunk, outageStartTime time.Time) {
	locatedByID := map[string]*pb.Chunk{}
	for _, chunk := range located {
		locatedByID[string(chunk.GetId())] = chunk
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.inquiries == nil {
		return
	}
	for _, chunk := range batch {
		if inquiry, exists := g.inquiries.Peek(core.ChunkID(chunk.GetId())); exists && inquiry.located == nil {
			inquiry.located, inquiry.isPending, inquiry.endTime = locatedByID[string(chunk.GetId())], false, time.Now()
			if outageStartTime.Before(inquiry.outageStartTime) {
				inquiry.outageStartTime = outageStartTime
			}
		}
	}
}
