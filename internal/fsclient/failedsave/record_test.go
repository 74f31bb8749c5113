package failedsave

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/proto/pb"
)

func TestNoFlippedBitChangesARecord(t *testing.T) {
	expected := &pb.PendingSave{
		FormatVersion: formatVersion, Path: []byte("/frame"), Link: getRootLink("frame").Encode(), Sequence: 3, BlocksRename: true,
		Commit: &pb.CommitFile{Inode: 7, Version: &pb.Version{Id: 9, Size: 100}},
	}
	encoded, err := encodeRecord(expected)
	require.NoError(t, err)
	require.NoError(t, decodeRecord(encoded, &pb.PendingSave{}))
	for bit := range 8 * len(encoded) {
		actual := &pb.PendingSave{}
		encoded[bit/8] ^= 1 << (bit % 8)
		require.True(t, decodeRecord(encoded, actual) != nil || proto.Equal(expected, actual), "bit %d", bit)
		encoded[bit/8] ^= 1 << (bit % 8)
	}
}
