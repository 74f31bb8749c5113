package fsclient

import (
	"context"
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/fsclient/locks"
	"github.com/tallowmere/shotfs/proto/pb"
)

const testHolder = 7

func newWholeFileLock(lockType pb.LockType) *pb.Lock {
	return &pb.Lock{Type: lockType, End: math.MaxInt64, Holder: testHolder}
}

func incrementUnderLock(ctx context.Context, file *File) error {
	if err := waitForExclusiveLock(ctx, file); err != nil {
		return err
	}
	counter := make([]byte, 8)
	if _, err := file.ReadAt(ctx, counter, 0); err != nil {
		return err
	}
	if err := file.WriteAt(ctx, binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(counter)+1), 0); err != nil {
		return err
	}
	return file.ReleaseLocks(ctx, testHolder, false)
}

// Each client starts from its own uncommitted file, so the count is right only if
// a lock joins the existing file and is rebased onto its version, and an unlock commits.
func TestLockedIncrementsAreNotLost(t *testing.T) {
	const incrementCount = 10
	f := newFixture(t)
	var files []*File
	for _, client := range []*testClient{f.writer, f.neighbor, f.remote} {
		files = append(files, client.openFile("counter", OpenOptions{Write: true}))
	}
	var workers errgroup.Group
	for _, file := range files {
		workers.Go(func() (err error) {
			for count := 0; count < incrementCount && err == nil; count++ {
				err = incrementUnderLock(t.Context(), file)
			}
			return err
		})
	}
	require.NoError(t, workers.Wait())
	f.writer.requireContent("counter", binary.BigEndian.AppendUint64(nil, uint64(len(files)*incrementCount)))
}

func TestLockRebasesAReadDescriptorAndExcludesWriters(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("database", []byte("old"))
	reader := f.remote.openFile("database", OpenOptions{})
	f.writer.writeFile("database", []byte("newer"))
	hasRebased, err := reader.SetLock(t.Context(), newWholeFileLock(pb.LockType_LOCK_TYPE_SHARED))
	require.NoError(t, err)
	require.True(t, hasRebased)
	require.Equal(t, "newer", string(readAll(t, reader)))

	writer, exclusive := f.writer.openFile("database", OpenOptions{Write: true}), newWholeFileLock(pb.LockType_LOCK_TYPE_EXCLUSIVE)
	_, err = writer.SetLock(t.Context(), exclusive)
	coretest.RequireKind(t, core.KindWouldBlock, err)
	conflict, err := writer.TestLock(t.Context(), exclusive)
	require.NoError(t, err)
	require.Equal(t, pb.LockType_LOCK_TYPE_SHARED, conflict.GetType())
}

func TestHolderThatLostItsLeaseCannotCommit(t *testing.T) {
	f := newFixture(t)
	paused := f.writer.openFile("counter", OpenOptions{Write: true})
	_, err := paused.SetLock(t.Context(), newWholeFileLock(pb.LockType_LOCK_TYPE_EXCLUSIVE))
	require.NoError(t, err)
	require.NoError(t, paused.WriteAt(t.Context(), []byte("obsolete"), 0))
	f.writer.expireLease()
	require.NoError(t, incrementUnderLock(t.Context(), f.remote.openFile("counter", OpenOptions{Write: true})))

	coretest.RequireKind(t, core.KindLeaseEnded, paused.ReleaseLocks(t.Context(), testHolder, false))
	require.Error(t, paused.Sync(t.Context()))
	coretest.RequireKind(t, core.KindConflict, f.writer.retryOnlyFailedSave())
	require.NoError(t, incrementUnderLock(t.Context(), paused))
	f.remote.requireContent("counter", binary.BigEndian.AppendUint64(nil, 2))
}

func TestHolderThatLostItsLeaseCannotChangeAttributes(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("asset", []byte("x"))
	paused := f.writer.openFile("asset", OpenOptions{})
	_, err := paused.SetLock(t.Context(), newWholeFileLock(pb.LockType_LOCK_TYPE_EXCLUSIVE))
	require.NoError(t, err)
	holder, change := locks.WithCaller(t.Context(), func(locks.LostLock) bool { return true }), &pb.AttributeChange{SetXattrs: []*pb.Xattr{{Name: []byte("user.version")}}}
	require.NoError(t, paused.SetAttributes(holder, change))
	f.writer.expireLease()
	coretest.RequireKind(t, core.KindLeaseEnded, paused.SetAttributes(holder, change))
	require.NoError(t, paused.SetAttributes(t.Context(), change))
}

func TestLostSharedLockFailsSavesOnlyForALockFile(t *testing.T) {
	f := newFixture(t)
	contexts := map[string]context.Context{}
	for name, data := range map[string]string{"input": "x", "lock": ""} {
		f.writer.writeFile(name, []byte(data))
		file := f.writer.openFile(name, OpenOptions{})
		_, err := file.SetLock(t.Context(), newWholeFileLock(pb.LockType_LOCK_TYPE_SHARED))
		require.NoError(t, err)
		contexts[name] = locks.WithCaller(t.Context(), func(lock locks.LostLock) bool { return lock.Inode == file.GetEntry().ID() })
	}
	f.writer.expireLease()
	require.NoError(t, f.writer.openFile("frame", OpenOptions{Write: true}).Sync(contexts["input"]))
	coretest.RequireKind(t, core.KindLeaseEnded, f.writer.openFile("guarded", OpenOptions{Write: true}).Sync(contexts["lock"]))
}

func TestLostSharedLockKeepsItsVersionUntilItsUnlock(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("database", []byte("old"))
	file := f.writer.openFile("database", OpenOptions{Write: true})
	require.NoError(t, setRangeLock(t, file, pb.LockType_LOCK_TYPE_SHARED, 0, 2))
	f.writer.expireLease()
	require.NoError(t, setRangeLock(t, file, pb.LockType_LOCK_TYPE_SHARED, 2, 3))
	coretest.RequireKind(t, core.KindWouldBlock, setRangeLock(t, file, pb.LockType_LOCK_TYPE_EXCLUSIVE, 1, 2))

	f.neighbor.writeFile("database", []byte("newer"))
	require.ErrorIs(t, setRangeLock(t, file, pb.LockType_LOCK_TYPE_SHARED, 1, 2), ErrVersionLocked)
	require.EqualValues(t, len("old"), file.GetEntry().Inode.GetVersion().GetSize())

	require.NoError(t, setRangeLock(t, file, pb.LockType_LOCK_TYPE_UNLOCK, 0, 2))
	require.NoError(t, setRangeLock(t, file, pb.LockType_LOCK_TYPE_EXCLUSIVE, 1, 2))
	require.EqualValues(t, len("newer"), file.GetEntry().Inode.GetVersion().GetSize())
}

// waitForExclusiveLock polls for the lock, as a mount does.
func waitForExclusiveLock(ctx context.Context, file *File) error {
	for {
		_, err := file.SetLock(ctx, newWholeFileLock(pb.LockType_LOCK_TYPE_EXCLUSIVE))
		if core.GetKind(err) != core.KindWouldBlock || core.Sleep(ctx, 5*time.Millisecond) != nil {
			return err
		}
	}
}
