package collector

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestOnlyFilesLostWithARetiredSiteAreRemoved(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer database.Close()
	batch, machine := database.NewIndexedBatch(), namespace.NewMachine(1)
	applyCommand := func(command *pb.Command) *namespace.Result {
		result, err := machine.Apply(batch, 1, command)
		require.NoError(t, err)
		return result
	}
	applyMutation := func(mutation *pb.Mutation) *namespace.Result {
		return applyCommand(&pb.Command{Step: &pb.Command_Mutation{Mutation: mutation}})
	}
	sites := []*pb.SiteInfo{{Id: 1, Name: "lon"}, {Id: 2, Name: "van"}}
	applyCommand(&pb.Command{Step: &pb.Command_Bootstrap{Bootstrap: &pb.BootstrapCommand{Sites: sites}}})
	rules := &pb.ApplyPolicy{Source: []byte("rules: [{name: scratch, match: /**, durability: site}]")}
	applyMutation(&pb.Mutation{Operation: &pb.Mutation_ApplyPolicy{ApplyPolicy: rules}})
	saveFile := func(name string, location core.Location, baseVersionID uint64) {
		lease := applyMutation(&pb.Mutation{Operation: &pb.Mutation_GrantLease{}}).Outcome.GetLease()
		chunk := core.NewChunk(0, []byte("x"))
		chunk.Locations = uint64(core.NewLocationSet(location))
		commit := &pb.CommitFile{
			Inode: lease.GetFirstInode(), Link: &pb.Link{Parent: uint64(core.RootInode), Name: []byte(name)},
			BaseVersionId: baseVersionID, Version: &pb.Version{Id: baseVersionID + 1, Size: 1, Chunks: []*pb.Chunk{chunk}},
		}
		id := &pb.RequestId{Lease: lease.GetId(), Sequence: 1}
		require.NoError(t, applyMutation(&pb.Mutation{RequestId: id, Operation: &pb.Mutation_CommitFile{CommitFile: commit}}).Refusal)
	}
	saveFile("rendered-again", 2, 0)
	saveFile("lost", 2, 0)
	saveFile("surviving", 1, 0)
	applyCommand(&pb.Command{Step: &pb.Command_Fence{Fence: &pb.FenceCommand{Sites: []uint32{2}}}})
	applyCommand(&pb.Command{Step: &pb.Command_Retire{Retire: &pb.RetireSite{Site: 2, Heir: 1}}})

	collector := &Collector{site: 1, options: Options{
		View: func(read func(*namespace.View) error) error { return read(namespace.NewView(batch)) },
		Submit: func(_ context.Context, mutation *pb.Mutation) (*pb.MutationResult, error) {
			if name := string(mutation.GetRemoveEntry().GetLink().GetName()); name == "rendered-again" {
				saveFile(name, 1, 1)
			}
			result := applyMutation(mutation)
			return result.Outcome, result.Refusal
		},
	}}
	require.NoError(t, collector.removeLostFiles(t.Context()))

	entries, _, err := namespace.NewView(batch).ListEntries(core.RootInode, nil, 10, namespace.DetailType)
	require.NoError(t, err)
	var names []string
	for _, entry := range entries {
		names = append(names, string(entry.GetName()))
	}
	require.Equal(t, []string{"rendered-again", "surviving"}, names)
}
