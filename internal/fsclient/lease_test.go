package fsclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
	"github.com/tallowmere/shotfs/test/inprocess"
)

func TestRestartedClientEndsItsPreviousLease(t *testing.T) {
	f := newFixture(t)
	lock := newWholeFileLock(pb.LockType_LOCK_TYPE_EXCLUSIVE)
	_, err := f.writer.openFile("counter", OpenOptions{Write: true}).SetLock(t.Context(), lock)
	require.NoError(t, err)
	require.NoError(t, f.writer.cacheLock.Close()) // As the kernel does when the process is killed.

	f.connectClient(t, "lon", f.writer.options.CacheDirectory)
	_, err = f.neighbor.openFile("counter", OpenOptions{Write: true}).SetLock(t.Context(), lock)
	require.NoError(t, err)
}

// loseResponseAndLease applies the next commit, ends the lease, and answers with kind instead of the result.
func (c *testClient) loseResponseAndLease(kind core.ErrorKind) {
	c.interceptNextCommit(func(_ *pb.Mutation, send func() error) error {
		if err := send(); err != nil {
			return err
		}
		c.expireLease()
		return core.Errorf(kind, "injected failure of a leader")
	})
}

func TestResentAppendIsNotRepeatedUnderANewLease(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("log", nil)
	f.writer.loseResponseAndLease(core.KindUnavailable)
	require.NoError(t, f.writer.startAppend("log", "line").Close(t.Context()))
	f.neighbor.requireContent("log", []byte("line"))
}

func TestResentExchangeIsNotRepeatedUnderANewLease(t *testing.T) {
	for name, kind := range map[string]core.ErrorKind{"by the client": core.KindUnavailable, "by its site's leader": core.KindLeaseEnded} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writer.writeFile("published", []byte("old"))
			f.writer.writeFile("staged", []byte("new"))
			f.writer.loseResponseAndLease(kind)
			err := f.writer.Rename(t.Context(), getRootLink("staged"), getRootLink("published"), RenameOptions{Exchange: true})
			f.neighbor.requireContent("published", []byte("new"))
			coretest.RequireKind(t, core.KindLeaseEnded, err)
		})
	}
}

func TestUnexecutedSendDoesNotFailAChangeWhoseLeaseEnded(t *testing.T) {
	for name, isLeaderRestarted := range map[string]bool{"refused by a follower": true, "without a connection": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := &fixture{Cluster: inprocess.StartCluster(t, 3, "lon")}
			client := f.connectClient(t, "lon", t.TempDir())
			lease := client.lease.Load().ID()
			status, err := client.meta.GetLeaderStatus(t.Context())
			require.NoError(t, err)
			f.StopNodes(status.GetLeader())
			require.NoError(t, f.connectClient(t, "lon", t.TempDir()).meta.EndLease(t.Context(), lease))
			if isLeaderRestarted {
				f.StartNodes(status.GetLeader())
			}
			_, err = client.CreateInode(t.Context(), getRootLink("shot"), pb.FileType_FILE_TYPE_DIRECTORY, nil, "")
			require.NoError(t, err)
		})
	}
}
