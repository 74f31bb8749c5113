package mountcontrol

import (
	"slices"
	"syscall"

	"github.com/tallowmere/shotfs/internal/core"
)

// IsFailure distinguishes a failure from an answer such as ENOENT or EEXIST. A task reports only failures.
func IsFailure(err error) bool {
	return slices.Contains([]syscall.Errno{syscall.EIO, syscall.ENOSPC, syscall.EFBIG, syscall.EACCES, syscall.EROFS}, core.ConvertToErrno(err))
}
