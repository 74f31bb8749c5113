package namespace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// startTree stages a directory at treePath, and returns the request that publishes it.
func (s *testSite) startTree(treePath string) *pb.PublishTree {
	start := s.newMkdir(treePath)
	mutation := s.newMutation(start)
	mutation.Operation = &pb.Mutation_StartTree{StartTree: start}
	mustGet(s.submitMutation(mutation))
	return &pb.PublishTree{Tree: &pb.StagedTree{Link: start.Link, Inode: start.Inode}, Path: []byte(treePath)}
}

func (s *testSite) newStagedFile(parent uint64, name string, locations core.LocationSet) *pb.CommitFile {
	return &pb.CommitFile{
		Link: &pb.Link{Parent: parent, Name: []byte(name)}, Inode: s.allocateInode(), Mode: pb.CommitMode_COMMIT_MODE_EXCLUSIVE,
		Version: s.newVersion(s.newChunk(name, locations)),
	}
}

var lonAndVan = core.NewLocationSet(1, 2)

// fillTree creates the files f and d/g.
func (s *testSite) fillTree(tree *pb.StagedTree) {
	directory := &pb.CreateInode{Link: &pb.Link{Parent: tree.Inode, Name: []byte("d")}, Inode: s.allocateInode(), Type: pb.FileType_FILE_TYPE_DIRECTORY}
	s.requireSuccess(&pb.CreateEntries{Inodes: []*pb.CreateInode{directory}})
	s.requireSuccess(&pb.CreateEntries{Files: []*pb.CommitFile{s.newStagedFile(tree.Inode, "f", lonAndVan), s.newStagedFile(directory.Inode, "g", lonAndVan)}})
}

func TestStagedTreeAppearsInOneRecord(t *testing.T) {
	c := newTestCluster(t)
	c.lon.makeDirectories("/parent")
	c.replicateAll()
	publish := c.van.startTree("/parent/tree")
	c.van.fillTree(publish.Tree)
	c.requireConvergence()
	require.Nil(t, c.mum.statPath("/parent/tree"))
	require.Empty(t, mustGet(c.mum.newView().ListLinks(core.InodeID(publish.Tree.Inode))))
	require.Empty(t, mustGet(c.lon.newView().ListOrphanedTrees(c.lon.id)))
	c.lon.requireRefusal(core.KindNotEmpty, &pb.RemoveEntry{Link: c.lon.makeLink("/parent"), Directory: true})
	c.mum.requireRefusal(core.KindConflict, publish)

	c.van.requireSuccess(publish)
	c.van.requireSuccess(publish) // As after a lost response.
	c.requireConvergence()
	require.NotNil(t, c.mum.statPath("/parent/tree/d/g"))
	c.van.requireRefusal(core.KindNotFound, publish.Tree)
}

func TestStagedTreeIsNotPublishedOverAnotherNameOrAfterAMove(t *testing.T) {
	c := newTestCluster(t)
	c.lon.makeDirectories("/parent")
	taken, moved := c.lon.startTree("/parent/taken"), c.lon.startTree("/parent/moved")
	c.lon.makeDirectories("/parent/taken")
	c.lon.requireRefusal(core.KindExists, taken)
	c.lon.requireSuccess(c.lon.newRename("/parent", "/other"))
	c.lon.requireRefusal(core.KindNotFound, moved)
	c.requireConvergence()
}

func TestStagedTreeHasTheResidencyOfItsFinalPath(t *testing.T) {
	c := newTestCluster(t)
	c.lon.applyPolicy("{match: /tree/**, confine_to: [lon, mum]}")
	root := c.lon.startTree("/tree").Tree.Inode
	c.lon.requireRefusal(core.KindUnprotected, &pb.CreateEntries{Files: []*pb.CommitFile{c.lon.newStagedFile(root, "f", lonAndVan)}})
	c.lon.requireSuccess(&pb.CreateEntries{Files: []*pb.CommitFile{c.lon.newStagedFile(root, "f", core.NewLocationSet(1, 3))}})
}

func TestCreateEntriesRefusesDependentParts(t *testing.T) {
	c := newTestCluster(t)
	root := c.lon.startTree("/tree").Tree.Inode
	for _, corrupt := range []func(first, second *pb.CommitFile){
		func(first, second *pb.CommitFile) { second.Link = first.Link },
		func(first, second *pb.CommitFile) { second.Inode = first.Inode },
		func(first, second *pb.CommitFile) { second.Version.Chunks = first.Version.Chunks },
		func(_, second *pb.CommitFile) { second.Mode = pb.CommitMode_COMMIT_MODE_APPEND },
		func(_, second *pb.CommitFile) { second.Version.Id = 0 },
	} {
		files := []*pb.CommitFile{c.lon.newStagedFile(root, "f", lonAndVan), c.lon.newStagedFile(root, "g", lonAndVan)}
		corrupt(files[0], files[1])
		c.lon.requireRefusal(core.KindInvalid, &pb.CreateEntries{Files: files})
	}
	require.Empty(t, mustGet(c.lon.newView().ListLeafRemovals(core.InodeID(root), 10)))
	c.requireConvergence()
}

