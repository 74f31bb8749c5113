package placement

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestAuditIsRepeatedForObjectsOfAnUnreachableBucket(t *testing.T) {
	chunk := &pb.Chunk{Locations: uint64(bucketSet.With(van))}
	f := &file{inode: &pb.Inode{OwnerSite: uint32(van)}, current: &pb.Version{Chunks: []*pb.Chunk{chunk}}, objective: policy.Objective{Allowed: core.AllLocations}}
	r := &reconciler{store: &taskStore{staged: map[string]proto.Message{}}}
	topology := newTopology(lon, bucketSet.With(lon).With(van), nil)
	topology.reachable &^= bucketSet
	r.topology.Store(topology)

	require.NoError(t, r.auditFiles(t.Context(), &pb.PlacementTask{CheckBucket: true, VerifyBucket: true}, []*file{f}))
	keys := slices.Collect(maps.Keys(r.store.staged))
	require.Len(t, keys, 1)
	require.True(t, strings.HasPrefix(keys[0], tablePeriodicAudit.getPrefix()), keys[0])
	retry := r.store.staged[keys[0]].(*pb.PlacementTask)
	require.True(t, retry.GetCheckBucket() && retry.GetVerifyBucket())
}
