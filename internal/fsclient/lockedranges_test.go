package fsclient

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/locks"
	"github.com/tallowmere/shotfs/proto/pb"
)

// setRangeLock uses the start of the range as the holder.
func setRangeLock(t *testing.T, file *File, lockType pb.LockType, start, end int64) error {
	_, err := file.SetLock(t.Context(), locks.NewLock(uint64(start), false, lockType, content.Range{Start: start, End: end}))
	return err
}

func writeLockedRange(t *testing.T, file *File, offset int64, text string) {
	t.Helper()
	require.NoError(t, setRangeLock(t, file, pb.LockType_LOCK_TYPE_EXCLUSIVE, offset, offset+int64(len(text))))
	require.NoError(t, file.WriteAt(t.Context(), []byte(text), offset))
}

func (c *testClient) saveLockedRange(path string, offset int64, text string) {
	c.t.Helper()
	file := c.openFile(path, OpenOptions{Write: true})
	writeLockedRange(c.t, file, offset, text)
	require.NoError(c.t, file.ReleaseLocks(c.t.Context(), uint64(offset), false))
	require.NoError(c.t, file.Close(c.t.Context()))
}

func TestRangeSavesKeepOtherClientsRanges(t *testing.T) {
	f := newFixture(t)
	ctx := t.Context()
	openRecords := func(name string) *File {
		f.writer.writeFile(name, []byte("......"))
		return f.writer.openFile(name, OpenOptions{Write: true})
	}

	file := openRecords("resized")
	require.NoError(t, file.Truncate(ctx, 7))
	f.neighbor.saveLockedRange("resized", 2, "BB")
	writeLockedRange(t, file, 0, "AA")
	require.NoError(t, file.Close(ctx))
	f.remote.requireContent("resized", []byte("AABB..\x00"))

	file = openRecords("written-before-lock")
	require.NoError(t, file.WriteAt(ctx, []byte("x"), 5))
	f.neighbor.saveLockedRange("written-before-lock", 2, "BB")
	require.NoError(t, waitForExclusiveLock(ctx, file))
	require.Equal(t, "..BB.x", string(readAll(t, file)))
	f.remote.requireContent("written-before-lock", []byte("..BB.."))

	file = f.writer.openFile("created", OpenOptions{Write: true, Truncate: true})
	writeLockedRange(t, file, 0, "AA")
	f.neighbor.saveLockedRange("created", 2, "BB")
	require.NoError(t, file.Close(ctx))
	f.remote.requireContent("created", []byte("AABB"))

	file = openRecords("written-after-unlock")
	writeLockedRange(t, file, 0, "AA")
	f.neighbor.saveLockedRange("written-after-unlock", 2, "BB")
	require.NoError(t, file.ReleaseLocks(ctx, 0, false))
	require.NoError(t, file.WriteAt(ctx, []byte("x"), 5))
	require.NoError(t, file.Close(ctx))
	f.remote.requireContent("written-after-unlock", []byte("AABB.x"))

	file = openRecords("appended")
	require.NoError(t, file.Append(ctx, []byte("1")))
	require.NoError(t, f.neighbor.startAppend("appended", "2").Close(ctx))
	require.NoError(t, file.Truncate(ctx, 7))
	writeLockedRange(t, file, 0, "AA")
	require.NoError(t, f.neighbor.startAppend("appended", "3").Close(ctx))
	require.NoError(t, file.Append(ctx, []byte("4")))
	require.NoError(t, file.WriteAt(ctx, []byte("a"), 0))
	require.NoError(t, file.Close(ctx))
	f.remote.requireContent("appended", []byte("aA....2134"))

	file = openRecords("mapped")
	require.NoError(t, setRangeLock(t, file, pb.LockType_LOCK_TYPE_EXCLUSIVE, 0, 2))
	f.neighbor.saveLockedRange("mapped", 2, "BB")
	require.NoError(t, file.WriteMappedPages(ctx, []byte("AA...x"), 0))
	require.NoError(t, file.Close(ctx))
	f.remote.requireContent("mapped", []byte("AABB.x"))

	part := coretest.GenerateData(2 * core.MaxInlineSize)
	f.writer.writeFile("part", part)
	file = openRecords("assembled")
	require.NoError(t, setRangeLock(t, file, pb.LockType_LOCK_TYPE_EXCLUSIVE, 6, 6+int64(len(part))))
	f.neighbor.saveLockedRange("assembled", 2, "BB")
	_, err := file.CopyRange(ctx, f.writer.openFile("part", OpenOptions{}), 0, 6, int64(len(part)))
	require.NoError(t, err)
	require.NoError(t, file.Close(ctx))
	f.remote.requireContent("assembled", slices.Concat([]byte("..BB.."), part))
}

