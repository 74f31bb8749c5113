package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/proto/pb"
)

func TestRemoveRecordDoesNotMoveLaterPendingNames(t *testing.T) {
	const directory = 7
	var records []*pb.Record
	for index := range uint64(6) {
		effect := &pb.Effect{Inode: 100 + index, Change: &pb.Effect_AddLink{AddLink: &pb.Link{Parent: directory}}}
		records = append(records, &pb.Record{Site: uint32(1 + index%2), Position: 1 + index/2, Effects: []*pb.Effect{effect}})
	}
	pending := newPendingNames(func([]byte) bool { return true })
	pending.addRecords(records)
	lastElement := &pending.changesByDirectory[directory][5]

	for _, index := range []int{1, 0, 3} {
		pending.removeRecord(records[index])
	}
	var inodes []uint64
	for _, change := range pending.changesByDirectory[directory] {
		inodes = append(inodes, change.inode)
	}
	require.Equal(t, []uint64{102, 104, 105}, inodes)
	require.Same(t, lastElement, &pending.changesByDirectory[directory][2], "moving the later changes makes a watch quadratic")
}
