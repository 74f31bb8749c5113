package proc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A WRITE request lacks the RWF_ flags of its call. pwritev2 has them in a register. AIO and io_uring have
// them in the caller's memory, where an entry stays after the kernel has consumed it, until it is reused.

// Constants of <linux/io_uring.h> and <linux/aio_abi.h>.
const (
	ringOpcodeWriteVector      = 2
	ringOpcodeWriteFixed       = 5
	ringOpcodeWrite            = 23
	ringOpcodeWriteVectorFixed = 61
	ringFlagFixedFile          = 1
	ringEntriesOffset          = 0x10000000
	ringEntrySize              = 64

	aioOpcodeWrite       = 1
	aioOpcodeWriteVector = 8
	aioEntrySize         = 64
	maxAIOEntryCount     = 1024
	pointerSize          = 8
)

// Write describes a WRITE request.
type Write struct {
	File           FileID
	Offset, Length int64
	IsAtEnd        bool // Offset is the size of File.
}

// submittedWrite is an entry of AIO or io_uring. It may have been completed.
type submittedWrite struct {
	descriptor int   // Negative for a direct descriptor, whose file is unknown.
	offset     int64 // Negative for the file position.
	length     int64 // Negative for a vector.
	flags      uint64
}

// ReadAppendFlags returns the flags RWF_APPEND and RWF_NOAPPEND of the call in which thread waits for write. They are zero if
// the mount may not inspect thread. isKnown is false for AIO or io_uring if no entry matches write, or entries with different flags do.
func ReadAppendFlags(thread uint32, write Write) (flags uint64, isKnown bool) {
	const appendFlags = unix.RWF_APPEND | unix.RWF_NOAPPEND
	var entries []submittedWrite
	switch fields := readSyscall(thread); {
	case isKernelWorker(fields), getSyscallNumber(fields) == unix.SYS_IO_URING_ENTER:
		entries = RunProbe(func() []submittedWrite { return write.selectEntries(thread, listRingWrites(thread)) })
	case getSyscallNumber(fields) == unix.SYS_IO_SUBMIT:
		entries = RunProbe(func() []submittedWrite { return write.selectEntries(thread, listAIOWrites(thread, fields)) })
	case getSyscallNumber(fields) == unix.SYS_PWRITEV2:
		flags, _ = strconv.ParseUint(fields[syscallFieldCount-1], 0, 64)
		return flags & appendFlags, true
	default:
		return 0, true
	}
	if len(entries) == 0 || slices.ContainsFunc(entries, func(entry submittedWrite) bool { return (entry.flags^entries[0].flags)&appendFlags != 0 }) {
		return 0, false
	}
	return entries[0].flags & appendFlags, true
}

// isKernelWorker takes the result of readSyscall. A thread of io_uring has no instruction pointer in user space.
func isKernelWorker(fields []string) bool { return len(fields) > 0 && fields[len(fields)-1] == "0x0" }

// selectEntries returns those entries of thread that may have caused w. It may block.
func (w Write) selectEntries(thread uint32, entries []submittedWrite) []submittedWrite {
	descriptors, filesByDescriptor := &table{thread: thread}, map[int]FileID{}
	return slices.DeleteFunc(entries, func(entry submittedWrite) bool {
		if matches := w.matchesRange(entry); !matches || entry.descriptor < 0 {
			return !matches
		}
		if _, isIdentified := filesByDescriptor[entry.descriptor]; !isIdentified {
			filesByDescriptor[entry.descriptor] = descriptors.identifyFile(entry.descriptor)
		}
		return filesByDescriptor[entry.descriptor] != w.File
	})
}

func (w Write) matchesRange(entry submittedWrite) bool {
	switch {
	case entry.length >= 0 && entry.length < w.Length:
		return false
	case entry.flags&unix.RWF_APPEND != 0:
		return w.IsAtEnd
	default:
		return entry.offset < 0 || entry.offset <= w.Offset && (entry.length < 0 || w.Offset < entry.offset+entry.length)
	}
}

// listRingWrites reads the submission entries of every io_uring that the process of thread has mapped. It may block.
func listRingWrites(thread uint32) (writes []submittedWrite) {
	for line := range strings.Lines(readFile(thread, "maps")) {
		if !strings.HasSuffix(line, " anon_inode:[io_uring]\n") {
			continue
		}
		var start, end, offset uint64
		if _, _ = fmt.Sscanf(line, "%x-%x %s %x", &start, &end, new(string), &offset); offset != ringEntriesOffset {
			continue
		}
		for entry := range slices.Chunk(readMemory(thread, start, end-start), ringEntrySize) {
			if write, isWrite := decodeRingEntry(entry); isWrite {
				writes = append(writes, write)
			}
		}
	}
	return writes
}

// decodeRingEntry takes a struct io_uring_sqe.
func decodeRingEntry(entry []byte) (write submittedWrite, isWrite bool) {
	opcode, order := entry[0], binary.NativeEndian
	write = submittedWrite{
		descriptor: int(order.Uint32(entry[4:])), offset: int64(order.Uint64(entry[8:])), length: int64(order.Uint32(entry[24:])), flags: uint64(order.Uint32(entry[28:])),
	}
	if entry[1]&ringFlagFixedFile != 0 {
		write.descriptor = -1
	}
	if opcode == ringOpcodeWriteVector || opcode == ringOpcodeWriteVectorFixed {
		write.length = -1
	}
	return write, write.length < 0 || opcode == ringOpcodeWrite || opcode == ringOpcodeWriteFixed
}

// listAIOWrites takes the result of readSyscall for io_submit. It may block.
func listAIOWrites(thread uint32, fields []string) (writes []submittedWrite) {
	count, _ := strconv.ParseUint(fields[2], 0, 64)
	address, _ := strconv.ParseUint(fields[3], 0, 64)
	if count > maxAIOEntryCount {
		return nil
	}
	for pointer := range slices.Chunk(readMemory(thread, address, count*pointerSize), pointerSize) {
		var entry struct { // struct iocb, on a little-endian machine.
			_          [12]byte
			Flags      uint32
			Opcode, _  uint16
			Descriptor uint32
			_          uint64
			Length     int64
			Offset     int64
		}
		_ = binary.Read(bytes.NewReader(readMemory(thread, binary.NativeEndian.Uint64(pointer), aioEntrySize)), binary.NativeEndian, &entry)
		if entry.Opcode == aioOpcodeWriteVector {
			entry.Length = -1
		}
		if entry.Opcode == aioOpcodeWrite || entry.Opcode == aioOpcodeWriteVector {
			writes = append(writes, submittedWrite{descriptor: int(entry.Descriptor), offset: entry.Offset, length: entry.Length, flags: uint64(entry.Flags)})
		}
	}
	return writes
}

// readMemory returns nil unless it can read length bytes of thread at address. It may block.
func readMemory(thread uint32, address, length uint64) (data []byte) {
	const maxLength = 4 << 20 // The entries of the largest io_uring.
	withEntry(thread, "mem", func(descriptor int) {
		buffer := make([]byte, min(length, maxLength))
		if count, _ := unix.Pread(descriptor, buffer, int64(address)); count == int(length) {
			data = buffer
		}
	})
	return data
}
