package collector

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestAbandonedSnapshotIsAbortedAndWhatItPreservedIsReleased(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer database.Close()
	synctest.Test(t, func(t *testing.T) {
		s := &expiringSite{t: t, batch: database.NewIndexedBatch(), machine: namespace.NewMachine(1)}
		sites := []*pb.SiteInfo{{Id: 1, Name: "lon"}}
		s.applyCommand(&pb.Command{Step: &pb.Command_Bootstrap{Bootstrap: &pb.BootstrapCommand{Sites: sites, ClusterVersion: core.MaxClusterVersion}}})
		s.lease = s.applyMutation(&pb.Mutation{Operation: &pb.Mutation_GrantLease{}}).GetLease()
		s.applyMutation(&pb.Mutation{Operation: &pb.Mutation_CreateSnapshot{CreateSnapshot: &pb.CreateSnapshot{Directory: uint64(core.RootInode), Name: []byte("s"), Nonce: 1}}})
		s.addRemovedDirectory(1)

		var releasedIDs []*pb.PreservedId
		collector := &Collector{site: 1, options: Options{View: s.viewNamespace, Submit: func(_ context.Context, mutation *pb.Mutation) (*pb.MutationResult, error) {
			releasedIDs = append(releasedIDs, mutation.GetReviewPreserved().GetIds()...)
			return s.applyCommand(&pb.Command{Step: &pb.Command_Mutation{Mutation: mutation}}), nil
		}}}
		abort, review := collector.newSnapshotAborter(), collector.newPreservedReviewer()
		countPendingAfter := func(duration time.Duration) int {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(pollInterval) {
				require.NoError(t, abort(t.Context()))
				require.NoError(t, review(t.Context()))
			}
			pending, err := namespace.ReadView(s.viewNamespace, (*namespace.View).ListPendingSnapshots)
			require.NoError(t, err)
			return len(pending)
		}

		require.Equal(t, 1, countPendingAfter(pendingSnapshotTimeout))
		require.Empty(t, releasedIDs)
		require.Zero(t, countPendingAfter(4*pollInterval))
		require.Len(t, releasedIDs, 1, "only the root had a state before the snapshot")
	})
}
