package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestCommitByNameChecksTheWriter(t *testing.T) {
	const ownerID, writerID, groupID uint32 = 1, 2, 3
	lon := newTestCluster(t).lon
	setMode := func(path string, mode uint32) {
		lon.requireSuccess(&pb.SetAttributes{Inode: lon.statPath(path).Id, Attributes: &pb.AttributeChange{Mode: &mode, Uid: new(ownerID), Gid: new(groupID)}})
	}
	newSave := func(path string) *pb.CommitFile {
		commit := lon.newSave(path, "new")
		commit.Attributes = &pb.AttributeChange{Mode: new(uint32(0o4777))}
		commit.Writers = []*pb.Writer{{Credentials: &pb.Credentials{Uid: writerID, Gids: []uint32{groupID}}, Access: unix.W_OK, DirectoryAccess: unix.W_OK}}
		return commit
	}
	lon.makeDirectories("/shot")
	lon.requireSuccess(lon.newSave("/shot/file", "old"))
	setMode("/shot", 0o755)
	setMode("/shot/file", 0o644)
	lon.requireRefusal(core.KindPermission, newSave("/shot/file"))
	lon.requireRefusal(core.KindPermission, newSave("/shot/deleted"))
	require.Equal(t, "old", lon.readInline("/shot/file"))

	setMode("/shot/file", 0o6770)
	lon.requireSuccess(newSave("/shot/file"))
	require.Equal(t, "new", lon.readInline("/shot/file"))
	require.EqualValues(t, 0o770, lon.statPath("/shot/file").Mode)

	byInode := newSave("/shot/file")
	byInode.Inode, byInode.Link, byInode.Attributes = lon.statPath("/shot/file").Id, nil, nil
	setMode("/shot/file", 0o4770)
	lon.requireSuccess(byInode)
	require.EqualValues(t, 0o770, lon.statPath("/shot/file").Mode, "setuid was set after the open")
}

func TestOwnerChecksTheCaller(t *testing.T) {
	const ownerID, callerID uint32 = 1, 2
	lon := newTestCluster(t).lon
	newChange := func(path string, change *pb.AttributeChange) *pb.SetAttributes {
		return &pb.SetAttributes{Inode: lon.statPath(path).Id, Attributes: change}
	}
	newChmod := func(path string, mode uint32) *pb.SetAttributes {
		return newChange(path, &pb.AttributeChange{Mode: &mode})
	}
	caller := &pb.Credentials{Uid: callerID, PrivilegedUids: []*pb.UidRange{{First: callerID, Count: 10}}}
	submit := func(operation proto.Message) error {
		mutation := lon.newMutation(operation)
		mutation.Caller = caller
		_, err := lon.submitMutation(mutation)
		return err
	}
	lon.makeDirectories("/shared")
	for path, uid := range map[string]uint32{"/shared/other": ownerID, "/shared/own": callerID} {
		lon.requireSuccess(lon.newSave(path, "content"))
		lon.requireSuccess(newChange(path, &pb.AttributeChange{Uid: &uid, Mode: new(uint32(0o4644))}))
	}
	lon.requireSuccess(newChmod("/shared", 0o755))
	coretest.RequireKind(t, core.KindPermission, submit(lon.newRemove("/shared/own")))
	coretest.RequireKind(t, core.KindPermission, submit(newChange("/shared/other", &pb.AttributeChange{ModifyTime: new(int64(1))})))
	lon.requireSuccess(newChmod("/shared", 0o1777))
	for _, operation := range []proto.Message{
		lon.newRemove("/shared/other"), lon.newRename("/shared/other", "/shared/new"), lon.newRename("/shared/own", "/shared/other"),
		newChmod("/shared/other", 0o666), newChange("/shared/other", &pb.AttributeChange{Uid: new(callerID)}),
	} {
		coretest.RequireKind(t, core.KindNotPermitted, submit(operation))
	}
	require.NoError(t, submit(newChmod("/shared/other", 0o644)), "a write clears setuid")
	require.NoError(t, submit(lon.newRemove("/shared/own")))
	caller.PrivilegedUids[0].First = ownerID
	require.NoError(t, submit(lon.newRemove("/shared/other")))
}

func TestCommitChecksEveryWriter(t *testing.T) {
	lon := newTestCluster(t).lon
	lon.requireSuccess(lon.newSave("/log", "old"))
	id, user := lon.statPath("/log").Id, &pb.Credentials{Uid: 1}
	lon.requireSuccess(&pb.SetAttributes{Inode: id, Attributes: &pb.AttributeChange{Mode: new(uint32(0o600))}})
	newCommit := func(writers ...*pb.Writer) *pb.CommitFile {
		commit := lon.newAppend("/log", "line")
		commit.Inode, commit.Link, commit.Attributes = id, nil, &pb.AttributeChange{Mode: new(uint32(0o777))}
		commit.Writers = append([]*pb.Writer{{Access: unix.W_OK}}, writers...)
		return commit
	}
	lon.requireRefusal(core.KindPermission, newCommit(&pb.Writer{Credentials: user, Access: unix.W_OK, CheckedInode: id + 1}))
	lon.requireSuccess(newCommit(&pb.Writer{Credentials: user, Access: unix.W_OK, CheckedInode: id}, &pb.Writer{Credentials: user}))
	require.EqualValues(t, 0o600, lon.statPath("/log").Mode, "the user who changed the attributes is not the owner")
}
