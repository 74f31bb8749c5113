package bucket_test

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestAuditUploadsOnlyObjectsThatAreKnownToBeLost(t *testing.T) {
	t.Parallel()
	const fileCount = 10
	c := startCluster(t, func(draft *config.Cluster) { draft.AuditInterval = config.Duration(time.Second) }, "lon")
	faults := c.startFaultServer(t)
	c.WriteFiles(t, "lon", "shot", slices.Repeat([]int{frameSize}, fileCount)...)
	objects := c.listVersions(t, "chunks-v2/")
	require.Len(t, objects, fileCount)

	var putCount atomic.Int64
	var isThrottled atomic.Bool
	isThrottled.Store(true)
	faults.setFault(t, func(request *http.Request) s3Error {
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/chunks-v2/") {
			putCount.Add(1)
		}
		if isThrottled.Load() {
			return failReads("/chunks-v2/", slowDown)(request)
		}
		return s3Error{}
	})
	require.NoError(t, c.client.RemoveObject(t.Context(), c.Config().Bucket.Name, objects[0].Key, minio.RemoveObjectOptions{}))
	c.waitForOutput(t, "/shot/", "status") // An audit has failed.
	require.Zero(t, putCount.Load(), "uploads while the state of every object is unknown")

	isThrottled.Store(false)
	harness.WaitUntil(t, func() error {
		if putCount.Load() == 0 {
			return errors.New("the lost object has not been uploaded")
		}
		return nil
	})
	c.waitForOutput(t, " 0 with problems", "fsck")
	for _, object := range c.listVersions(t, "chunks-v2/") {
		isOriginal := slices.ContainsFunc(objects, func(original minio.ObjectInfo) bool {
			return original.Key == object.Key && original.LastModified.Equal(object.LastModified)
		})
		require.True(t, isOriginal || object.Key == objects[0].Key, "the intact object %s was uploaded again", object.Key)
	}
}
