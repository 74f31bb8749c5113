package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/tallowmere/shotfs/proto/pb"
)

func enableForcedRecovery(options *Options) { options.ForceRecovery = true }

// commitAndRollBack commits a command while the lagging nodes are isolated, so that only
// a bare majority has it. It then stops node a and gives it its disk from before the command.
func (c *testCluster) commitAndRollBack(lagging ...string) chainState {
	c.requireState(c.commitCommand("on every disk"), c.names...)
	oldDisk := c.disks["a"].copySyncedData()
	for _, name := range lagging {
		c.setIsolated(name, true)
	}
	expected := c.commitCommand("on a bare majority")
	c.killNodes("a")
	c.disks["a"] = oldDisk
	return expected
}

func TestOldDiskDoesNotVote(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	expected := c.commitAndRollBack("c")
	c.setIsolated("b", true)
	c.setIsolated("c", false)
	c.startNodes("a")
	c.requireNoRead("a")
	c.requireNoRead("c")
	c.setIsolated("b", false)
	c.requireState(expected, c.names...)
}

func TestRecoveryNeedsFourOfFiveAndAdoptsTheBestLog(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5)
	expected := c.commitAndRollBack("b", "c")
	c.killNodes("b", "c", "d", "e")
	c.setIsolated("b", false)
	c.setIsolated("c", false)
	c.startNodes("a", "b", "c")
	c.requireNoRead("a")
	c.startNodes("d")
	c.requireState(expected, "a", "b", "c", "d")
	c.startNodes("e")
	c.waitUntilReady(c.names...)
	c.requireState(expected, "e")
}

func TestRestartedVoterRejoinsUnderNewID(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	before, err := c.getProcess("a").getReport()
	require.NoError(t, err)
	expected := c.commitAndRollBack()
	c.startNodes("a")
	c.waitUntilReady(c.names...)
	after, err := c.getProcess("a").getReport()
	require.NoError(t, err)
	require.Empty(t, findName(after.GetMembership(), before.GetId()))
	require.Len(t, after.GetMembership().GetVoters(), 3)
	c.killNodes("b")
	c.requireState(expected, "a", "c")
}

func TestEmptyDisk(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	for _, name := range c.names {
		expected := c.commitCommand("before erasing " + name)
		c.killNodes(name)
		delete(c.disks, name)
		c.startNodes(name)
		c.waitUntilReady(c.names...)
		c.requireState(expected, c.names...)
		// The first node replays the log. The others need a checkpoint.
		for _, name := range c.names {
			require.NoError(t, c.getProcess(name).compactLog(0))
		}
	}
}

func TestEmptyDisksNeverFoundAnEmptySite(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	expected := c.commitCommand("before")
	c.requireState(expected, "c")
	c.killNodes(c.names...)
	delete(c.disks, "a")
	delete(c.disks, "b")
	c.startNodes("a", "b")
	c.requireNoRead("a")
	c.startNodes("c")
	c.requireNoRead("c")
	c.killNodes("a")
	c.startNode("a", enableForcedRecovery)
	c.requireState(expected, c.names...)
}

func TestPowerLossOfEveryVoter(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	expected := c.commitCommand("before")
	c.restartNodes(c.names...)
	c.requireState(expected, c.names...)
	expected = c.commitCommand("between")
	c.killNodes(c.names...)
	delete(c.disks, "a")
	c.startNodes(c.names...)
	c.requireState(expected, c.names...)
}

func TestForcedRecoveryRefusesDivergedNode(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.requireState(c.commitCommand("kept"), "c")
	c.killNodes("c")
	c.requireState(c.commitCommand("lost"), "a", "b")
	c.requireState(c.commitCommand("stores the commit index"), "a", "b")
	c.killNodes("a", "b")
	c.startNode("c", enableForcedRecovery)
	expected := c.commitCommand("after the recovery")
	require.EqualValues(t, 2, expected.Count)
	delete(c.disks, "b")
	c.startNodes("a", "b")
	require.ErrorIs(t, <-c.getProcess("a").exited, errDiverged)
	c.waitUntilReady("b", "c")
	c.requireState(expected, "b", "c")
}

func TestFencedNodeHonorsOnlyTheLatestRecovery(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.killNodes(c.names...)
	c.startNodes("a")
	group := c.getProcess("a")
	term := group.log.getState().term + 10
	plan := &recoveryPlan{voters: c.names}
	var memberships []*pb.RaftMembership
	for _, term := range []uint64{term, term + 1} {
		report, err := group.fenceReplica(term)
		require.NoError(t, err)
		memberships = append(memberships, plan.buildMembership(term, map[string]uint64{"a": report.GetId()}))
	}
	require.Error(t, group.resumeReplica(memberships[0], false))
	require.NoError(t, group.resumeReplica(memberships[1], false))
	var state raft.StateType
	group.updateReplica(func(r *replica) {
		for range 2 * electionTicks {
			r.advanceClock()
		}
		state = r.node.BasicStatus().RaftState
	})
	require.Equal(t, raft.StateFollower, state, "only the coordinator may campaign")
	c.restartNodes("a")
	_, err := c.getProcess("a").fenceReplica(term + 1)
	require.ErrorContains(t, err, "already reached")
}

func TestJoinerAheadOfTheLeadersDiskHasNotDiverged(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	c.commitCommand("first")
	leader := c.getProcess("a")
	report, err := leader.getReport()
	require.NoError(t, err)
	report.Committed = &pb.RaftPosition{Term: report.GetTerm(), Index: report.GetLast().GetIndex() + 100}
	response, err := leader.acceptJoinRequest(report)
	require.ErrorContains(t, err, "has not yet written")
	require.False(t, response.GetDiverged())
}
