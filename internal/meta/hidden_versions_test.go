package meta

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
	"github.com/tallowmere/shotfs/proto/pb"
)

// createHiddenFile returns a state in which site 1 excludes excludedSite, and a file that it has saved since.
func createHiddenFile(t *testing.T, excludedSite core.SiteID) (*namespace.View, uint64) {
	store, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: pebbleio.NewLogger(slog.New(slog.DiscardHandler))})
	require.NoError(t, err)
	batch, machine, index := store.NewIndexedBatch(), namespace.NewMachine(1), uint64(0)
	t.Cleanup(func() {
		require.NoError(t, batch.Close())
		require.NoError(t, store.Close())
	})
	applyCommand := func(command *pb.Command) *pb.MutationResult {
		index++
		result, err := machine.Apply(batch, index, command)
		require.NoError(t, err)
		require.NoError(t, result.Refusal)
		return result.Outcome
	}
	sites := []*pb.SiteInfo{{Id: 1, Name: "lon"}, {Id: uint32(excludedSite), Name: "van"}}
	applyCommand(&pb.Command{Step: &pb.Command_Bootstrap{Bootstrap: &pb.BootstrapCommand{Sites: sites, ClusterVersion: core.MaxClusterVersion}}})
	applyCommand(&pb.Command{Step: &pb.Command_ExcludeSites{ExcludeSites: &pb.ExcludedSites{Sites: uint64(core.NewLocationSet(excludedSite.Location()))}}})
	lease := applyCommand(&pb.Command{Step: &pb.Command_Mutation{Mutation: &pb.Mutation{Operation: &pb.Mutation_GrantLease{GrantLease: &pb.GrantLease{}}}}}).GetLease()
	chunk := &pb.Chunk{Id: make([]byte, len(core.ChunkID{})), Length: 1, Locations: uint64(core.NewLocationSet(1, core.LocationBucket)), New: true}
	chunk.Id[0] = 1
	commit := &pb.CommitFile{
		Link: &pb.Link{Parent: uint64(core.RootInode), Name: []byte("frame")}, Inode: lease.GetFirstInode(),
		Version: &pb.Version{Id: 1, Size: 1, Chunks: []*pb.Chunk{chunk}},
	}
	mutation := &pb.Mutation{RequestId: &pb.RequestId{Lease: lease.GetId(), Sequence: 1}, Operation: &pb.Mutation_CommitFile{CommitFile: commit}}
	applyCommand(&pb.Command{Step: &pb.Command_Mutation{Mutation: mutation}})
	return namespace.NewView(batch), commit.Inode
}

func TestHiddenFileHasAttributesButNoChunks(t *testing.T) {
	const excludedSite = 2
	view, inode := createHiddenFile(t, excludedSite)
	gate := &versionGate{locateChunks: func(context.Context, []*pb.Chunk) ([]*pb.Chunk, error) { return nil, nil }}
	checkQuery := func(omitsChunks, isAttributesOnly bool) error {
		found, err := view.GetInode(core.InodeID(inode), !omitsChunks)
		require.NoError(t, err)
		query := &pb.Query{Query: &pb.Query_GetInode{GetInode: inode}, OmitChunks: omitsChunks, AttributesOnly: isAttributesOnly}
		return gate.checkAnswer(view, excludedSite, query, &pb.Answer{Inode: found})
	}
	require.NoError(t, checkQuery(true, true))
	coretest.RequireKind(t, core.KindUnreachable, checkQuery(true, false))
	coretest.RequireKind(t, core.KindUnreachable, checkQuery(false, true))
}

func TestLocatedFileHasTheLocationsOfThePeer(t *testing.T) {
	const excludedSite = 2
	view, inode := createHiddenFile(t, excludedSite)
	expected, requestCount := uint64(core.NewLocationSet(3, 4)), atomic.Int32{}
	gate := &versionGate{locateChunks: func(_ context.Context, chunks []*pb.Chunk) ([]*pb.Chunk, error) {
		if requestCount.Add(1) == 1 {
			return nil, core.NewOutageError(time.Hour, "no other site is reachable")
		}
		return []*pb.Chunk{{Id: chunks[0].GetId(), Locations: expected, Generation: 2}}, nil
	}}
	found, err := view.GetInode(core.InodeID(inode), true)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return gate.checkAnswer(view, excludedSite, &pb.Query{Query: &pb.Query_GetInode{GetInode: inode}}, &pb.Answer{Inode: found}) == nil
	}, time.Minute, time.Millisecond)
	require.Equal(t, expected, found.GetVersion().GetChunks()[0].GetLocations())
	require.EqualValues(t, 2, requestCount.Load())
}
