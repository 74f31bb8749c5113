package studio

import (
	"bytes"
	"io"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/consensus"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// testSites are two state machines that import each other's records at once.
type testSites struct {
	t         testing.TB
	tree      *Tree
	databases map[core.SiteID]*pebble.DB
	machines  map[core.SiteID]*namespace.Machine
	request   pb.RequestId
}

func openTestSites(t testing.TB, tree *Tree, version core.ClusterVersion) *testSites {
	s := &testSites{t: t, tree: tree, databases: map[core.SiteID]*pebble.DB{}, machines: map[core.SiteID]*namespace.Machine{}}
	tree.Sites = []core.SiteID{1, 2}
	for _, site := range tree.Sites {
		database, err := pebble.Open(t.TempDir(), consensus.NewStateOptions(vfs.Default, slog.New(slog.DiscardHandler)))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, database.Close()) })
		s.databases[site], s.machines[site] = database, namespace.NewMachine(site)
		bootstrap := &pb.BootstrapCommand{Sites: []*pb.SiteInfo{{Id: 1, Name: "lon"}, {Id: 2, Name: "van"}}, ClusterVersion: version}
		s.applyCommand(site, &pb.Command{Step: &pb.Command_Bootstrap{Bootstrap: bootstrap}})
	}
	// A site's first record changes the settings, so the second site emits one whether or not it commits files.
	s.applyMutation(2, 0, &pb.Mutation{Operation: &pb.Mutation_GrantLease{GrantLease: &pb.GrantLease{}}})
	lease := s.applyMutation(1, 0, &pb.Mutation{Operation: &pb.Mutation_GrantLease{GrantLease: &pb.GrantLease{}}}).GetLease()
	tree.FirstInodes, s.request.Lease = []uint64{lease.GetFirstInode()}, lease.GetId()
	return s
}

func (s *testSites) applyCommand(site core.SiteID, command *pb.Command) *namespace.Result {
	batch := s.databases[site].NewIndexedBatch()
	defer batch.Close()
	result, err := s.machines[site].Apply(batch, 1, command)
	require.NoError(s.t, err)
	require.NoError(s.t, result.Refusal)
	require.Empty(s.t, result.Required)
	require.NoError(s.t, batch.Commit(pebble.NoSync))
	return result
}

func (s *testSites) applyMutation(owner core.SiteID, now int64, mutation *pb.Mutation) *pb.MutationResult {
	result := s.applyCommand(owner, &pb.Command{Time: now, Step: &pb.Command_Mutation{Mutation: mutation}})
	s.applyCommand(3-owner, &pb.Command{Time: now, Step: &pb.Command_Import{Import: &pb.ImportCommand{Records: result.Records}}})
	return result.Outcome
}

// commitNode creates n by the mutation that a client would send.
func (s *testSites) commitNode(n node) {
	stored, id, link := s.tree.buildInode(n), s.tree.getInodeID(n), s.tree.getLink(n)
	attributes := &pb.AttributeChange{Mode: &stored.Mode, Uid: &stored.Uid, Gid: &stored.Gid}
	s.request.Sequence++
	mutation := &pb.Mutation{RequestId: &s.request, Origin: uint32(s.tree.getSite(n, 0))}
	mutation.Operation = &pb.Mutation_CreateInode{CreateInode: &pb.CreateInode{Link: link, Inode: id, Type: stored.Type, Attributes: attributes}}
	if n.level == levelFrame {
		chunks := s.tree.buildChunks(n)
		for _, chunk := range chunks {
			chunk.New = true
		}
		mutation.Operation = &pb.Mutation_CommitFile{CommitFile: &pb.CommitFile{
			Inode: id, Link: link, Version: &pb.Version{Id: stored.VersionId, Size: stored.Size, Chunks: chunks},
			InitialAttributes: attributes, Attributes: &pb.AttributeChange{ModifyTime: &stored.ModifyTime},
		}}
	}
	s.applyMutation(s.tree.getSite(n.getParent(), 0), n.getCreationTime(), mutation)
}

// computeFinalHash ends the lease, which removes the outcomes of its requests.
// The hash omits the applied vector, because a load emits no records.
func (s *testSites) computeFinalHash() [32]byte {
	const vectorKey = 0x25
	s.applyMutation(1, 0, &pb.Mutation{Operation: &pb.Mutation_EndLease{EndLease: &pb.EndLease{Leases: []uint64{s.request.Lease}}}})
	require.NoError(s.t, s.databases[1].Delete([]byte{vectorKey}, pebble.NoSync))
	view := namespace.NewView(s.databases[1])
	require.NoError(s.t, view.CheckInvariants(s.t.Context()))
	hash, err := view.ComputeStateHash(s.t.Context())
	require.NoError(s.t, err)
	return hash
}

func TestLoadedStateEqualsCommittedState(t *testing.T) {
	t.Run("one chunk, without totals", func(t *testing.T) { compareLoadedState(t, 12_000, 1, core.ClusterVersion4) })
	t.Run("four chunks, with totals", func(t *testing.T) { compareLoadedState(t, 6000, 4, core.MaxClusterVersion) })
}

func compareLoadedState(t *testing.T, fileCount, chunkCount uint64, version core.ClusterVersion) {
	t.Parallel()
	tree := NewTree(fileCount)
	tree.ChunkCount = chunkCount
	committed, loaded := openTestSites(t, tree, version), openTestSites(t, tree, version)
	for rank := range tree.countNodesAbove(levelCount) {
		committed.commitNode(tree.getNodeByEntry(rank))
	}

	paths, err := tree.WriteTables(t.Context(), t.TempDir())
	require.NoError(t, err)
	require.ErrorContains(t, tree.IngestTables(t.Context(), loaded.databases[1], paths), "find /studio")
	loaded.commitNode(node{})
	require.NoError(t, tree.IngestTables(t.Context(), loaded.databases[1], paths))
	levels := loaded.databases[1].Metrics().Levels
	hasTotals, err := namespace.NewView(loaded.databases[1]).IsUsageComplete()
	require.NoError(t, err)
	require.Equal(t, version >= core.ClusterVersion5, hasTotals)
	if !hasTotals {
		paths = paths[:len(paths)-1]
	}
	require.EqualValues(t, len(paths), levels[len(levels)-1].TablesIngested)

	require.Equal(t, committed.computeFinalHash(), loaded.computeFinalHash())
}

// BenchmarkExportState measures one stream of a state transfer at its source, in bytes of tables.
func BenchmarkExportState(b *testing.B) {
	tree := NewTree(1_000_000)
	sites := openTestSites(b, tree, 0)
	sites.commitNode(node{})
	paths, err := tree.WriteTables(b.Context(), b.TempDir())
	require.NoError(b, err)
	database := sites.databases[1]
	require.NoError(b, tree.IngestTables(b.Context(), database, paths))
	b.SetBytes(database.Metrics().Total().TablesSize)
	for b.Loop() {
		for keys := namespace.NewInstallProgress(1, core.MinClusterVersion, 1, nil).GetMissingRanges()[0]; !bytes.Equal(keys.GetStart(), keys.GetEnd()); {
			keys.Start, err = namespace.NewView(database).ExportState(keys, 8<<20, 2, io.Discard, consensus.NewTableOptions())
			require.NoError(b, err)
		}
	}
}
