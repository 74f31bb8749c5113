package namespace

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestRefusalsFollowPOSIX(t *testing.T) {
	c := newTestCluster(t)
	s := c.lon
	s.makeDirectories("/full", "/full/child", "/empty", "/removed")
	s.saveFrame("/file")
	mkdirInRemoved, saveInRemoved, moveToRemoved := s.newMkdir("/removed/x"), s.newSave("/removed/x", "x"), s.newRename("/empty", "/removed/x")
	s.requireSuccess(s.newRemove("/removed"))
	newSymlink := func(id uint64, target string) *pb.CreateInode {
		return &pb.CreateInode{Link: s.makeLink("/new"), Inode: id, Type: pb.FileType_FILE_TYPE_SYMLINK, SymlinkTarget: []byte(target)}
	}
	for name, test := range map[string]struct {
		operation proto.Message
		expected  core.ErrorKind
	}{
		"mkdir of an existing name":        {s.newMkdir("/file"), core.KindExists},
		"mkdir in a file":                  {s.newMkdir("/file/x"), core.KindNotDirectory},
		"mkdir in a removed directory":     {mkdirInRemoved, core.KindNotFound},
		"save in a removed directory":      {saveInRemoved, core.KindNotFound},
		"rename into a removed directory":  {moveToRemoved, core.KindNotFound},
		"name over the limit":              {s.newRemoveOfName(strings.Repeat("n", core.MaxNameLength+1)), core.KindNameTooLong},
		"name with a slash":                {s.newRemoveOfName("a/b"), core.KindInvalid},
		"save over a directory":            {s.newSave("/empty", "x"), core.KindIsDirectory},
		"unlink of a missing name":         {s.newRemove("/missing"), core.KindNotFound},
		"unlink of a directory":            {s.newRemoveOfName("empty"), core.KindIsDirectory},
		"rmdir of a file":                  {&pb.RemoveEntry{Link: s.makeLink("/file"), Directory: true}, core.KindNotDirectory},
		"rmdir of a non-empty directory":   {s.newRemove("/full"), core.KindNotEmpty},
		"rename of a missing name":         {s.newRename("/missing", "/new"), core.KindNotFound},
		"rename of a file over directory":  {s.newRename("/file", "/empty"), core.KindIsDirectory},
		"rename of a directory over file":  {s.newRename("/empty", "/file"), core.KindNotDirectory},
		"rename over non-empty directory":  {s.newRename("/empty", "/full"), core.KindNotEmpty},
		"rename over the parent":           {s.newRename("/full/child", "/full"), core.KindNotEmpty},
		"rename into a descendant":         {s.newRename("/full", "/full/child/x"), core.KindInvalid},
		"no_replace over an existing name": {&pb.RenameEntry{Source: s.makeLink("/full"), Destination: s.makeLink("/empty"), NoReplace: true}, core.KindExists},
		"exchange with a missing name":     {&pb.RenameEntry{Source: s.makeLink("/file"), Destination: s.makeLink("/new"), Exchange: true}, core.KindNotFound},
		"exchange with an ancestor":        {&pb.RenameEntry{Source: s.makeLink("/full/child"), Destination: s.makeLink("/full"), Exchange: true}, core.KindInvalid},
		"hard link to a directory":         {s.newHardLink("/empty", "/new"), core.KindNotPermitted},
		"empty symlink target":             {newSymlink(s.allocateInode(), ""), core.KindInvalid},
		"inode ID of another lease":        {newSymlink(c.van.allocateInode(), "x"), core.KindInvalid},
		"inode ID in use":                  {newSymlink(s.statPath("/file").Id, "x"), core.KindInvalid},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := s.submitMutation(s.newMutation(test.operation))
			coretest.RequireKind(t, test.expected, err)
		})
	}
	c.requireConvergence()
}

