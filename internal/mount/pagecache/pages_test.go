package pagecache

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/fsclient/content"
)

// fakeKernel implements Notifier, Accessor and Handles. A local file stands for the node.
type fakeKernel struct {
	path      string
	draft     *SizeMutex
	hasLease  bool
	pageLock  chan struct{} // Unless nil, a drop waits until it is closed.
	dropCount atomic.Int32
}

func (k *fakeKernel) InodeNotify(uint64, int64, int64) fuse.Status {
	if k.pageLock != nil {
		<-k.pageLock
	}
	k.dropCount.Add(1)
	return fuse.OK
}

func (k *fakeKernel) StartNodeAccess(_ uint64, access func(string) error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- access(k.path) }()
	return result
}

func (k *fakeKernel) InodeNotifyStoreCache(uint64, int64, []byte) fuse.Status { return fuse.OK }
func (k *fakeKernel) RunNodeAccess(_ uint64, access func(string) error) error { return access(k.path) }
func (k *fakeKernel) MarkThread() func()                                      { return func() {} }
func (k *fakeKernel) FindMappableDraft() *SizeMutex                           { return k.draft }
func (k *fakeKernel) ListRebasedReaders() []uint32                            { return nil }
func (k *fakeKernel) MayHaveWriteLease() bool                                 { return k.hasLease }

func newTestPages(t *testing.T) (*Pages, *fakeKernel) {
	kernel := &fakeKernel{path: filepath.Join(t.TempDir(), "frame"), draft: &SizeMutex{}}
	require.NoError(t, os.WriteFile(kernel.path, []byte("12345678"), 0o644))
	return NewPages(2, kernel, kernel, kernel), kernel
}

func TestWriteDropsOnlyPagesThatWereReadAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pages, kernel := newTestPages(t)
		written := content.Range{Start: 4, End: 6}
		pages.RecordRead(content.Range{End: 8})
		pages.FinishWrite(written)
		require.Zero(t, kernel.dropCount.Load())

		pages.Invalidate()
		pages.RecordRead(content.Range{End: 8})
		kernel.pageLock = make(chan struct{})
		startTime := time.Now()
		pages.FinishWrite(written)
		require.Equal(t, LockedPageTimeout, time.Since(startTime), "the reply must not wait for a page of its own WRITE")
		close(kernel.pageLock)
		synctest.Wait()
		require.EqualValues(t, 2, kernel.dropCount.Load())
	})
}

func TestWriteDirtyKeepsPagesUnlessThereIsALease(t *testing.T) {
	pages, kernel := newTestPages(t)
	pages.WriteDirty()
	require.Zero(t, kernel.dropCount.Load())
	kernel.hasLease = true
	pages.WriteDirty()
	require.EqualValues(t, 1, kernel.dropCount.Load())
	kernel.draft = nil
	pages.WriteDirty()
	require.EqualValues(t, 1, kernel.dropCount.Load(), "no handle can be mapped")
}

func TestShortReadWaitsUntilTheKernelHasTruncated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const truncator, reader, delay = 10, 11, time.Second
		pages, kernel := newTestPages(t)
		pages.StartTruncation(truncator, 2).Finish(fuse.OK)
		startTime := time.Now()
		time.AfterFunc(delay, func() { assert.NoError(t, os.Truncate(kernel.path, 2)) })
		require.NoError(t, pages.WaitForTruncation(reader))
		require.InDelta(t, delay, time.Since(startTime), float64(truncationPollInterval))

		pages.StartTruncation(truncator, 0).Finish(fuse.OK)
		require.NoError(t, pages.WaitForTruncation(truncator), "its call has returned")
		pages.StartTruncation(truncator, 0).Finish(fuse.EIO)
		require.ErrorIs(t, pages.WaitForTruncation(reader), errTruncationFailed)
	})
}
