package permission

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Another client can store any bytes as an ACL.
func FuzzChmodUpdatesACL(f *testing.F) {
	// user::rwx, group::r-x, group:4000:rwx, mask::rwx, other::---
	valid, err := hex.DecodeString("02000000" + "01000700ffffffff" + "04000500ffffffff" + "08000700a00f0000" + "10000700ffffffff" + "20000000ffffffff")
	require.NoError(f, err)
	for length := range len(valid) + 1 {
		f.Add(valid[:length], uint32(0o2640))
	}
	f.Fuzz(func(t *testing.T, encoded []byte, mode uint32) {
		original, change := string(encoded), &pb.AttributeChange{}
		err := AddModeChange(change, &pb.Inode{Xattrs: []*pb.Xattr{{Name: []byte(core.AccessACLName), Value: encoded}}}, mode)
		require.Equal(t, original, string(encoded), "the inode is shared and must not change")
		if err != nil {
			require.Equal(t, core.KindInvalid, core.GetKind(err))
		}
		if original == string(valid) {
			require.Len(t, change.GetSetXattrs(), 1)
		}
		for _, xattr := range change.GetSetXattrs() {
			changed, err := parseACL(xattr.GetValue())
			require.NoError(t, err)
			require.Equal(t, mode&Bits, changed.getPermissions())
		}
	})
}
