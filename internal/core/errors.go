package core

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/tallowmere/shotfs/proto/pb"
)

// ErrorKind classifies an error. The values are part of the wire format: append only.
type ErrorKind uint32

// Error kinds.
const (
	KindInternal ErrorKind = iota
	KindInvalid
	KindNotFound // A name or inode does not exist. Never used for a chunk.
	KindExists
	KindNotDirectory
	KindIsDirectory
	KindNotEmpty
	KindNameTooLong
	KindPermission
	KindNotPermitted
	KindReadOnly
	KindNoSpace
	KindTooLarge
	KindTooManyLinks
	KindLoop
	KindNoAttribute
	KindCrossResidency
	KindUnsupported
	KindWouldBlock
	KindCanceled
	KindTimeout
	KindUnavailable       // A node cannot serve now. Another node, or a retry, may.
	KindUnreachable       // A required site or the bucket is unreachable. An immediate retry fails too.
	KindNotLeader         // Retry at Error.Leader.
	KindConflict          // The base version of a commit is no longer current.
	KindLeaseEnded        // The request's lease has ended.
	KindChunkReleased     // A commit reuses a chunk that was released. Upload it under a new ID.
	KindChunkMissing      // A volume has no copy of the chunk.
	KindCorrupt           // Data failed verification.
	KindInlineRefused     // The commit may not carry inline bytes. Save them to volumes instead.
	KindUnprotected       // A commit names a chunk whose locations do not satisfy the policy.
	KindCursorExpired     // The changes after a watch cursor are no longer retained.
	KindRequestExpired    // The request's sequence is below its lease's completed_below.
	KindHolderUnreachable // Refused for a lock or reservation of a lost site that cannot be revoked.
	KindQuotaExceeded     // The change would take a tree past its quota.
)

var errnoByKind = map[ErrorKind]syscall.Errno{
	KindInvalid:        syscall.EINVAL,
	KindNotFound:       syscall.ENOENT,
	KindExists:         syscall.EEXIST,
	KindNotDirectory:   syscall.ENOTDIR,
	KindIsDirectory:    syscall.EISDIR,
	KindNotEmpty:       syscall.ENOTEMPTY,
	KindNameTooLong:    syscall.ENAMETOOLONG,
	KindPermission:     syscall.EACCES,
	KindNotPermitted:   syscall.EPERM,
	KindReadOnly:       syscall.EROFS,
	KindNoSpace:        syscall.ENOSPC,
	KindQuotaExceeded:  syscall.EDQUOT,
	KindTooLarge:       syscall.EFBIG,
	KindTooManyLinks:   syscall.EMLINK,
	KindLoop:           syscall.ELOOP,
	KindNoAttribute:    syscall.ENODATA,
	KindCrossResidency: syscall.EXDEV,
	KindUnsupported:    syscall.ENOTSUP,
	KindWouldBlock:     syscall.EAGAIN,
}

// Error is an error with a kind. Its exported fields survive RPC encoding.
type Error struct {
	Kind    ErrorKind
	Message string
	// Leader is the node to retry at. It is set only with KindNotLeader.
	Leader string
	// NotExecuted means that this send of a mutation has no effect, whatever Kind is.
	NotExecuted bool
	// OutageDuration is, with KindUnreachable, how long the outage has lasted. It is zero if that is unknown.
	OutageDuration time.Duration

	cause error
}

// Errorf returns an *Error of the given kind. The format may use %w.
func Errorf(kind ErrorKind, format string, arguments ...any) error {
	cause := fmt.Errorf(format, arguments...)
	return &Error{Kind: kind, Message: cause.Error(), cause: cause}
}

func (e *Error) Error() string { return e.Message }

func (e *Error) Unwrap() error { return e.cause }

// Is matches the errno of e's kind and the io/fs errors that this errno matches.
func (e *Error) Is(target error) bool {
	return errors.Is(ConvertToErrno(e), target)
}

// GetKind returns the kind of the outermost *Error in err's chain. Context errors
// have KindTimeout or KindCanceled. Any other error, and nil, has KindInternal.
func GetKind(err error) ErrorKind {
	if typedError, ok := errors.AsType[*Error](err); ok {
		return typedError.Kind
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return KindTimeout
	case errors.Is(err, context.Canceled):
		return KindCanceled
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return KindNoSpace
	}
	return KindInternal
}

// IsNotFound reports whether err has KindNotFound.
func IsNotFound(err error) bool { return GetKind(err) == KindNotFound }

// ConvertToErrno maps err to the errno that applications see: zero for nil, and
// EIO for every kind without a POSIX meaning, so that a timeout is never ENOENT.
func ConvertToErrno(err error) syscall.Errno {
	if err == nil {
		return 0
	}
	if errno, ok := errnoByKind[GetKind(err)]; ok {
		return errno
	}
	return syscall.EIO
}

// EncodeError returns the wire form of err, or nil for nil.
func EncodeError(err error) *pb.Error {
	if err == nil {
		return nil
	}
	encoded := &pb.Error{Kind: uint32(GetKind(err)), Message: []byte(err.Error())}
	if typedError, ok := errors.AsType[*Error](err); ok {
		encoded.Leader, encoded.NotExecuted = typedError.Leader, typedError.NotExecuted
		encoded.OutageNanoseconds = int64(typedError.OutageDuration)
	}
	return encoded
}

// DecodeError is the inverse of EncodeError.
func DecodeError(encoded *pb.Error) error {
	if encoded == nil {
		return nil
	}
	return &Error{
		Kind: ErrorKind(encoded.GetKind()), Message: string(encoded.GetMessage()), Leader: encoded.GetLeader(),
		NotExecuted: encoded.GetNotExecuted(), OutageDuration: time.Duration(encoded.GetOutageNanoseconds()),
	}
}
