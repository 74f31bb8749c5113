package lastclose

import (
	"iter"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// fakeState implements State for the only handle of a written, unsaved draft.
type fakeState struct {
	opener uint32
	isLive bool
}

func (s fakeState) TakeSnapshotLocked() Snapshot {
	return Snapshot{InodeWriters: s.GetInodeWritersLocked(), WriteHandles: []WriteHandle{{Opener: s.opener}}, PublishesOverwrite: true}
}

func (fakeState) GetInodeWritersLocked() InodeWriters {
	return InodeWriters{HandleCount: 1, LatestID: 1}
}
func (fakeState) DescribeStoresLocked() Stores { return Stores{} }
func (fakeState) DescribeChangesLocked() Changes {
	return Changes{IsDirty: true, HasUnsavedOverwrite: true}
}
func (s fakeState) IsLiveLocked() bool { return s.isLive }

func (fakeState) ListOpenFilesLocked() (OpenFile, iter.Seq[OpenFile]) {
	return OpenFile{}, slices.Values([]OpenFile{})
}

// createFile returns a local file. /proc shows its descriptors as it does those of a mount.
func createFile(t *testing.T) (*os.File, proc.Target) {
	file, err := os.OpenFile(filepath.Join(t.TempDir(), "frame"), os.O_WRONLY|os.O_CREATE, 0o644)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	id, err := proc.GetFileID(unix.AT_FDCWD, file.Name())
	require.NoError(t, err)
	return file, proc.Target{FileID: id}
}

// newWrittenHandle returns a handle that state.opener has opened and overwritten.
func newWrittenHandle(t *testing.T, target proc.Target, state fakeState) (*Inspector, *Handle) {
	inspector, handle := NewInspector(t.Context(), &sync.Mutex{}, &proc.Scanner{}), &Handle{}
	handle.AttachLocked(Open{Target: target, Opener: state.opener, Time: time.Now()}, &Writers{}, state)
	inspector.RecordChangeLocked(handle, inspector.InspectAuthor(handle, state.opener, state.opener), true)
	return inspector, handle
}

// runUntilExit returns a process that has ended and is not reaped, which /proc shows like one in the FLUSH of its exit.
func runUntilExit(t *testing.T, script string) uint32 {
	command := exec.Command("sh", "-c", script)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	for unix.Waitid(unix.P_PID, command.Process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
		continue
	}
	return uint32(command.Process.Pid)
}

func TestOnlyTheLastCloseSaves(t *testing.T) {
	file, target := createFile(t)
	inspector, handle := newWrittenHandle(t, target, fakeState{opener: proc.Self})
	var applied Decision
	applyLocked := func(decision Decision) { applied = decision }
	require.Equal(t, Decision{Action: ActionDefer, IsDirty: true}, inspector.DecideClose(handle, proc.Self, applyLocked))
	require.NoError(t, file.Close())
	inspector.DecideClose(handle, proc.Self, applyLocked)
	require.Equal(t, Decision{Action: ActionSave, IsDirty: true, IsClosed: true}, applied)
}

func TestExitOfWriter(t *testing.T) {
	for _, test := range []struct {
		script                string
		isLive, isInterrupted bool
		expected              Action
	}{
		{script: "exit 1", expected: ActionSave},
		{script: "exit 1", isInterrupted: true, expected: ActionDiscard},
		{script: "kill -KILL $$", expected: ActionDiscard},
		{script: "kill -KILL $$", isLive: true, expected: ActionSave},
	} {
		_, target := createFile(t)
		writer := runUntilExit(t, test.script)
		inspector, handle := newWrittenHandle(t, target, fakeState{opener: writer, isLive: test.isLive})
		if test.isInterrupted {
			handle.MarkInterrupted(writer)
		} else {
			require.Equal(t, test.expected, inspector.DecideUnlock(handle, func() bool { return false }), "unlock, %+v", test)
		}
		require.Equal(t, test.expected, inspector.DecideClose(handle, writer, func(Decision) {}).Action, "%+v", test)
	}
}

func TestReleaseDiscardsAnUndecidedKill(t *testing.T) {
	const helper, parent = 1 << 30, 1<<30 + 1
	inspector, handle := newWrittenHandle(t, proc.Target{}, fakeState{opener: parent})
	require.False(t, inspector.DecideRelease(handle))
	handle.writers.recordTerminatedHelpers(map[uint32]uint32{helper: parent})
	require.True(t, handle.writers.recordParentExit(parent, false))
	require.True(t, inspector.DecideRelease(handle))
	require.False(t, handle.writers.recordParentExit(parent, true))
	require.False(t, inspector.DecideRelease(handle), "the success of the job cancels the kill")
}

func TestClassifyWorkerCall(t *testing.T) {
	for call, expected := range map[proc.Syscall]workerActivity{
		{Number: -1}: workerUnknown,
		{Number: unix.SYS_READ, Arguments: [6]uint64{3, 1 << 20, 4}}:               workerIdle,
		{Number: unix.SYS_READ, Arguments: [6]uint64{4, 1 << 20, 4096}}:            workerUnknown,
		{Number: unix.SYS_FUTEX, Arguments: [6]uint64{1 << 20, 0x109}}:             workerIdle,
		{Number: unix.SYS_FUTEX, Arguments: [6]uint64{1 << 20, 0x109, 0, 1 << 21}}: workerUnknown,
		{Number: unix.SYS_FUTEX, Arguments: [6]uint64{1 << 20, 1, 1}}:              workerReporting,
		{Number: unix.SYS_PSELECT6}:                                                workerBusy,
		{Number: unix.SYS_WRITE, Arguments: [6]uint64{2}}:                          workerPrinting,
		{Number: unix.SYS_WRITE, Arguments: [6]uint64{3}}:                          workerUnknown,
	} {
		require.Equal(t, expected, classifyWorkerCall(call), "%+v", call)
	}
}