func (s *testSite) newRemoveOfName(name string) *pb.RemoveEntry {
	return &pb.RemoveEntry{Link: &pb.Link{Parent: rootInode, Name: []byte(name)}}
}

func TestListingDuringDeletionReturnsEachNameOnce(t *testing.T) {
	s := newTestCluster(t).lon
	s.makeDirectories("/shot")
	var expected, listed []string
	for index := range 50 {
		expected = append(expected, fmt.Sprintf("\xff frame.%04d", index))
		s.saveFrame("/shot/" + expected[index])
	}
	var afterName []byte
	for hasMore := true; hasMore; {
		entries, more, err := s.newView().ListEntries(s.getInodeID("/shot"), afterName, 7, DetailChunks)
		require.NoError(t, err)
		for _, entry := range entries {
			require.Len(t, entry.Inode.Version.Chunks, 1)
			afterName, listed = entry.Name, append(listed, string(entry.Name))
			s.requireSuccess(s.newRemove("/shot/" + string(entry.Name)))
		}
		hasMore = more
	}
	require.Equal(t, expected, listed)
	s.requireSuccess(s.newRemove("/shot"))
}

func TestExchangeSwapsDirectoryAndFile(t *testing.T) {
	c := newTestCluster(t)
	c.van.makeDirectories("/a", "/a/directory")
	c.lon.requireSuccess(c.lon.newSave("/file", "content"))
	exchange := c.lon.newRename("/file", "/a/directory")
	exchange.Exchange = true
	c.lon.requireSuccess(exchange)
	c.requireConvergence()
	require.Equal(t, "content", c.mum.readInline("/a/directory"))
	require.EqualValues(t, 2, c.mum.statPath("/a").LinkCount)
	require.EqualValues(t, 4, c.mum.statPath("/").LinkCount)
}

func TestReservationExcludesOtherClientsUntilItEnds(t *testing.T) {
	c := newTestCluster(t)
	c.lon.makeDirectories("/shot")
	c.replicateAll()
	reserve := &pb.ReserveName{Link: c.van.makeLink("/shot/frame")}
	newExclusiveCommit := func(s *testSite) *pb.CommitFile {
		return s.newInlineCommit("/shot/frame", "x", pb.CommitMode_COMMIT_MODE_EXCLUSIVE)
	}
	c.van.requireSuccess(reserve)
	c.van.requireRefusal(core.KindExists, reserve)
	c.mum.requireRefusal(core.KindExists, reserve)
	c.mum.requireRefusal(core.KindExists, newExclusiveCommit(c.mum))
	c.mum.requireRefusal(core.KindExists, c.mum.newMkdir("/shot/frame"))
	c.mum.requireRefusal(core.KindNotEmpty, c.mum.newRemove("/shot"))

	c.van.requireSuccess(&pb.ReserveName{Link: reserve.Link, Cancel: true})
	c.mum.requireSuccess(reserve)
	c.mum.endLease()
	c.replicateAll()
	c.van.requireSuccess(reserve)
	c.van.requireSuccess(newExclusiveCommit(c.van))
	c.van.requireSuccess(c.van.newRemove("/shot/frame"))
	c.van.requireSuccess(c.van.newRemove("/shot"))
	c.requireConvergence()
}

func TestHardLinkedFileKeepsItsOwnOwner(t *testing.T) {
	c := newTestCluster(t)
	c.lon.requireSuccess(c.lon.newSave("/original", "one"))
	c.van.makeDirectories("/van")
	c.van.requireSuccess(c.van.newHardLink("/original", "/van/link"))
	require.Equal(t, []string{"/original", "/van/link"}, mustGet(c.van.newView().GetPaths(c.van.getInodeID("/original"))))

	c.van.requireSuccess(c.van.newSave("/van/link", "two"))
	require.Equal(t, "two", c.van.readInline("/original"))
	c.van.requireSuccess(c.van.newRename("/original", "/van/link"))
	require.EqualValues(t, 2, c.van.statPath("/original").LinkCount)
	require.EqualValues(t, c.lon.id, c.van.statPath("/van/link").OwnerSite)

	c.van.requireSuccess(c.van.newRemove("/original"))
	remaining := c.van.statPath("/van/link")
	require.EqualValues(t, 1, remaining.LinkCount)
	require.EqualValues(t, c.van.id, remaining.OwnerSite)
	require.Zero(t, c.van.requireSuccess(c.van.newRemove("/van/link")).Inode.LinkCount)
	c.requireConvergence()
}