func TestLockAfterFailedUnlockKeepsOnlyTheRangesThatAreStillLocked(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("records", []byte("......"))
	file := f.writer.openFile("records", OpenOptions{Write: true})
	writeLockedRange(t, file, 0, "AA")
	writeLockedRange(t, file, 2, "BB")
	f.writer.loseNextCommit(false)
	require.Error(t, file.ReleaseLocks(t.Context(), 0, false))
	f.neighbor.saveLockedRange("records", 0, "NN")
	writeLockedRange(t, file, 4, "CC")
	require.NoError(t, file.Sync(t.Context()))
	f.remote.requireContent("records", []byte("NNBBCC"))
	require.Len(t, f.writer.ListFailedSaves(), 1, "the save that has AA")
}

func TestLockKeepsAFailedSaveThatWasWrittenWithoutALock(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("cache", nil)
	file := f.writer.openFile("cache", OpenOptions{Write: true})
	require.NoError(t, file.WriteAt(t.Context(), []byte("11"), 0))
	f.writer.loseNextCommit(false)
	require.Error(t, file.Sync(t.Context()))
	require.NoError(t, waitForExclusiveLock(t.Context(), file))
	require.NoError(t, file.WriteAt(t.Context(), []byte("22"), 2))
	require.NoError(t, file.Close(t.Context()))
	f.remote.requireContent("cache", []byte("1122"))
}

func TestLockTableFollowsTheGrantedRanges(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("records", []byte("...."))
	file, other := f.writer.openFile("records", OpenOptions{Write: true}), f.neighbor.openFile("records", OpenOptions{Write: true})
	require.NoError(t, setRangeLock(t, file, pb.LockType_LOCK_TYPE_SHARED, 0, 2))
	require.NoError(t, setRangeLock(t, file, pb.LockType_LOCK_TYPE_EXCLUSIVE, 0, 4))
	file.RevertLock(t.Context(), &pb.Lock{})
	require.NoError(t, setRangeLock(t, other, pb.LockType_LOCK_TYPE_EXCLUSIVE, 2, 4))
	require.NoError(t, setRangeLock(t, other, pb.LockType_LOCK_TYPE_SHARED, 0, 2))
	coretest.RequireKind(t, core.KindWouldBlock, setRangeLock(t, other, pb.LockType_LOCK_TYPE_EXCLUSIVE, 0, 2))
	require.NoError(t, setRangeLock(t, file, pb.LockType_LOCK_TYPE_UNLOCK, 0, 2))
	require.False(t, f.writer.locks.HoldsAnyLock())
}

func TestLostLockFailsItsCallersChangesOfOtherFiles(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("staged", []byte("stale"))
	lockFile := f.writer.openFile("lock", OpenOptions{Write: true})
	require.NoError(t, waitForExclusiveLock(t.Context(), lockFile))
	file := f.writer.startOverwrite("data", []byte("stale"))
	f.writer.expireLease()
	holder := locks.WithCaller(t.Context(), func(lost locks.LostLock) bool { return lost.Holder == testHolder })
	coretest.RequireKind(t, core.KindLeaseEnded, file.Close(holder))
	coretest.RequireKind(t, core.KindLeaseEnded, f.writer.Rename(holder, getRootLink("staged"), getRootLink("published"), RenameOptions{}))
	coretest.RequireKind(t, core.KindLeaseEnded, f.writer.Remove(holder, getRootLink("staged"), false))
	f.writer.writeFile("unrelated", nil)
	coretest.RequireKind(t, core.KindLeaseEnded, lockFile.ReleaseLocks(holder, testHolder, false))
	require.NoError(t, f.writer.Remove(holder, getRootLink("staged"), false))
	f.remote.requireAbsent("data")
}

func TestExtensionKeepsAFailedAppend(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("journal", []byte("1"))
	file := f.writer.openFile("journal", OpenOptions{Write: true, Hidden: true})
	require.NoError(t, file.Append(t.Context(), []byte("A")))
	f.writer.loseNextCommit(false)
	require.Error(t, file.Sync(t.Context()))
	f.neighbor.writeFile("journal", []byte("2"))
	require.NoError(t, file.Truncate(t.Context(), 3))
	require.NoError(t, file.Close(t.Context()))
	f.remote.requireContent("journal", []byte("1A\x00"))
}
