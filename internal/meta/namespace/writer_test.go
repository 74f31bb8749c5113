package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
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
		commit.Writer = &pb.Writer{Credentials: &pb.Credentials{Uid: writerID, Gids: []uint32{groupID}}, Access: unix.W_OK, DirectoryAccess: unix.W_OK}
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
