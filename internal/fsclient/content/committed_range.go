package content

import "github.com/tallowmere/shotfs/proto/pb"

// FindCommittedRange returns the committed chunk from which ReadAt would read all length bytes at offset, and their offset
// within it. The chunk is nil if there is none. It may run concurrently with whatever ReadAt may.
func (b *Buffer) FindCommittedRange(offset, length int64) (chunk *pb.Chunk, chunkOffset int) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	index := b.findSegment(offset)
	if index == len(b.segments) {
		return nil, 0
	}
	found := b.segments[index]
	if offset < found.offset || offset+length > min(found.getEnd(), b.size) || found.isLocal() || found.borrowed != nil {
		return nil, 0
	}
	return found.committed, int(offset - found.offset)
}
