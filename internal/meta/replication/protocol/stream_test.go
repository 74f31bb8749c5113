package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestRecordWithALostChunkIsImportedWithItsSuccessors(t *testing.T) {
	const stream, thirdSite, endPosition = 2, 3, 100
	var e *Engine
	addRecords := func(first, last uint64, size int) {
		for position := first; position <= last; position++ {
			record := &pb.Record{Site: stream, Position: position, InlineData: [][]byte{make([]byte, size)}}
			if position == 2 {
				record.DeferredCopies = []*pb.DeferredCopy{{SupersededPosition: endPosition}}
			}
			e.getInbox(stream).addRecord(record)
		}
	}

	e = &Engine{}
	addRecords(1, endPosition-1, core.MaxInlineSize)
	require.Len(t, e.takeImportableRecords(), 1)
	addRecords(endPosition, endPosition, 1)
	require.Len(t, e.takeImportableRecords(), endPosition-1)

	e = &Engine{}
	addRecords(1, endPosition-1, 1<<20)
	require.Len(t, e.takeImportableRecords(), 1)
	require.Len(t, e.takeImportableRecords(), fetchLimit>>20-1, "a group that overflows the inbox must not stop the stream")

	e = &Engine{knownSites: siteSet(0).with(thirdSite)}
	e.peers[thirdSite].applied = core.Vector{}.With(stream, 5)
	addRecords(1, 5, 1)
	require.Len(t, e.takeImportableRecords(), 5, "the records of a site that has split the group depend on its first part")
}
