package bucket_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
)

// replaceStamps overwrites the stamp of each site in the bucket with the result of edit.
func (c cluster) replaceStamps(t *testing.T, edit func(key string, stamp []byte) []byte) {
	t.Helper()
	for _, site := range c.Config().Sites {
		key := fmt.Sprint("stamps-v1/", site.ID)
		object, err := c.client.GetObject(t.Context(), c.Config().Bucket.Name, key, minio.GetObjectOptions{})
		require.NoError(t, err)
		stamp, err := io.ReadAll(object)
		require.NoError(t, err)
		stamp = edit(key, stamp)
		_, err = c.client.PutObject(t.Context(), c.Config().Bucket.Name, key, bytes.NewReader(stamp), int64(len(stamp)), minio.PutObjectOptions{DisableContentSha256: true})
		require.NoError(t, err)
	}
}

func TestBucketOnlyRuleKeepsSiteCopiesWhileTheBucketIsForeign(t *testing.T) {
	t.Parallel()
	c := startCluster(t, declareMultiSite, "lon", "van")
	c.applyPolicy(t, "match: /show/**, place_on: [lon, van, bucket]")
	files := c.WriteFiles(t, "lon", "show", frameSize)
	c.waitForAlignment(t, "show")

	// The volumes keep running, and have accepted the bucket before.
	originals := map[string][]byte{}
	c.replaceStamps(t, func(key string, stamp []byte) []byte {
		originals[key] = stamp
		return fmt.Appendf(nil, `{"site": %s, "streamIds": ["AAAAAAAAAAAAAAAAAAAAAQ=="]}`, key[len("stamps-v1/"):])
	})
	c.applyPolicy(t, archiveRule)
	c.waitForOutput(t, "the bucket belongs to another namespace than volume", "policy", "status")
	require.ElementsMatch(t, []string{"lon", "van", config.BucketName}, c.listInstances(t, "show/0.exr"))

	c.replaceStamps(t, func(key string, _ []byte) []byte { return originals[key] })
	c.waitUntilArchived(t, "show")
	require.NoError(t, c.CheckContents("van", files))
}
