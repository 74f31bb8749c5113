package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestRequiredObjects(t *testing.T) {
	s := newTestCluster(t).lon
	s.makeDirectories("/a", "/a/c", "/b", "/b/d", "/b/d/e")
	s.saveFrame("/a/file")
	s.saveFrame("/a/linked")
	s.requireSuccess(s.newHardLink("/a/linked", "/b/linked"))
	for name, test := range map[string]struct {
		operation proto.Message
		expected  []string
	}{
		"save":                              {s.newSave("/a/file", "x"), []string{"/a"}},
		"mkdir":                             {s.newMkdir("/a/new"), []string{"/a"}},
		"unlink":                            {s.newRemove("/a/file"), []string{"/a"}},
		"rename of a file in place":         {s.newRename("/a/file", "/a/new"), []string{"/a", "name of /a/file"}},
		"rename of a directory in place":    {s.newRename("/a/c", "/a/new"), []string{"/a", "name of /a/c"}},
		"save of a hard-linked file":        {s.newSave("/b/linked", "x"), []string{"/a/linked"}},
		"unlink of a hard-linked file":      {s.newRemove("/b/linked"), []string{"/b", "/a/linked"}},
		"rmdir":                             {s.newRemove("/a/c"), []string{"/a", "/a/c"}},
		"rmdir of a directory with entries": {s.newRemove("/b/d"), []string{"/b/d", "name of /b/d"}},
		"link":                              {s.newHardLink("/a/file", "/b/new"), []string{"/b", "name of /a/file"}},
		"move of a file":                    {s.newRename("/a/file", "/b/d/e/new"), []string{"/b/d/e", "name of /a/file"}},
		"move of a directory":               {s.newRename("/a/c", "/b/d/e/new"), []string{"name of /a/c", "move of /a/c", "move of /b", "move of /b/d", "/b/d/e", "move of /b/d/e"}},
		"move of a directory to ancestors":  {s.newRename("/b/d/e", "/new"), []string{"/", "name of /b/d/e", "move of /b/d/e"}},
		"policy":                            {&pb.ApplyPolicy{}, []string{"/"}},
		"lease":                             {&pb.GrantLease{}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			var paths []string
			for _, object := range mustGet(s.newView().GetRequiredObjects(s.newMutation(test.operation))) {
				prefix := map[pb.Right]string{pb.Right_RIGHT_NAME: "name of ", pb.Right_RIGHT_MOVE: "move of "}[object.Right]
				paths = append(paths, prefix+mustGet(s.newView().GetPaths(object.Inode))[0])
			}
			require.Equal(t, test.expected, paths)
		})
	}
}

func TestRenameCycle(t *testing.T) {
	// Each site owns the directory that it moves and both parents, but not an ancestor of the destination.
	c := newTestCluster(t)
	c.lon.makeDirectories("/a")
	c.van.makeDirectories("/b", "/b/d", "/a/c")
	c.replicateAll()
	c.lon.makeDirectories("/b/d/e")
	c.replicateAll()
	first, second := c.lon.newRename("/a", "/b/d/e/a"), c.van.newRename("/b/d", "/a/c/d")
	c.lon.requireSuccess(first)
	c.van.requireRefusal(core.KindInvalid, second)
	c.requireConvergence()
	require.EqualValues(t, c.van.id, c.mum.statPath("/b/d").OwnerSite, "expected the borrowed ancestor back at its home")
}

func TestRmdirSeesConcurrentCreateAtTheDirectorysOwner(t *testing.T) {
	c := newTestCluster(t)
	c.van.makeDirectories("/shot")
	c.van.saveFrame("/shot/frame")
	require.Nil(t, c.lon.statPath("/shot/frame"))
	c.lon.requireRefusal(core.KindNotEmpty, c.lon.newRemove("/shot"))
	c.requireConvergence()
}

