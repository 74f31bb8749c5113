package intent

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

const testThread = 0 // /proc shows nothing of it.

// fakeNode implements DirectoryNode.
type fakeNode struct {
	id          uint64
	attributes  *pb.Inode
	retainCount int
}

func (n *fakeNode) GetID() uint64               { return n.id }
func (n *fakeNode) GetAttributes() *pb.Inode    { return n.attributes }
func (n *fakeNode) GetName() string             { return "shots" }
func (n *fakeNode) HasSubdirectory(string) bool { return false }

// fakeMount implements Nodes and Callers, with one directory that has one file.
type fakeMount struct {
	table           *Table
	parent          *Directory
	directory, file *fakeNode
	commitCount     int
	commitStatus    fuse.Status
}

func (m *fakeMount) FindLocked(id uint64) Node {
	if id == m.file.id {
		return m.file
	}
	return nil
}

func (m *fakeMount) RetainLocked(uint64)          { m.file.retainCount++ }
func (m *fakeMount) ForgetLocked(uint64)          { m.file.retainCount-- }
func (m *fakeMount) InvalidateAttributes(uint64)  {}
func (m *fakeMount) IsRetryingLocked(uint32) bool { return false }
func (m *fakeMount) EndRetryLocked(uint32)        {}

func (m *fakeMount) WithCaller(uint32) (context.Context, context.CancelFunc) {
	return context.WithCancel(context.Background())
}

// fakeCalls makes the thread wait in call until hasEnded is set.
type fakeCalls struct {
	call     proc.Call
	hasEnded atomic.Bool
}

func (c *fakeCalls) WaitForCall(uint32) proc.Call    { return c.call }
func (c *fakeCalls) HasEnded(uint32, proc.Call) bool { return c.hasEnded.Load() }

// startUnlink returns a mount whose thread has looked the file up for unlink("frame").
func startUnlink() (*fakeMount, *fakeCalls) {
	m := &fakeMount{
		directory: &fakeNode{id: 2, attributes: &pb.Inode{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: 0o777}},
		file:      &fakeNode{id: 3, attributes: &pb.Inode{LinkCount: 1}},
	}
	calls := &fakeCalls{call: proc.Call{Operation: proc.NameRemove, Paths: [2]string{"frame"}}}
	m.parent = NewDirectory(m.directory)
	m.table = NewTable(Options{Lock: &sync.Mutex{}, Nodes: m, Callers: m, CallTimeout: time.Minute, MaxRequestDelay: time.Second})
	m.table.calls = calls
	m.table.RecordAnswerLocked(testThread, nil, Answer{Parent: m.directory.id, Name: "frame", Node: m.file.id}, fuse.OK)
	return m, calls
}

func (m *fakeMount) sendUnlink(discard func()) fuse.Status {
	return m.table.ChangeName(Change{
		Operation: proc.NameRemove, Caller: fuse.Caller{Owner: fuse.Owner{Uid: 1000}, Pid: testThread},
		Names: []Name{{Parent: m.parent, Name: "frame"}}, CommitsUnlocked: true,
		Validate: func() fuse.Status { return fuse.OK },
		Commit: func() (Result, fuse.Status) {
			m.commitCount++
			return Result{Discard: discard}, m.commitStatus
		},
	}, nil, nil)
}

// sendCheck sends the GETATTR of the parent, and returns the mode of the reply.
func (m *fakeMount) sendCheck() (mode uint32, status fuse.Status) {
	var out fuse.Attr
	status, _ = m.table.AnswerCheck(m.table.FindIntent(testThread), m.directory.id, func() { m.parent.FillFrozenPermissionsLocked(&out) })
	return out.Mode &^ syscall.S_IFMT, status
}

func (m *fakeMount) sendLookup() (reply Reply) {
	pending := m.table.FindIntent(testThread)
	m.table.runLocked(func() { reply, _ = pending.AnswerLookupLocked(m.parent, "frame") })
	return reply
}

func (m *fakeMount) requireEnded(t *testing.T, commitCount int) {
	t.Helper()
	require.Nil(t, m.table.FindIntent(testThread))
	require.False(t, m.table.IsFrozen(m.parent))
	require.Zero(t, m.file.retainCount)
	require.Equal(t, commitCount, m.commitCount)
}

func TestIntentCommitsOnceInTheUnlockedCheck(t *testing.T) {
	m, _ := startUnlink()
	require.Equal(t, statusStale, m.sendUnlink(nil))
	require.Zero(t, m.commitCount)
	_, status := m.sendCheck()
	require.Equal(t, fuse.OK, status)
	require.Equal(t, 1, m.commitCount)
	m.directory.attributes = &pb.Inode{Mode: 0o700}
	mode, _ := m.sendCheck()
	require.EqualValues(t, 0o777, mode, "the kernel must not refuse a committed change")
	require.Equal(t, ReplySameNode, m.sendLookup())
	require.Equal(t, fuse.OK, m.sendUnlink(nil))
	m.requireEnded(t, 1)
}

func TestIntentIsCanceledOnceItsThreadHasTheLock(t *testing.T) {
	m, _ := startUnlink()
	require.Equal(t, statusStale, m.sendUnlink(nil))
	require.Equal(t, ReplyAsUsual, m.sendLookup())
	m.sendCheck()
	require.Zero(t, m.commitCount)
	require.Equal(t, fuse.OK, m.sendUnlink(nil))
	m.requireEnded(t, 1)
}

func TestLostPermissionCancelsWalkingIntent(t *testing.T) {
	m, _ := startUnlink()
	require.Equal(t, statusStale, m.sendUnlink(nil))
	m.table.runLocked(func() {
		m.directory.attributes = &pb.Inode{Mode: 0o555}
		m.parent.FillFrozenPermissionsLocked(&fuse.Attr{})
	})
	m.sendCheck()
	require.Equal(t, fuse.EACCES, m.sendUnlink(nil))
	m.requireEnded(t, 0)
}

func TestFailedCommitIsTheErrorOfTheCheck(t *testing.T) {
	m, _ := startUnlink()
	m.commitStatus = fuse.EIO
	require.Equal(t, statusStale, m.sendUnlink(nil))
	_, status := m.sendCheck()
	require.Equal(t, fuse.EIO, status)
	m.requireEnded(t, 1)
}

func TestCallWithoutRetryCommitsUnderTheLock(t *testing.T) {
	m, _ := startUnlink()
	m.table.runLocked(func() { m.table.MarkRetrySpentLocked(testThread) })
	require.Equal(t, fuse.OK, m.sendUnlink(nil))
	m.requireEnded(t, 1)
}

func TestResultOfEndedCallIsDiscarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, calls := startUnlink()
		discarded := make(chan struct{})
		require.Equal(t, statusStale, m.sendUnlink(func() { close(discarded) }))
		m.sendCheck()
		calls.hasEnded.Store(true)
		<-discarded
		m.requireEnded(t, 1)
	})
}
