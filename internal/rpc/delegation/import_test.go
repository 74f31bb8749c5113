package delegation

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/proto/pb"
)

func TestImportRecallsTheKeysOfPackedAndVersion2Records(t *testing.T) {
	body, err := proto.Marshal(&pb.Record{Effects: []*pb.Effect{{Inode: 7}}})
	require.NoError(t, err)
	records := []*pb.Record{{Body: body}, {Effects: []*pb.Effect{{Inode: 8}}}}
	var changes changeSet
	changes.addCommand(&pb.Command{Step: &pb.Command_Import{Import: &pb.ImportCommand{Records: records}}})
	var expected changeSet
	expected.addKey(MakeInodeKey(7))
	expected.addKey(MakeInodeKey(8))
	require.Equal(t, expected, changes)
}
