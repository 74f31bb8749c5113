package consensus

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestProposalsApplyInCallOrder(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{1, 3, 5} {
		c := newTestCluster(t, voterCount)
		leader := c.getProcess(c.waitForLeader())
		var pending sync.WaitGroup
		for index := range uint64(1000) {
			pending.Add(1)
			leader.ProposeAsync(nil, func(result any, err error) {
				defer pending.Done()
				if assert.NoError(t, err) {
					assert.Equal(t, index+1, result.(chainState).Count)
				}
			})
		}
		pending.Wait()
		c.requireState(c.commitCommand("last"), c.names...)
	}
}

func TestProposeRefusals(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	leader := c.waitForLeader()
	follower := c.getProcess(c.listOtherNodes(leader)[0])
	_, err := follower.Propose(t.Context(), []byte("command"))
	require.Equal(t, core.KindNotLeader, core.GetKind(err))
	require.Equal(t, leader, core.EncodeError(err).GetLeader())
	_, err = c.getProcess(leader).Propose(t.Context(), make([]byte, MaxCommandSize+1))
	require.Equal(t, core.KindTooLarge, core.GetKind(err))
	c.killNodes(follower.options.Name)
	_, err = follower.Propose(t.Context(), []byte("command"))
	require.ErrorIs(t, err, errStopped)
}

func TestRequestJoinsOnlyAnUnsentBarrier(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.setIsolated("a", true)
	group := c.getProcess("a")
	sent, second, third := group.joinBarrier(), group.joinBarrier(), group.joinBarrier()
	require.NotSame(t, sent, second)
	require.Same(t, second, third)
	expected := c.commitCommand("while isolated")
	c.setIsolated("a", false)
	c.requireState(expected, "a")
}

func TestDeposedLeader(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.commitCommand("old")
	deposed := c.waitForLeader()
	c.setIsolated(deposed, true)
	// Holding the mutex pauses the node, so it still believes that it leads when it resumes.
	paused := c.getProcess(deposed)
	paused.mutex.Lock()
	resume := sync.OnceFunc(paused.mutex.Unlock)
	defer resume()
	var expected any
	c.waitUntil("the other nodes commit", func() bool {
		for _, name := range c.listOtherNodes(deposed) {
			expected, _ = c.getProcess(name).Propose(t.Context(), []byte("new"))
			if expected != nil {
				break
			}
		}
		return expected != nil
	})
	resume()
	c.requireNoRead(deposed)
	c.setIsolated(deposed, false)
	c.requireState(expected.(chainState), deposed)
}

func TestRunWhileLeaderEndsWithTheTerm(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	expected := c.commitCommand("earlier term")
	started, ended := make(chan string, 16), make(chan string, 16)
	for _, name := range c.names {
		group := c.getProcess(name)
		go group.RunWhileLeader(t.Context(), func(ctx context.Context) {
			_ = group.View(func(reader pebble.Reader, _ uint64) error {
				actual, err := readChain(reader)
				assert.Equal(t, expected, actual)
				return err
			})
			started <- name
			<-ctx.Done()
			ended <- name
		})
	}
	first := <-started
	c.setIsolated(first, true)
	require.Equal(t, first, <-ended)
	require.NotEqual(t, first, <-started)
}

func TestResignationTransfersLeadership(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	expected := c.commitCommand("before")
	leader := c.getProcess(c.waitForLeader())
	c.waitUntil("the initial recovery has ended and the followers report healthy disks", func() (isEligible bool) {
		leader.updateReplica(func(r *replica) { isEligible = !r.membership.GetProvisional() })
		for _, name := range c.listOtherNodes(leader.options.Name) {
			isEligible = isEligible && leader.peers.isHealthy(name)
		}
		return isEligible
	})
	leader.resignLeadership(testTimeout)
	require.Contains(t, c.listOtherNodes(leader.options.Name), leader.GetLeader())
	leader.cancel()
	require.NoError(t, <-leader.exited)
	c.requireState(expected, c.listOtherNodes(leader.options.Name)...)
}

func TestStalledDiskTransfersLeadership(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	stalled := c.waitForLeader()
	ctx, resumeDisk := context.WithCancel(t.Context())
	defer resumeDisk()
	c.disks[stalled].injectFault.Store(new(errorfs.InjectorFunc(func(errorfs.Op) error {
		<-ctx.Done()
		return nil
	})))
	expected := c.commitCommand("during the stall")
	require.NotEqual(t, stalled, c.waitForLeader())
	resumeDisk()
	c.requireState(expected, c.names...)
}

func TestSlowDiskTransfersLeadershipToTheFastOne(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	fast := c.listOtherNodes(c.waitForLeader())[0]
	for _, name := range c.listOtherNodes(fast) {
		c.disks[name].injectFault.Store(new(errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite {
				_ = core.Sleep(t.Context(), 3*slowWriteLatency) // The delay ends with the test.
			}
			return nil
		})))
	}
	c.waitUntil("the node with the fast disk leads", func() bool {
		c.commitCommand("on slow disks")
		return c.waitForLeader() == fast
	})
	c.requireState(c.commitCommand("after the transfer"), c.names...)
}

