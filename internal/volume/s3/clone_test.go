package s3

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestVerificationRecordsProgressBetweenItsRequests(t *testing.T) {
	t.Parallel()
	data := []byte("data")
	var progress, requests core.Progress
	bucket := openTestBucket(t, func(response http.ResponseWriter, request *http.Request) {
		assert.False(t, progress.GetTime().Before(requests.GetTime()), "no progress precedes the %s request", request.Method)
		requests.Record()
		for name, value := range (ObjectInfo{Table: core.ComputeChecksumTable(data)}).encodeMetadata() {
			response.Header().Set(name, value)
		}
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		response.Header().Set("X-Amz-Checksum-Crc32c", "AAAAAA==")
		fmt.Fprint(response, "<CopyObjectResult/>")
	})
	isVerified, err := bucket.VerifyChunk(t.Context(), core.NewChunk(0, data), 1, &progress)
	require.NoError(t, err)
	require.True(t, isVerified)
}
