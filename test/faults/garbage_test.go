package faults_test

import (
	"bytes"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

// startSave writes a file of several chunks, leaves it open, and waits until its middle chunk is stored off-site too.
func (c cluster) startSave(site, path string) (*os.File, harness.Contents) {
	file, err := os.Create(c.GetPath(site, path))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = file.Close() })
	content := coretest.GenerateData(2 * largeSize)
	_, err = file.Write(content)
	require.NoError(c.t, err)
	require.NoError(c.t, unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)) // Unlike fsync, it commits nothing.
	c.waitForCopies(harness.Contents{path: content[largeSize:][:core.BlockSize]}, 2, "lon", "van", "mum", "bucket")
	return file, harness.Contents{path: content}
}

// The deletion of the killed mount's chunks proves that every sweep has run, later than a
// lease's timeout, while the other writer's chunks were uncommitted and the reader's superseded.
func TestUncommittedChunks(t *testing.T) {
	c := startCluster(t, devcluster.Options{}, "match: /**, keep_versions: 0, place_on: bucket")
	stores := append(c.listVolumes("lon", "van", "mum"), "bucket")
	superseded := c.WriteFiles(t, "lon", "shot", largeSize)
	c.syncSites()
	reader, err := os.Open(c.GetPath("van", "shot/0.exr"))
	require.NoError(t, err)
	defer reader.Close()
	current := c.WriteFiles(t, "lon", "shot", frameSize)
	writer, pending := c.startSave("lon", "pending.exr")
	_, orphaned := c.startSave("mum", "orphaned.exr")

	c.applyAction(c.Kill, "mum-mount-1")
	c.applyAction(c.Start, "mum-mount-1")
	c.waitForDeletion(orphaned, stores...)
	require.NoFileExists(t, c.GetPath("mum", "orphaned.exr"))
	require.NoFileExists(t, c.GetPath("mum", "pending.exr"))

	require.NoError(t, writer.Close())
	c.requireDelivery(pending, "mum")
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, bytes.Equal(superseded["shot/0.exr"], content))
	require.NoError(t, reader.Close())
	c.waitForDeletion(superseded, stores...)
	c.requireContents("mum", current)
}
