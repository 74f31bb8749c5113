package bucket_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/volume/s3"
)

func TestVersionedBucket(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nil, "lon", "van")
	bucketName := c.Config().Bucket.Name
	c.applyPolicy(t, "match: /**, place_on: bucket")
	unversioned := c.WriteFiles(t, "lon", "heron/unversioned", frameSize)
	c.waitForAlignment(t, "")
	require.NoError(t, c.client.EnableVersioning(t.Context(), bucketName))

	t.Run("an enforced rule leaves no version", func(t *testing.T) {
		versioned := c.WriteFiles(t, "lon", "heron/versioned", inlineSize, frameSize, largeSize)
		c.waitForAlignment(t, "")
		// A build that knew nothing of versions left such objects behind delete markers.
		data := coretest.GenerateData(frameSize)
		hiddenKey := s3.GetObjectKey(core.NewChunk(0, data)).String()
		_, err := c.client.PutObject(t.Context(), bucketName, hiddenKey, bytes.NewReader(data), frameSize, minio.PutObjectOptions{})
		require.NoError(t, err)
		require.NoError(t, c.client.RemoveObject(t.Context(), bucketName, hiddenKey, minio.RemoveObjectOptions{}))
		require.Len(t, c.SearchDisks(t, versioned, "bucket"), len(versioned))

		c.applyPolicy(t, "match: /heron/**, exclude_from: bucket")
		c.waitForAlignment(t, "heron")
		require.Contains(t, c.Run(t, "policy", "status", "--json"), `"residency_enforced":true`)
		require.Empty(t, c.listVersions(t, "chunks-v2/"))
		require.Empty(t, c.SearchDisks(t, versioned, "bucket"))
		require.Empty(t, c.SearchDisks(t, unversioned, "bucket"))
	})

	t.Run("deletion frees the space after versioning is suspended", func(t *testing.T) {
		c.applyPolicy(t, "match: /shot/**, place_on: bucket, keep_versions: 0", "match: /heron/**, exclude_from: bucket")
		c.WriteFiles(t, "lon", "shot", frameSize, largeSize)
		c.waitForAlignment(t, "shot")
		require.NoError(t, c.client.SuspendVersioning(t.Context(), bucketName))
		c.restartVolumes(t)
		require.NoError(t, os.RemoveAll(c.GetPath("lon", "shot")))
		c.waitUntilEmpty(t, "chunks-v2/")
	})
}
