package namespace

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (s *testSite) newSnapshotCreation(path, name string) *pb.CreateSnapshot {
	return &pb.CreateSnapshot{Directory: s.statPath(path).Id, Name: []byte(name), Nonce: s.random.Uint64()}
}

func (s *testSite) beginSnapshot(request *pb.CreateSnapshot) *pb.Snapshot {
	s.requireSuccess(request)
	return mustGet(s.newView().GetSnapshotByName(core.InodeID(request.Directory), request.Name))
}

func (s *testSite) finishSnapshot(snapshot *pb.Snapshot) *pb.Snapshot {
	s.replicateAll()
	s.requireSuccess(&pb.FinishSnapshot{Directory: snapshot.Directory, Id: snapshot.Id})
	s.replicateAll()
	return snapshot
}

func (s *testSite) createSnapshot(path, name string) *pb.Snapshot {
	return s.finishSnapshot(s.beginSnapshot(s.newSnapshotCreation(path, name)))
}

func (s *testSite) lookUpInSnapshot(snapshot *pb.Snapshot, names ...string) *pb.Inode {
	view, node := mustGet(s.newView().OpenSnapshot(snapshot.Id)), &pb.Inode{Id: snapshot.Directory}
	for _, name := range names {
		node = mustGet(view.Lookup(core.InodeID(node.Id), []byte(name), true))
	}
	return node
}

// The owner of the file overwrites and expires it after the marker, before it learns that its directory was moved into the tree.
func TestPendingSnapshotKeepsWhatAConcurrentMoveBringsIn(t *testing.T) {
	c := newTestCluster(t)
	c.lon.applyPolicy("{match: /**, keep_versions: 0}")
	c.lon.makeDirectories("/show")
	c.replicateAll()
	c.mum.makeDirectories("/show/shots", "/incoming", "/incoming/outer")
	c.replicateAll()
	c.van.makeDirectories("/incoming/outer/inner")
	frame := c.van.saveFrame("/incoming/outer/inner/frame")
	c.replicateAll()

	c.mum.requireSuccess(c.mum.newRename("/incoming/outer", "/show/shots/outer"))
	snapshot := c.lon.beginSnapshot(c.lon.newSnapshotCreation("/show", "s"))
	c.van.importFrom(c.lon)
	require.NotNil(t, c.van.statPath("/incoming/outer"))
	c.van.saveFrame("/incoming/outer/inner/frame")
	c.van.requireSuccess(c.van.newExpiry())

	c.lon.finishSnapshot(snapshot)
	c.expireEverything()
	require.Equal(t, frame.Id, c.mum.lookUpInSnapshot(snapshot, "shots", "outer", "inner", "frame").Version.Chunks[0].Id)
}

func TestSnapshotKeepsTheContentOfAGrowingFile(t *testing.T) {
	c := newTestCluster(t)
	var expected string
	snapshotByContent := map[string]*pb.Snapshot{}
	for index := range 3 * minMergeChunkCount { // Later appends replace the last chunk.
		commit := c.lon.newAppend("/log", fmt.Sprintln(index))
		commit.Version.Intermediate = index%5 == 0
		c.lon.requireSuccess(commit)
		if expected += fmt.Sprintln(index); index%2 == 0 {
			snapshotByContent[expected] = c.lon.createSnapshot("/", fmt.Sprint(index))
		}
	}
	c.lon.requireSuccess(c.lon.newRemove("/log"))
	c.expireEverything()
	c.stabilizeAll()
	for expected, snapshot := range snapshotByContent {
		var content []byte
		for _, chunk := range c.van.lookUpInSnapshot(snapshot, "log").Version.Chunks {
			content = append(content, chunk.InlineData...)
		}
		require.Equal(t, expected, string(content))
	}
}

func TestExpiredFileOfASnapshotIsPlacedButNotRestorable(t *testing.T) {
	c := newTestCluster(t)
	frame := c.lon.saveFrame("/frame")
	id, changes := c.lon.getInodeID("/frame"), c.lon.newLocationChanges("/frame", core.LocationBucket)
	snapshot := c.lon.createSnapshot("/", "s")
	c.lon.requireSuccess(c.lon.newRemove("/frame"))
	c.expireEverything()

	coretest.RequireKind(t, core.KindNotFound, c.lon.newView().CheckNotExpired(id))
	c.lon.requireRefusal(core.KindNotFound, &pb.RestoreEntry{Link: c.lon.makeLink("/frame"), Inode: uint64(id)})
	_, retained, err := c.lon.newView().ListChunks(id)
	require.NoError(t, err)
	require.Equal(t, frame.Id, retained[0].Id)
	c.lon.requireSuccess(&pb.AddLocations{Changes: changes})
	require.Equal(t, lonVanLocations.With(core.LocationBucket), core.GetLocations(c.lon.lookUpInSnapshot(snapshot, "frame").Version.Chunks[0]))
	c.requireConvergence()
}

func TestSnapshotRequestsAreIdempotentAndBounded(t *testing.T) {
	c := newTestCluster(t)
	request := c.van.newSnapshotCreation("/", "s")
	request.KeepUntilTime = c.now + int64(time.Hour)
	abandoned := c.van.beginSnapshot(c.van.newSnapshotCreation("/", "s"))
	snapshot := c.van.beginSnapshot(request)
	c.van.requireRefusal(core.KindConflict, &pb.FinishSnapshot{Directory: abandoned.Directory, Id: abandoned.Id})
	c.van.finishSnapshot(snapshot)
	require.Equal(t, snapshot.Id, c.van.beginSnapshot(request).Id)
	c.van.requireSuccess(&pb.FinishSnapshot{Directory: snapshot.Directory, Id: snapshot.Id, Abort: true})
	c.van.requireRefusal(core.KindExists, c.van.newSnapshotCreation("/", "s"))

	for index := range core.MaxSnapshotCount - 1 {
		c.lon.requireSuccess(c.lon.newSnapshotCreation("/", fmt.Sprint(index)))
	}
	c.lon.requireRefusal(core.KindTooLarge, c.lon.newSnapshotCreation("/", "surplus"))

	deletion := &pb.DeleteSnapshot{Directory: snapshot.Directory, Id: snapshot.Id}
	c.lon.requireRefusal(core.KindNotPermitted, deletion)
	c.advanceTime(time.Hour)
	c.lon.requireSuccess(deletion)
	c.lon.requireSuccess(deletion)
	require.Empty(t, mustGet(c.lon.newView().ListSnapshots(core.RootInode)))
}

func TestSnapshotNeedsClusterVersion5(t *testing.T) {
	c := newTestClusterAt(t, core.ClusterVersion4)
	c.lon.requireRefusal(core.KindUnsupported, c.lon.newSnapshotCreation("/", "s"))
}
