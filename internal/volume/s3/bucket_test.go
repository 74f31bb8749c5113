package s3

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
)

func openTestBucket(t testing.TB, handler http.HandlerFunc) *Bucket {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	credentialsFile := filepath.Join(t.TempDir(), "credentials.yaml")
	require.NoError(t, config.WriteYAML(credentialsFile, config.BucketCredentials{AccessKey: "test", SecretKey: "test"}, 0o600))
	cluster := transporttest.NewCluster(t, transporttest.Options{MetaCount: 1, VolumeCount: 1})
	cluster.Update(func(draft *config.Cluster) {
		draft.Bucket = &config.Bucket{Endpoint: server.URL, Name: "frames", Region: config.DefaultRegion, CredentialsFile: credentialsFile}
	})
	bucket, err := OpenBucket(cluster.NewEndpoint("lon-volume-1"))
	require.NoError(t, err)
	return bucket
}

func writeError(response http.ResponseWriter, status int, code string) {
	response.WriteHeader(status)
	fmt.Fprintf(response, "<Error><Code>%s</Code></Error>", code)
}

func TestErrorsAreClassifiedAndOnlyTransientOnesRetried(t *testing.T) {
	for _, test := range []struct {
		status int
		code   string
		kind   core.ErrorKind
	}{
		{301, "PermanentRedirect", core.KindUnreachable},
		{400, "AuthorizationHeaderMalformed", core.KindUnreachable},
		{400, "ExpiredToken", core.KindUnreachable},
		{400, "RequestTimeout", core.KindUnavailable},
		{403, "AccessDenied", core.KindUnreachable},
		{403, "InvalidObjectState", core.KindCorrupt},
		{403, "QuotaExceeded", core.KindNoSpace},
		{404, "NoSuchBucket", core.KindUnreachable},
		{404, "NoSuchKey", core.KindChunkMissing},
		{409, "ConditionalRequestConflict", core.KindUnavailable},
		{412, "PreconditionFailed", core.KindConflict},
		{429, "TooManyRequests", core.KindUnavailable},
		{500, "InternalError", core.KindUnavailable},
		{501, "NotImplemented", core.KindUnreachable},
		{503, "SlowDown", core.KindUnavailable},
	} {
		t.Run(test.code, func(t *testing.T) {
			t.Parallel()
			var requestCount atomic.Int64
			bucket := openTestBucket(t, func(response http.ResponseWriter, _ *http.Request) {
				requestCount.Add(1)
				writeError(response, test.status, test.code)
			})
			_, _, err := bucket.GetObject(t.Context(), "key")
			require.ErrorContains(t, err, test.code)
			require.Equal(t, test.kind, core.GetKind(err))
			require.Equal(t, slices.Contains([]string{"AccessDenied", "InvalidObjectState", "NoSuchKey"}, test.code), IsObjectLost(err), "lost")
			require.Equal(t, test.kind == core.KindUnavailable, requestCount.Load() > 1, "retried")
		})
	}
}

func TestBreakerBlamesTheBucketOnlyAfterSeveralKeysFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var bucket Bucket
		attemptCount, cause := 0, error(minio.ErrorResponse{StatusCode: http.StatusForbidden})
		sendRequest := func(key string) error {
			return bucket.sendRequest(t.Context(), operationGet, key, func() error {
				attemptCount++
				return cause
			})
		}
		for index := range breakerKeyCount {
			for range 100 {
				require.Error(t, sendRequest(fmt.Sprint(index)))
			}
			require.Equal(t, index+1, attemptCount)
		}
		for index := range 6000 {
			time.Sleep(10 * time.Millisecond)
			require.Error(t, sendRequest(fmt.Sprint(index)))
		}
		require.Less(t, attemptCount, 40)
		require.Error(t, bucket.GetProblem())

		cause = nil
		time.Sleep(maxBackoffDelay)
		require.NoError(t, errors.Join(sendRequest("0"), sendRequest("1"), bucket.GetProblem()))
	})
}

func TestFailureOfAnotherKeyShowsNoLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var bucket Bucket
		sendRequest := func(key, code string) error {
			return bucket.sendRequest(t.Context(), operationGet, key, func() error {
				return minio.ErrorResponse{StatusCode: http.StatusForbidden, Code: code}
			})
		}
		for index := range breakerKeyCount {
			require.True(t, IsObjectLost(sendRequest(fmt.Sprint(index), minio.AccessDenied)))
		}
		require.False(t, IsObjectLost(sendRequest("intact", "")))
		time.Sleep(minBreakerDelay)
		require.True(t, IsObjectLost(sendRequest("archived", "InvalidObjectState")))
		require.True(t, IsObjectLost(sendRequest("archived", "")), "the breaker repeats the key's own failure")
		require.False(t, IsObjectLost(sendRequest("intact", "")))
	})
}

func TestListingWithoutPermissionForVersions(t *testing.T) {
	key := ObjectKey{ID: core.ChunkID{1}}
	bucket := openTestBucket(t, func(response http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method == http.MethodDelete:
			response.Header().Set("X-Amz-Delete-Marker", "true")
			response.WriteHeader(http.StatusNoContent)
		case request.URL.Query().Has("versions"):
			writeError(response, http.StatusForbidden, "AccessDenied")
		default:
			fmt.Fprintf(response, "<ListBucketResult><Contents><Key>%s</Key></Contents></ListBucketResult>", key)
		}
	})
	require.Equal(t, map[ObjectKey]error{key: nil}, maps.Collect(bucket.ListChunks(t.Context(), 0, ShardCount)))
	require.NoError(t, bucket.GetProblem())
	require.ErrorContains(t, bucket.DeleteChunks(t.Context(), []ObjectKey{key}), "AccessDenied", "a delete marker is no deletion")
}

func TestCanceledListingFails(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	listing := maps.Collect(openTestBucket(t, http.NotFound).ListObjects(ctx, "log/"))
	require.ErrorIs(t, listing[ListedObject{}], context.Canceled)
}