func TestFullDisksRefuseCommandsAndServeReads(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	expected := c.commitCommand("before")
	for _, name := range c.names {
		c.disks[name].availableBytes.Store(maxReservedBytes - 1)
		require.NoError(t, c.getProcess(name).checkFreeSpace())
	}
	c.waitUntil("a command is refused", func() bool {
		_, err := c.proposeOnce([]byte("refused"), testTimeout)
		return core.GetKind(err) == core.KindNoSpace
	})
	c.requireState(expected, c.names...)
	full := c.waitForLeader()
	c.disks[full].availableBytes.Store(0)
	for _, name := range c.listOtherNodes(full) {
		c.disks[name].availableBytes.Store(maxReservedBytes)
	}
	expected = c.commitCommand("with one full disk")
	c.disks[full].availableBytes.Store(maxReservedBytes)
	c.requireState(expected, c.names...)
}

func TestOlderOrNewerFormatIsRefused(t *testing.T) {
	t.Parallel()
	for version, remedy := range map[uint32]string{1: "export the files", formatVersion + 1: "upgrade shotfs"} {
		c := newTestCluster(t, 1)
		c.killNodes("a")
		options := c.newOptions("a")
		log, err := openLogStore(options.FileSystem, "/data/"+logDirectory, options.Logger)
		require.NoError(t, err)
		batch := log.database.NewBatch()
		require.NoError(t, writeMessage(batch, []byte(logStateKey), &pb.RaftLogState{FormatVersion: version}))
		require.NoError(t, batch.Commit(pebble.Sync))
		require.NoError(t, log.database.Close())
		_, err = Open(options)
		require.ErrorContains(t, err, remedy)
	}
}

func TestMembershipFollowsConfiguration(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.commitCommand("before")
	removed := c.waitForLeader()
	kept, demoted := c.listOtherNodes(removed)[0], c.listOtherNodes(removed)[1]
	c.setMembers(Member{Name: kept}, Member{Name: demoted, ReadReplica: true}, Member{Name: "x"}, Member{Name: "y"}, Member{Name: "z", ReadReplica: true})
	c.startNodes("x", "y", "z")
	c.waitUntil("the membership matches", func() bool {
		status := c.getProcess(kept).GetStatus()
		return strings.Join(status.Voters, "") == kept+"xy" && strings.Join(status.Learners, "") == demoted+"z"
	})
	c.waitUntilReady(kept, demoted, "x", "y", "z")
	expected := c.commitCommand("after")
	c.requireNoRead(removed)
	c.restartNodes(kept, "x", "y")
	c.requireState(expected, kept, demoted, "x", "y", "z")
}

func TestCheckpointDownloadResumesAfterCrash(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	source := c.getProcess("a")
	c.commitCommand("in the checkpoint")
	require.NoError(t, source.compactLog(0))
	c.setMembers(Member{Name: "a"}, Member{Name: "r", ReadReplica: true})
	checkpoint, err := source.exportCheckpoint()
	require.NoError(t, err)
	// The first process receives every table and crashes before it installs them.
	c.startNode("r", func(options *Options) { options.GetMembers = func() []Member { return nil } })
	require.NoError(t, c.getProcess("r").downloadCheckpoint("a", checkpoint))
	c.killNodes("r")
	expected := c.commitCommand("after the checkpoint")
	require.NoError(t, source.compactLog(0))
	require.Equal(t, checkpoint.GetIndex(), source.log.getState().truncated.GetIndex())
	c.disks["a"].injectFault.Store(new(errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, exportDirectory) && strings.HasSuffix(operation.Path, ".sst") {
			return errorfs.ErrInjected
		}
		return nil
	})))
	c.startNodes("r")
	c.requireState(expected, "r")
	c.restartNodes("r")
	c.requireState(expected, "r")
}

func TestTruncatedLogSurvivesPowerLoss(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	var expected chainState
	for c.getProcess("a").log.getState().truncated.GetIndex() == 0 {
		expected = c.commitCommand(strings.Repeat("x", 1<<20))
		require.NoError(t, c.getProcess("a").compactLogIfDue())
		require.Less(t, expected.Count, uint64(200), "the log is never truncated")
	}
	require.NoError(t, c.getProcess("a").compactLog(0))
	c.restartNodes("a")
	c.requireState(expected, "a")
}

func containsBytes(fileSystem vfs.FS, path string, pattern []byte) bool {
	if names, err := fileSystem.List(path); err == nil {
		return slices.ContainsFunc(names, func(name string) bool { return containsBytes(fileSystem, fileSystem.PathJoin(path, name), pattern) })
	}
	file, err := fileSystem.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	content, _ := io.ReadAll(file)
	return bytes.Contains(content, pattern)
}

func TestEraseDeletedData(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	group, confined := c.getProcess("a"), rand.Text()
	c.commitCommand(confined)
	_, err := group.exportCheckpoint()
	require.NoError(t, err)
	c.commitCommand("overwrites the value")
	require.True(t, containsBytes(c.disks["a"], "/data", []byte(confined)))
	require.NoError(t, group.EraseDeletedData(t.Context(), []byte{1}))
	c.waitUntil("no file holds the value", func() bool { return !containsBytes(c.disks["a"], "/data", []byte(confined)) })
	expected := c.commitCommand(strings.Repeat("reuses the emptied file", 1<<16))
	c.restartNodes("a")
	c.requireState(expected, "a")
}
