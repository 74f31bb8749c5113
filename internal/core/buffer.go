package core

import (
	"syscall"
	"unsafe"
)

const (
	hugePageSize      = 2 << 20
	minHugeBufferSize = 256 << 10
)

// NewBuffer returns length zero bytes for chunk data. For a large buffer it asks the kernel for huge pages:
// the runtime keeps returning memory and taking it again, and faults on small pages cost more than encryption.
func NewBuffer(length int) []byte {
	buffer := make([]byte, length)
	if length >= minHugeBufferSize {
		address := uintptr(unsafe.Pointer(&buffer[0]))
		start, end := address&^(hugePageSize-1), (address+uintptr(length)+hugePageSize-1)&^(hugePageSize-1)
		_, _, _ = syscall.Syscall(syscall.SYS_MADVISE, start, end-start, syscall.MADV_HUGEPAGE) // It is only advice.
	}
	return buffer
}
