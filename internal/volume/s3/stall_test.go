package s3

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestStalledResponseBodyIsRetriedAndReported(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	bucket := openTestBucket(t, func(response http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		response.Header().Set("Content-Length", "100")
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		_ = http.NewResponseController(response).Flush()
		<-request.Context().Done()
	})
	_, _, err := bucket.GetObject(t.Context(), "key")
	require.Equal(t, core.KindUnavailable, core.GetKind(err))
	require.EqualValues(t, 2, requestCount.Load())
	require.ErrorIs(t, bucket.GetProblem(), errStalled)
}

// delayedReader is empty, and ends after its duration.
type delayedReader time.Duration

func (r delayedReader) Read([]byte) (int, error) {
	time.Sleep(time.Duration(r))
	return 0, io.EOF
}

func TestPacingOfAnUploadIsNoStall(t *testing.T) {
	t.Parallel()
	bucket := openTestBucket(t, func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) })
	_, err := bucket.UploadObject(t.Context(), "key", Upload{Data: []byte("data"), NewBody: func() io.Reader {
		return io.MultiReader(strings.NewReader("da"), delayedReader(stallTimeout+time.Second), strings.NewReader("ta"))
	}}, Unconditional)
	require.NoError(t, err)
}
