package proc

import (
	"debug/elf"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	stackLength       = 16 << 10
	returnAddressMask = 1<<48 - 1 // arm64 signs return addresses in the upper bits.
)

// StackScanner finds some exported functions of one library on call stacks. It is safe for concurrent use.
type StackScanner struct {
	LibraryName   string // A part of its path.
	FunctionNames []string

	symbolsByFile sync.Map // The result of readSymbols for each device and inode number.
}

// ListCallers returns the functions into which the words on the stack of thread point, innermost first.
// That includes calls that have returned. It may block.
func (s *StackScanner) ListCallers(thread uint32) (callers []string) {
	fields := readSyscall(thread)
	base, symbols := s.findSymbols(thread)
	if len(fields) <= syscallFieldCount || len(symbols) == 0 {
		return nil
	}
	stackPointer, _ := strconv.ParseInt(fields[syscallFieldCount], 0, 64)
	stack, length := make([]byte, stackLength), 0
	withEntry(thread, "mem", func(descriptor int) { length, _ = unix.Pread(descriptor, stack, stackPointer) })
	for offset := 0; offset+8 <= length; offset += 8 {
		address := binary.NativeEndian.Uint64(stack[offset:])&returnAddressMask - base
		for _, symbol := range symbols {
			if symbol.Value < address && address <= symbol.Value+symbol.Size {
				callers = append(callers, symbol.Name)
			}
		}
	}
	return callers
}

// findSymbols returns the load address of the library in thread, and its functions.
// It parses only the library of a process whose saved user ID is root.
func (s *StackScanner) findSymbols(thread uint32) (base uint64, symbols []elf.Symbol) {
	const addressField, deviceField, inodeField, savedUserField = 0, 3, 4, 2
	_, userLine, _ := strings.Cut(readFile(thread, "status"), "\nUid:")
	if users := strings.Fields(userLine); len(users) <= savedUserField || users[savedUserField] != "0" {
		return 0, nil
	}
	for line := range strings.Lines(readFile(thread, "maps")) {
		if !strings.Contains(line, s.LibraryName) {
			continue
		}
		fields := strings.Fields(line)
		start, _, _ := strings.Cut(fields[addressField], "-")
		base, _ = strconv.ParseUint(start, 16, 64)
		key := fields[deviceField] + " " + fields[inodeField]
		if known, isKnown := s.symbolsByFile.Load(key); isKnown {
			return base, known.([]elf.Symbol)
		}
		if symbols = s.readSymbols(GetPath(thread, "map_files/"+fields[addressField])); len(symbols) > 0 {
			s.symbolsByFile.Store(key, symbols)
		}
		return base, symbols
	}
	return 0, nil
}

func (s *StackScanner) readSymbols(path string) []elf.Symbol {
	library, err := elf.Open(path)
	if err != nil {
		return nil
	}
	defer library.Close()
	symbols, _ := library.DynamicSymbols()
	return slices.Clone(slices.DeleteFunc(symbols, func(symbol elf.Symbol) bool { return !slices.Contains(s.FunctionNames, symbol.Name) }))
}