func TestDirectoryRenameCommutesWithChangesInsideIt(t *testing.T) {
	c := newTestCluster(t)
	c.van.makeDirectories("/shot")
	c.van.saveFrame("/shot/first")
	c.lon.requireApply(c.lon.newMutation(c.lon.newRename("/shot", "/final")))
	c.van.saveFrame("/shot/second")
	c.requireConvergence()
	require.Nil(t, c.mum.statPath("/shot"))
	require.NotNil(t, c.mum.statPath("/final/second"))
}

func TestRemovalFromAForeignDirectoryCommutesWithItsOwnersChanges(t *testing.T) {
	c := newTestCluster(t)
	c.van.makeDirectories("/published")
	c.lon.saveFrame("/frame")
	name := ObjectID{Inode: core.InodeID(c.lon.statPath("/frame").Id), Right: pb.Right_RIGHT_NAME}
	c.lon.requireApply(name.NewLoan(c.van.id))
	c.replicateAll()
	previousTime := c.van.statPath("/").ModifyTime
	c.van.requireApply(c.van.newMutation(c.van.newRename("/frame", "/published/frame")))
	require.NotEqual(t, previousTime, c.van.statPath("/").ModifyTime)
	require.NotEmpty(t, c.lon.applyStep(c.lon.newMutation(c.lon.newRemove("/frame"))).Required)
	c.lon.saveFrame("/other")
	c.lon.requireSuccess(c.lon.newRemove("/other"))
	c.requireConvergence()

	c.van.returnBorrowed()
	c.lon.returnBorrowed()
	c.requireConvergence()
	view := c.mum.newView()
	require.False(t, view.hasPrefix(tableBorrowed.makeKey()))
	var removedNames []string
	for _, entry := range view.scanHistory(view.loadInode(rootInode), 0) {
		removedNames = append(removedNames, string(entry.GetRemoval().GetName()))
	}
	require.ElementsMatch(t, []string{"frame", "other"}, removedNames)
}

func TestBorrowedDirectoryAcceptsChangesAndKeepsItsHome(t *testing.T) {
	c := newTestCluster(t)
	c.lon.requireApply(&pb.TransferCommand{Inodes: []uint64{rootInode}, Site: uint32(c.van.id), Borrow: true})
	c.replicateAll()
	c.van.requireApply(&pb.TransferCommand{Inodes: []uint64{rootInode}, Site: uint32(c.mum.id), Borrow: true})
	c.replicateAll()
	c.mum.requireApply(c.lon.newMutation(c.lon.newSave("/manifest", "x")))
	require.Equal(t, []Object{{Inode: core.RootInode, Owner: c.mum.id, Home: c.lon.id}}, mustGet(c.mum.newView().ListBorrowed(c.mum.id)))
	c.mum.returnBorrowed()
	c.requireConvergence()
	require.Empty(t, mustGet(c.lon.newView().ListBorrowed(c.lon.id)))
	require.EqualValues(t, c.lon.id, c.lon.statPath("/manifest").OwnerSite)
}

func TestNewDirectoryBelongsToTheCallerUnlessARuleNamesAnOwner(t *testing.T) {
	c := newTestCluster(t)
	c.van.applyPolicy("{name: lighting, match: /shot/lighting/**, owner: mum}")
	c.van.makeDirectories("/other", "/shot", "/shot/lighting")
	require.EqualValues(t, c.van.id, c.van.statPath("/shot").OwnerSite)
	require.EqualValues(t, c.mum.id, c.van.statPath("/shot/lighting").OwnerSite)
	require.Equal(t, core.NewLocationSet(2), mustGet(c.van.newView().GetSubtreeOwners(t.Context(), c.van.getInodeID("/other"))))
	require.Equal(t, core.NewLocationSet(2, 3), mustGet(c.van.newView().GetSubtreeOwners(t.Context(), c.van.getInodeID("/shot"))))
	require.Equal(t, lonVanLocations, mustGet(c.van.newView().GetAncestorOwners(c.van.getInodeID("/shot/lighting"))))
}

