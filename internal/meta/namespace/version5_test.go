package namespace

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
)

// The recorded logs of version 4 include these tests, run by the release of that version.

// runAtVersions4And5 passes test a function that submits an operation as uid.
func runAtVersions4And5(t *testing.T, test func(lon *testSite, isVersion5 bool, submitAs func(uid uint32, operation proto.Message) error)) {
	for version := core.ClusterVersion4; version <= core.MaxClusterVersion; version++ {
		lon := newTestClusterAt(t, version).lon
		test(lon, version > core.ClusterVersion4, func(uid uint32, operation proto.Message) error {
			mutation := lon.newMutation(operation)
			mutation.Caller = &pb.Credentials{Uid: uid}
			_, err := lon.submitMutation(mutation)
			return err
		})
	}
}

func TestXattrCountOfAChangeDependsOnTheClusterVersion(t *testing.T) {
	change := &pb.AttributeChange{Mode: new(uint32(0o600))}
	for index := range uint16(core.MaxListCount + 1) {
		change.SetXattrs = append(change.SetXattrs, &pb.Xattr{Name: binary.BigEndian.AppendUint16(nil, index)})
	}
	for uid, kindAtVersion5 := range []core.ErrorKind{core.GetKind(nil), core.KindNotPermitted} {
		runAtVersions4And5(t, func(lon *testSite, isVersion5 bool, submitAs func(uint32, proto.Message) error) {
			lon.requireSuccess(lon.newSave("/file", "content"))
			err := submitAs(uint32(uid), &pb.SetAttributes{Inode: lon.statPath("/file").Id, Attributes: change})
			if isVersion5 {
				require.Equal(t, kindAtVersion5, core.GetKind(err))
			} else {
				coretest.RequireKind(t, core.KindTooLarge, err)
			}
		})
	}
}

func TestEmptyACLMaskDependsOnTheClusterVersion(t *testing.T) {
	const uid = 7
	acl := binary.LittleEndian.AppendUint32(nil, core.ACLVersion)
	acl = binary.LittleEndian.AppendUint32(append(acl, core.ACLTagNamedUser, 0, 0o7, 0), uid)
	change := &pb.AttributeChange{Mode: new(uint32(0o707)), SetXattrs: []*pb.Xattr{{Name: []byte(core.AccessACLName), Value: acl}}}
	runAtVersions4And5(t, func(lon *testSite, isVersion5 bool, submitAs func(uint32, proto.Message) error) {
		lon.makeDirectories("/drop")
		lon.requireSuccess(lon.newSave("/drop/file", "content"))
		for _, path := range []string{"/drop", "/drop/file"} {
			lon.requireSuccess(&pb.SetAttributes{Inode: lon.statPath(path).Id, Attributes: change})
		}
		newSave := func(path string) *pb.CommitFile {
			commit := lon.newSave(path, "new")
			commit.Writers = []*pb.Writer{{Credentials: &pb.Credentials{Uid: uid}, Access: unix.W_OK, DirectoryAccess: unix.W_OK}}
			return commit
		}
		for _, operation := range []proto.Message{newSave("/drop/file"), newSave("/drop/new"), lon.newRemove("/drop/file")} {
			if err := submitAs(uid, operation); isVersion5 {
				require.NoError(t, err)
			} else {
				coretest.RequireKind(t, core.KindPermission, err)
			}
		}
	})
}
