package s3

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestNotFoundOfAProxyIsTransient(t *testing.T) {
	t.Parallel()
	bucket := openTestBucket(t, http.NotFound)
	_, _, getErr := bucket.GetObject(t.Context(), "key")
	_, putErr := bucket.PutObject(t.Context(), "key", nil, IfAbsent)
	for _, err := range []error{getErr, putErr, bucket.DeleteObjects(t.Context(), []string{"key"})} {
		require.Equal(t, core.KindUnavailable, core.GetKind(err), "%v", err)
		require.ErrorContains(t, err, "404")
	}
}

func TestNoSuchKeyIsAConflictOnlyForAnEntityTag(t *testing.T) {
	t.Parallel()
	bucket := openTestBucket(t, func(response http.ResponseWriter, _ *http.Request) {
		writeError(response, http.StatusNotFound, "NoSuchKey")
	})
	for condition, expected := range map[Condition]core.ErrorKind{IfAbsent: core.KindUnavailable, Unconditional: core.KindUnavailable, "tag": core.KindConflict} {
		_, err := bucket.PutObject(t.Context(), "key", nil, condition)
		require.Equal(t, expected, core.GetKind(err), "condition %q", condition)
	}
}