func TestXattrConditionsAndLimits(t *testing.T) {
	s := newTestCluster(t).lon
	newSet := func(name string, size int, condition pb.XattrCondition) *pb.SetAttributes {
		xattrs := []*pb.Xattr{{Name: []byte(name), Value: make([]byte, size)}}
		return &pb.SetAttributes{Inode: rootInode, Attributes: &pb.AttributeChange{SetXattrs: xattrs, XattrCondition: condition}}
	}
	for _, name := range []string{"user.c", "user.a", "user.b"} {
		s.requireSuccess(newSet(name, core.MaxXattrValueSize, pb.XattrCondition_XATTR_CONDITION_ABSENT))
	}
	s.requireRefusal(core.KindExists, newSet("user.a", 1, pb.XattrCondition_XATTR_CONDITION_ABSENT))
	s.requireRefusal(core.KindNoAttribute, newSet("user.d", 1, pb.XattrCondition_XATTR_CONDITION_PRESENT))
	s.requireRefusal(core.KindTooLarge, newSet("user.a", core.MaxXattrValueSize+1, pb.XattrCondition_XATTR_CONDITION_NONE))
	s.requireRefusal(core.KindNoSpace, newSet("user.d", core.MaxXattrValueSize, pb.XattrCondition_XATTR_CONDITION_NONE))

	root := s.requireSuccess(&pb.SetAttributes{Inode: rootInode, Attributes: &pb.AttributeChange{RemoveXattrs: [][]byte{[]byte("user.b")}}}).Inode
	require.Len(t, root.Xattrs, 2)
	require.Equal(t, "user.a user.c", fmt.Sprintf("%s %s", root.Xattrs[0].Name, root.Xattrs[1].Name))
}

func TestResultReportsEventsAndChangedDirectories(t *testing.T) {
	c := newTestCluster(t)
	c.lon.makeDirectories("/old")
	id := c.lon.getInodeID("/old")
	c.lon.requireSuccess(c.lon.newSave("/old/manifest", "content"))
	c.lon.requireSuccess(c.lon.newRename("/old", "/new"))
	c.lon.requireSuccess(c.lon.newRemove("/new/manifest"))
	c.lon.requireSuccess(&pb.SetAttributes{Inode: uint64(id), Attributes: &pb.AttributeChange{Mode: new(uint32(0o700))}})

	result := c.van.requireApply(&pb.ImportCommand{Records: mustGet(c.lon.newView().GetRecords(c.lon.id, 0, 1<<20, c.van.id))})
	var events []string
	for _, record := range result.Records {
		for _, e := range record.Events {
			events = append(events, fmt.Sprintf("%v %s from=%s version=%d size=%d", e.Type, e.Link.Name, e.PreviousLink.GetName(), e.VersionNumber, e.Size))
		}
	}
	require.Equal(t, []string{
		"WATCH_EVENT_TYPE_SAVED old from= version=0 size=0",
		"WATCH_EVENT_TYPE_SAVED manifest from= version=1 size=7",
		"WATCH_EVENT_TYPE_RENAMED new from=old version=0 size=0",
		"WATCH_EVENT_TYPE_REMOVED manifest from= version=1 size=7",
	}, events)
	require.Equal(t, []core.InodeID{id, id}, result.ChangedDirectories, "expected the rename and the chmod")
	require.Equal(t, []core.InodeID{id}, ListChangedInodes(result.Records[2]))
}
