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

// smbd makes the same system calls for a client's CLOSE request as for a file that is still open when its
// session or tree connection ends. Only its call stack differs, and the functions on that are exported.

const (
	sambaLibraryName  = "/libsmbd-base"
	sambaStackLength  = 16 << 10
	returnAddressMask = 1<<48 - 1 // arm64 signs return addresses in the upper bits.
)

// Each call chain starts with its innermost function.
var (
	sambaRequestChain   = []string{"smbd_smb2_request_dispatch"} // A teardown runs after the dispatch of its request has returned.
	sambaTeardownChains = [][]string{
		{"files_forall", "file_close_user", "smbXsrv_session_logoff"},
		{"files_forall", "file_close_conn", "close_cnum"},
	}
)

// sambaSymbolsByFile has the result of readSambaSymbols for each device and inode number.
var sambaSymbolsByFile sync.Map

// IsEndingSambaSession reports whether thread, of an smbd, is closing the files that a client has left open. It may block.
// The stack can have addresses of calls that have returned, so a request in progress takes precedence.
func IsEndingSambaSession(thread uint32) bool {
	callers := listSambaCallers(thread)
	hasChain := func(chain []string) bool {
		for _, caller := range callers {
			if len(chain) > 0 && caller == chain[0] {
				chain = chain[1:]
			}
		}
		return len(chain) == 0
	}
	return !hasChain(sambaRequestChain) && slices.ContainsFunc(sambaTeardownChains, hasChain)
}

// listSambaCallers returns the functions of the chains into which the words on the stack of thread point, innermost first.
func listSambaCallers(thread uint32) (callers []string) {
	fields := readSyscall(thread)
	base, symbols := findSambaSymbols(thread)
	if len(fields) <= syscallFieldCount || len(symbols) == 0 {
		return nil
	}
	stackPointer, _ := strconv.ParseInt(fields[syscallFieldCount], 0, 64)
	stack, length := make([]byte, sambaStackLength), 0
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

// findSambaSymbols returns the load address of Samba's library in thread, and its functions of the chains.
// It parses only the library of a process whose saved user ID is root.
func findSambaSymbols(thread uint32) (base uint64, symbols []elf.Symbol) {
	const addressField, deviceField, inodeField, savedUserField = 0, 3, 4, 2
	_, userLine, _ := strings.Cut(readFile(thread, "status"), "\nUid:")
	if users := strings.Fields(userLine); len(users) <= savedUserField || users[savedUserField] != "0" {
		return 0, nil
	}
	for line := range strings.Lines(readFile(thread, "maps")) {
		if !strings.Contains(line, sambaLibraryName) {
			continue
		}
		fields := strings.Fields(line)
		start, _, _ := strings.Cut(fields[addressField], "-")
		base, _ = strconv.ParseUint(start, 16, 64)
		key := fields[deviceField] + " " + fields[inodeField]
		if known, isKnown := sambaSymbolsByFile.Load(key); isKnown {
			return base, known.([]elf.Symbol)
		}
		if symbols = readSambaSymbols(GetPath(thread, "map_files/"+fields[addressField])); len(symbols) > 0 {
			sambaSymbolsByFile.Store(key, symbols)
		}
		return base, symbols
	}
	return 0, nil
}

func readSambaSymbols(path string) []elf.Symbol {
	library, err := elf.Open(path)
	if err != nil {
		return nil
	}
	defer library.Close()
	symbols, _ := library.DynamicSymbols()
	names := append(slices.Concat(sambaTeardownChains...), sambaRequestChain...)
	return slices.Clone(slices.DeleteFunc(symbols, func(symbol elf.Symbol) bool { return !slices.Contains(names, symbol.Name) }))
}
