package push

import (
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Outbox keeps chunks in memory while other sites fetch them. It is safe for concurrent use.
type Outbox struct {
	mutex          sync.Mutex
	availableBytes int64
	chunkByID      map[core.ChunkID]core.Blocks
}

// NewOutbox returns an Outbox that holds at most byteLimit bytes.
func NewOutbox(byteLimit int64) *Outbox {
	return &Outbox{availableBytes: byteLimit, chunkByID: map[core.ChunkID]core.Blocks{}}
}

// AddChunk retains the verified content of a whole chunk until RemoveChunk. It returns false if o is full, or has the chunk.
func (o *Outbox) AddChunk(id core.ChunkID, content core.Blocks) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if _, exists := o.chunkByID[id]; exists || int64(len(content.Data)) > o.availableBytes || !content.Buffer.Retain() {
		return false
	}
	o.chunkByID[id] = content
	o.availableBytes -= int64(len(content.Data))
	return true
}

// RemoveChunk undoes a successful AddChunk.
func (o *Outbox) RemoveChunk(id core.ChunkID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	content := o.chunkByID[id]
	delete(o.chunkByID, id)
	o.availableBytes += int64(len(content.Data))
	content.Buffer.Release()
}

// ReadRange returns a valid range of chunk, whose Buffer the caller releases, or false if o lacks the chunk.
func (o *Outbox) ReadRange(chunk *pb.Chunk, offset, length int) (core.Blocks, bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	content, exists := o.chunkByID[core.ChunkID(chunk.GetId())]
	if !exists || len(content.Data) != int(chunk.GetLength()) {
		return core.Blocks{}, false
	}
	content.Buffer.Retain()
	content.Data = content.Data[offset : offset+length]
	return content, true
}
