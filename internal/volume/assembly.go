package volume

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/fragmentstream"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

// assemblyTimeout is how long fragments wait for their call of AssembleChunk, and how long late fragments are recognized after it.
const assemblyTimeout = 10 * time.Second

type assemblyKey struct {
	site core.SiteID // Of the writer.
	id   uint64
}

// assembly collects the data fragments of one chunk. They may arrive before the call that stores it.
type assembly struct {
	done chan struct{} // Closed once all have arrived, or it has ended.

	// These are guarded by assemblyTable.mutex.
	layout      stripe.Layout
	buffer      *core.Buffer // Nil before the first fragment.
	isClaimed   []bool
	copiedCount int
	hasCall     bool
	hasEnded    bool
}

// assemblyTable has the assemblies of a volume. It is safe for concurrent use.
type assemblyTable struct {
	memory *semaphore.Weighted

	mutex         sync.Mutex
	assemblyByKey map[assemblyKey]*assembly
}

// findLocked creates the assembly of key if it does not exist.
func (t *assemblyTable) findLocked(key assemblyKey) *assembly {
	if found := t.assemblyByKey[key]; found != nil {
		return found
	}
	if t.assemblyByKey == nil {
		t.assemblyByKey = map[assemblyKey]*assembly{}
	}
	added := &assembly{done: make(chan struct{})}
	t.assemblyByKey[key] = added
	time.AfterFunc(assemblyTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if !added.hasCall {
			t.endLocked(key, added)
		}
	})
	return added
}

func (t *assemblyTable) endLocked(key assemblyKey, ended *assembly) {
	if !core.IsClosed(ended.done) {
		close(ended.done)
	}
	if ended.buffer != nil {
		t.memory.Release(int64(len(ended.buffer.Data)))
		ended.buffer.Release()
	}
	ended.buffer, ended.hasEnded = nil, true
	time.AfterFunc(assemblyTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.assemblyByKey, key)
	})
}

// addFragment ignores a fragment that has arrived before, and one whose assembly has ended. Its call reports the outcome.
func (t *assemblyTable) addFragment(request fragmentstream.Request, fragment stripe.Fragment) error {
	target, buffer, err := t.claimFragment(request, fragment)
	if buffer == nil {
		return err
	}
	copy(buffer.Data[int(fragment.Index)*len(request.Data):], request.Data)
	buffer.Release()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if target.copiedCount++; target.copiedCount == len(target.isClaimed) && !target.hasEnded {
		close(target.done)
	}
	return nil
}

// claimFragment returns a retained buffer if the caller is to copy its fragment there.
func (t *assemblyTable) claimFragment(request fragmentstream.Request, fragment stripe.Fragment) (*assembly, *core.Buffer, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target, byteCount := t.findLocked(assemblyKey{request.Caller.Site, request.Header.GetAssemblyId()}), len(request.Data)*fragment.GetRequiredCount()
	if target.hasEnded {
		return nil, nil, nil
	}
	if target.buffer == nil {
		if !t.memory.TryAcquire(int64(byteCount)) {
			return nil, nil, core.Errorf(core.KindUnavailable, "the chunks that are being assembled exceed %d bytes", assemblyMemoryLimit)
		}
		target.layout = fragment.Layout
		target.buffer, target.isClaimed = core.AcquireBuffer(byteCount), make([]bool, fragment.GetRequiredCount())
	}
	if fragment.Layout != target.layout || byteCount != len(target.buffer.Data) || fragment.Index >= fragment.DataCount {
		return nil, nil, core.Errorf(core.KindInvalid, "got %v, expected a data fragment of %d bytes in layout %v", fragment, len(target.buffer.Data), target.layout)
	}
	if target.isClaimed[fragment.Index] {
		return nil, nil, nil
	}
	target.isClaimed[fragment.Index] = true
	target.buffer.Retain()
	return target, target.buffer, nil
}

// attachCall returns the assembly of key. It lasts until the caller calls end.
func (t *assemblyTable) attachCall(key assemblyKey) (attached *assembly, end func(), err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	attached = t.findLocked(key)
	if attached.hasCall || attached.hasEnded {
		return nil, nil, core.Errorf(core.KindUnavailable, "assembly %x has ended, or has another call", key.id)
	}
	attached.hasCall = true
	return attached, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.endLocked(key, attached)
	}, nil
}

// AssembleChunk implements pb.VolumeServer.
func (s *server) AssembleChunk(ctx context.Context, request *pb.AssembleChunkRequest) (*pb.VolumeAcknowledgement, error) {
	chunk := request.GetChunk()
	if err := core.ValidateChunk(chunk); err != nil {
		return nil, err
	}
	assembled, end, err := s.assemblies.attachCall(assemblyKey{transport.GetPeerIdentity(ctx).Site, request.GetAssemblyId()})
	if err != nil {
		return nil, err
	}
	defer end()
	startTime := time.Now()
	wait, endWait := s.watchSender(ctx, &core.Progress{})
	defer endWait()
	select {
	case <-assembled.done:
	case <-wait.Done():
		return nil, context.Cause(wait)
	}
	defer volumeclient.RecordSaveStep("assembler_store", volumeclient.RecordSaveStep("assembler_wait", startTime))
	data := assembled.buffer.Data
	content, err := newChunkCopy(chunk, store.Stamp{Lease: core.LeaseID(request.GetLease())}, data[:min(len(data), int(chunk.GetLength()))])
	if err != nil {
		return nil, err
	}
	content.Buffer = assembled.buffer
	fragments, err := encodeCopy(content, assembled.layout)
	if err != nil {
		return nil, err
	}
	defer releaseEncoding(fragments)
	s.startPush(content, request.GetPush())
	return &pb.VolumeAcknowledgement{}, s.storeEncoded(ctx, content, fragments)
}
