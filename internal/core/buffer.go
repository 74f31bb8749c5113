package core

import (
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

const (
	hugePageSize      = 2 << 20
	minHugeBufferSize = 256 << 10
)

// AllocateBytes returns length zero bytes for chunk data. For a large buffer it asks the kernel for huge pages:
// the runtime keeps returning memory and taking it again, and faults on small pages cost more than encryption.
func AllocateBytes(length int) []byte {
	buffer := make([]byte, length)
	if length >= minHugeBufferSize {
		address := uintptr(unsafe.Pointer(&buffer[0]))
		start, end := address&^(hugePageSize-1), (address+uintptr(length)+hugePageSize-1)&^(hugePageSize-1)
		_, _, _ = syscall.Syscall(syscall.SYS_MADVISE, start, end-start, syscall.MADV_HUGEPAGE) // It is only advice.
	}
	return buffer
}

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
		buffer.Data = AllocateBytes(blockCount * BlockSize)[:length]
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
