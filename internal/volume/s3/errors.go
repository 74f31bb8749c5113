package s3

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/tallowmere/shotfs/internal/core"
)

// The kinds of this package's errors:
//
//	KindUnavailable   the same request may succeed later: throttling, a server error, or no response
//	KindUnreachable   an operator must act: the keys, their permissions, the region or the bucket's name
//	KindNoSpace       a quota is exhausted
//	KindChunkMissing  the object does not exist
//	KindCorrupt       the object exists, but its content cannot be read
//	KindConflict      the request's condition is false
//
// The error code takes precedence, because S3 gives status 400 and 403 to errors of several kinds.
var (
	kindByCode = map[string]core.ErrorKind{
		minio.NoSuchKey:      core.KindChunkMissing,
		minio.NoSuchVersion:  core.KindChunkMissing,
		"InvalidObjectState": core.KindCorrupt, // The object is in an archive storage class.
		"QuotaExceeded":      core.KindNoSpace,
		"BadDigest":          core.KindUnavailable,
		"IncompleteBody":     core.KindUnavailable,
		"RequestTimeout":     core.KindUnavailable,
		"SlowDown":           core.KindUnavailable,
		"InternalError":      core.KindUnavailable,

		"KMS.ThrottlingException":        core.KindUnavailable,
		"ThrottlingException":            core.KindUnavailable,
		"XMinioAdminBucketQuotaExceeded": core.KindNoSpace,
	}
	kindByStatus = map[int]core.ErrorKind{
		http.StatusTemporaryRedirect:            core.KindUnavailable,
		http.StatusRequestTimeout:               core.KindUnavailable,
		http.StatusConflict:                     core.KindUnavailable, // With a concurrent request for the same key.
		http.StatusPreconditionFailed:           core.KindConflict,
		http.StatusRequestedRangeNotSatisfiable: core.KindCorrupt,
		http.StatusTooManyRequests:              core.KindUnavailable,
		http.StatusNotImplemented:               core.KindUnreachable,
		http.StatusInsufficientStorage:          core.KindNoSpace,
	}
)

func classifyResponse(response minio.ErrorResponse) core.ErrorKind {
	if kind, isKnown := kindByCode[response.Code]; isKnown {
		return kind
	}
	if kind, isKnown := kindByStatus[response.StatusCode]; isKnown {
		return kind
	}
	if response.StatusCode >= http.StatusMultipleChoices && response.StatusCode < http.StatusInternalServerError {
		return core.KindUnreachable
	}
	return core.KindUnavailable
}

// convertError adds the kind, and the service's own description, to an error of the library.
func (b *Bucket) convertError(failed operation, err error) error {
	if err == nil {
		return nil
	}
	response := minio.ToErrorResponse(err)
	if response.Region != "" {
		err = fmt.Errorf("%w (the bucket's region is %s)", err, response.Region)
	}
	if response.StatusCode != 0 {
		err = fmt.Errorf("HTTP %d %s: %w", response.StatusCode, response.Code, err)
	}
	return core.Errorf(classifyResponse(response), "%s in bucket %q: %w", operationNames[failed], b.name, err)
}

// suppressedError is the outcome of a request that the breaker did not send. It wraps the failure of another key.
type suppressedError struct{ error }

func (e suppressedError) Unwrap() error { return e.error }

// IsObjectLost reports whether err, the outcome of reading an object, shows that the object is missing, corrupt, or
// unreadable because of its own permissions or encryption key. Any other error says nothing about the object.
func IsObjectLost(err error) bool {
	if errors.As(err, &suppressedError{}) {
		return false
	}
	response, _ := errors.AsType[minio.ErrorResponse](err)
	kind := core.GetKind(err)
	isDenied := kind == core.KindUnreachable && (response.Code == minio.AccessDenied || strings.HasPrefix(response.Code, "KMS."))
	return kind == core.KindChunkMissing || kind == core.KindCorrupt || isDenied
}
