package console

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/core"
)

const errorFormatFlag = "json-errors"

// AddErrorFormatFlag adds --json-errors to root and its subcommands. The flag gives a caller the errno of a failure. It is off
// because people read the text more easily. Turn it on in programs, as the Python package does. See journal/locality.md.
func AddErrorFormatFlag(root *cobra.Command) {
	root.PersistentFlags().Bool(errorFormatFlag, false, "print an error as one line of JSON, with its errno")
}

// PrintError prints the error of a command line. It reads --json-errors from arguments, which may have failed to parse.
func PrintError(stderr io.Writer, arguments []string, err error) {
	if end := slices.Index(arguments, "--"); end >= 0 {
		arguments = arguments[:end]
	}
	if slices.Contains(arguments, "--"+errorFormatFlag) || slices.Contains(arguments, "--"+errorFormatFlag+"=true") {
		_ = json.NewEncoder(stderr).Encode(map[string]any{"errno": GetErrno(err), "message": err.Error()}) // A failure has no other output.
		return
	}
	for line := range strings.SplitSeq(strings.TrimSpace("shotfs: "+err.Error()), "\n") {
		fmt.Fprintln(stderr, EscapeText(strings.ReplaceAll(line, "\t", "  ")))
	}
}

// GetErrno returns the errno of a command's error, which may also be that of a system call. An expired cursor is ESTALE.
func GetErrno(err error) syscall.Errno {
	kind := core.GetKind(err)
	if kind == core.KindCursorExpired {
		return syscall.ESTALE
	}
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno && (kind == core.KindInternal || kind == core.KindNoSpace) {
		return errno
	}
	return core.ConvertToErrno(err)
}
