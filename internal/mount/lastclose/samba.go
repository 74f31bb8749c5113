package lastclose

import (
	"slices"
	"strings"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// smbd makes the same system calls for a client's CLOSE request as for a file that is still open when its
// session or tree connection ends. Only its call stack differs, and the functions on that are exported.

// Each call chain starts with its innermost function.
var (
	sambaRequestChain   = []string{"smbd_smb2_request_dispatch"} // A teardown runs after the dispatch of its request has returned.
	sambaTeardownChains = [][]string{
		{"files_forall", "file_close_user", "smbXsrv_session_logoff"},
		{"files_forall", "file_close_conn", "close_cnum"},
	}
)

var sambaStacks = &proc.StackScanner{LibraryName: "/libsmbd-base", FunctionNames: append(slices.Concat(sambaTeardownChains...), sambaRequestChain...)}

// IsSambaHandle reports whether an smbd has opened h for writing.
func (h *Handle) IsSambaHandle() bool { return len(h.sambaSockets) > 0 }

// listSambaSockets returns the TCP sockets of process if it is an smbd. Samba runs one for each client. It may block.
func listSambaSockets(process uint32) []string {
	if !strings.HasPrefix(proc.ReadCommandName(process), "smbd") {
		return nil
	}
	return proc.ListTCPSockets(process)
}

// isDisconnected reports whether process has closed one of earlierSockets, and provably has no connection from a client. It may block.
func isDisconnected(process uint32, earlierSockets []string) bool {
	sockets := proc.ListTCPSockets(process)
	return slices.ContainsFunc(earlierSockets, func(socket string) bool { return !slices.Contains(sockets, socket) }) &&
		proc.HasSocket(process, "UNIX") && // Its sockets can be read.
		(len(sockets) == 0 || proc.AreOutgoing(process, sockets))
}

// isSambaTeardown reports whether an smbd with callers is closing the files that a client has left open.
// The stack can have addresses of calls that have returned, so a request in progress takes precedence.
func isSambaTeardown(callers []string) bool {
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