func TestOrphanedTreeIsRemovedAndFreed(t *testing.T) {
	c := newTestCluster(t)
	c.lon.makeDirectories("/parent")
	c.replicateAll()
	publish := c.van.startTree("/parent/tree")
	c.van.fillTree(publish.Tree)
	c.van.endLease()
	c.replicateAll()
	require.Empty(t, mustGet(c.van.newView().ListOrphanedTrees(c.van.id)), "only the parent's owner collects a tree")
	for _, isAbandoned := range []bool{false, true} {
		orphans := mustGet(c.lon.newView().ListOrphanedTrees(c.lon.id))
		require.Len(t, orphans, 1)
		require.Equal(t, isAbandoned, orphans[0].IsAbandoned)
		c.lon.requireSuccess(orphans[0].StagedTree)
		c.requireConvergence()
	}
	for range 3 {
		for _, removal := range mustGet(c.lon.newView().ListLeafRemovals(core.InodeID(publish.Tree.Inode), 1)) {
			c.lon.requireSuccess(removal)
		}
	}
	c.lon.requireSuccess(publish.Tree)
	c.requireConvergence()
	deleted, _, err := c.lon.newView().ListDeletedEntries(c.lon.getInodeID("/parent"), nil, 10, DetailType)
	require.NoError(t, err)
	require.Empty(t, deleted)
	c.lon.requireSuccess(&pb.RemoveEntry{Link: c.lon.makeLink("/parent"), Directory: true})

	c.advanceTime(25 * time.Hour)
	c.van.renewLease()
	for _, site := range c.sites {
		c.replicateAll()
		site.requireSuccess(site.newExpiry())
	}
	c.stabilizeAll()
	c.requireConvergence()
	require.Len(t, mustGet(c.lon.newView().ListInodes(0, 10, false)), 1)
	require.Len(t, c.lon.listDeletions(), 2)
}

func TestAbandonedTreeCannotBePublished(t *testing.T) {
	c := newTestCluster(t)
	publish := c.van.startTree("/tree")
	c.van.fillTree(publish.Tree)
	c.van.requireSuccess(publish.Tree)
	c.van.requireRefusal(core.KindConflict, publish)
	c.requireConvergence()
}

func TestStagingNeedsClusterVersion5(t *testing.T) {
	c := newTestClusterAt(t, core.ClusterVersion4)
	c.lon.requireRefusal(core.KindUnsupported, &pb.CreateEntries{Inodes: []*pb.CreateInode{c.lon.newMkdir("/d")}})
}

func TestSnapshotShowsOnlyPublishedTrees(t *testing.T) {
	c := newTestCluster(t)
	c.lon.makeDirectories("/parent")
	c.replicateAll()
	published, abandoned := c.van.startTree("/parent/published"), c.van.startTree("/parent/abandoned")
	c.van.fillTree(published.Tree)
	c.van.fillTree(abandoned.Tree)
	c.replicateAll()
	before := c.lon.createSnapshot("/parent", "before")
	c.replicateAll()
	c.van.requireSuccess(published)
	c.van.requireSuccess(abandoned.Tree)
	c.replicateAll()
	after := c.lon.createSnapshot("/parent", "after")
	c.replicateAll()
	for _, root := range []uint64{published.Tree.Inode, abandoned.Tree.Inode, published.Tree.Inode, abandoned.Tree.Inode} {
		for _, removal := range mustGet(c.van.newView().ListLeafRemovals(core.InodeID(root), 10)) {
			c.van.requireSuccess(removal)
		}
	}
	c.van.requireSuccess(abandoned.Tree)
	c.requireConvergence()
	for name, snapshot := range map[string]*pb.Snapshot{"published": before, "abandoned": after} {
		_, err := mustGet(c.mum.newView().OpenSnapshot(snapshot.Id)).Lookup(core.InodeID(snapshot.Directory), []byte(name), false)
		require.True(t, core.IsNotFound(err), "%s: %v", name, err)
	}
	require.NotNil(t, c.mum.lookUpInSnapshot(after, "published", "d", "g"))
	c.expireEverything()
	c.requireConvergence()
	require.NotNil(t, c.mum.lookUpInSnapshot(after, "published", "f"))
}