func TestSetOwnerSpansSeveralOwners(t *testing.T) {
	c := newTestCluster(t)
	c.van.makeDirectories("/shot")
	c.van.requireSuccess(&pb.SetOwner{Inodes: []uint64{rootInode, c.van.statPath("/shot").Id}, Site: uint32(c.mum.id)})
	require.Equal(t, core.NewLocationSet(3), mustGet(c.van.newView().GetSubtreeOwners(t.Context(), core.RootInode)))
}

func TestOnlyTheOwnerTransfers(t *testing.T) {
	c := newTestCluster(t)
	require.Empty(t, c.van.requireApply(&pb.TransferCommand{Inodes: []uint64{rootInode}, Site: uint32(c.van.id)}).Records)
}

func TestHeirTakesWhatTheRetiredSiteOwnedOrWasBeingHanded(t *testing.T) {
	c := newTestCluster(t)
	c.van.makeDirectories("/owned")
	c.van.saveFrame("/frame")
	c.van.requireSuccess(c.van.newLock("/frame", pb.LockType_LOCK_TYPE_EXCLUSIVE, 0, 0))
	coretest.RequireKind(t, core.KindInvalid, c.mum.applyStep(&pb.RetireSite{Site: uint32(c.van.id), Heir: uint32(c.mum.id)}).Refusal)

	c.retireSite(c.van, c.mum)
	c.lon.requireApply(&pb.TransferCommand{Inodes: []uint64{rootInode}, Site: uint32(c.van.id)})
	c.requireConvergence()
	require.EqualValues(t, c.mum.id, c.lon.statPath("/").OwnerSite)
	require.EqualValues(t, c.mum.id, c.lon.statPath("/owned").OwnerSite)
	require.Equal(t, lonLocations, core.GetLocations(c.lon.getFirstChunk("/frame")))
	require.Nil(t, c.lon.requireSuccess(c.lon.newLock("/frame", pb.LockType_LOCK_TYPE_EXCLUSIVE, 0, 0)).ConflictingLock)

	lateRecords := c.van.requireApply(c.van.newMutation(c.van.newMkdir("/owned/late"))).Records
	require.Empty(t, c.lon.requireApply(&pb.ImportCommand{Records: lateRecords}).Records)
}

func TestHardLinkedFileGetsTheOwnerOfItsRemainingName(t *testing.T) {
	c := newTestCluster(t)
	c.van.makeDirectories("/van")
	c.van.saveFrame("/van/file")
	c.van.requireSuccess(c.van.newHardLink("/van/file", "/file"))
	c.van.requireSuccess(c.van.newRename("/van/file", "/van/moved"))
	c.replicateAll()
	require.EqualValues(t, c.van.id, c.mum.statPath("/file").OwnerSite)
	c.van.requireSuccess(c.van.newRemove("/van/moved"))
	c.requireConvergence()
	require.EqualValues(t, c.lon.id, c.mum.statPath("/file").OwnerSite)
	c.lon.requireSuccess(c.lon.newRename("/file", "/van/file"))
	c.requireConvergence()
	require.EqualValues(t, c.van.id, c.mum.statPath("/van/file").OwnerSite)
}

func TestMoveOfOwnTreeNeedsNoAncestorOfTheDestination(t *testing.T) {
	c := newTestCluster(t)
	c.van.makeDirectories("/show")
	c.replicateAll()
	c.lon.makeDirectories("/take", "/take/frames", "/show/comp")
	c.lon.saveFrame("/take/frames/frame")
	c.replicateAll()
	move, opposedMove := c.lon.newRename("/take", "/show/comp/take"), c.van.newRename("/show", "/take/frames/show")
	name := ObjectID{Inode: c.lon.getInodeID("/take/frames/frame"), Right: pb.Right_RIGHT_NAME}
	c.lon.requireApply(name.NewLoan(c.van.id))
	require.NotEmpty(t, c.lon.applyStep(c.lon.newMutation(move)).Required, "van could exchange the frame for a directory")
	c.replicateAll()
	c.van.returnBorrowed()
	c.replicateAll()
	require.Len(t, c.lon.requireApply(c.lon.newMutation(move)).Records, 1)
	c.van.requireRefusal(core.KindInvalid, opposedMove)
	c.requireConvergence()
}
