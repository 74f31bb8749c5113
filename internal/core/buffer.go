package core

import (
	"sync"
	"sync/atomic"
)

// Buffer is memory for chunk data that is reused once every holder has released it. Releasing is optional:
// otherwise the garbage collector frees it. A nil Buffer stands for memory that is never reused.
type Buffer struct {
	Data        []byte
	holderCount atomic.Int32
}

// bufferPools has a pool of *[]byte for each number of blocks. A direct read of a whole chunk needs one more.
var bufferPools [MaxChunkSize/BlockSize + 2]sync.Pool

// AcquireBuffer returns a Buffer of length arbitrary bytes, which the caller holds. From BlockSize on, it is aligned to a page.
func AcquireBuffer(length int) *Buffer {
	buffer, blockCount := &Buffer{}, (length+BlockSize-1)/BlockSize
	buffer.holderCount.Store(1)
	if !isPooledLength(length) {
		buffer.Data = make([]byte, length)
	} else if memory, ok := bufferPools[blockCount].Get().(*[]byte); ok {
		buffer.Data = (*memory)[:length]
	} else {
		buffer.Data = make([]byte, length, blockCount*BlockSize)
	}
	return buffer
}

func isPooledLength(length int) bool { return length >= BlockSize && length <= MaxChunkSize+BlockSize }

// Retain adds a holder. It returns false if all had released b, whose data the caller then must not use.
func (b *Buffer) Retain() bool {
	for b != nil {
		if count := b.holderCount.Load(); count == 0 || b.holderCount.CompareAndSwap(count, count+1) {
			return count > 0
		}
	}
	return true
}

// Release ends one holder's use of b.
func (b *Buffer) Release() {
	if b != nil && b.holderCount.Add(-1) == 0 && isPooledLength(len(b.Data)) {
		bufferPools[cap(b.Data)/BlockSize].Put(&b.Data)
	}
}
