package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestPlansWithAMultiSiteBucket(t *testing.T) {
	type state struct {
		*topology
		*file
		chunk *pb.Chunk
	}
	archive := func(s state) { s.chunk.Locations, s.chunk.Archived = uint64(bucketSet), true }
	supersede := func(s state) { s.current, s.retained = nil, []*pb.Chunk{s.chunk} }
	removeRule := func(s state) { s.objective = policy.Objective{Allowed: core.AllLocations} }
	block := func(s state) { s.archiveBlocker = errOffline }
	withdraw := func(s state) { s.isBucketMultiSite, s.archiveBlocker = false, errNotMultiSite }
	loseBucket := func(s state) { s.counting, s.reachable = s.counting&^bucketSet, s.reachable&^bucketSet }
	for name, test := range map[string]struct {
		changes                       []func(state)
		siteCount                     int
		archives, isAligned, isAtRisk bool
		bucketReader                  core.Location
	}{
		"current version":             {archives: true},
		"retained version":            {changes: []func(state){supersede}, archives: true},
		"archived":                    {changes: []func(state){archive}, isAligned: true},
		"blocked":                     {changes: []func(state){block}, siteCount: 1},
		"blocked when archived":       {changes: []func(state){archive, block}, isAligned: true},
		"not declared":                {changes: []func(state){withdraw}, siteCount: 1, isAligned: true},
		"declaration withdrawn":       {changes: []func(state){archive, withdraw}, siteCount: 1, isAtRisk: true},
		"the same, retained":          {changes: []func(state){archive, withdraw, supersede}, siteCount: 1, isAtRisk: true},
		"rule removed":                {changes: []func(state){archive, removeRule}, siteCount: 1},
		"rule removed, retained":      {changes: []func(state){archive, removeRule, supersede}, isAligned: true},
		"bucket lost":                 {changes: []func(state){loseBucket}, siteCount: 2, isAtRisk: true},
		"another rule names a site":   {changes: []func(state){func(s state) { s.objective.PlaceOn |= 1 << van }}, siteCount: 1, isAligned: true},
		"the only site copy retired":  {changes: []func(state){func(s state) { s.chunk.Locations = uint64(bucketSet) }}, archives: true, isAtRisk: true},
		"the owner's site is barred":  {changes: []func(state){func(s state) { s.objective.Allowed = bucketSet.With(van) }}, archives: true, bucketReader: van},
		"the bucket becomes excluded": {changes: []func(state){archive, supersede, removeRule, func(s state) { s.objective.Allowed &^= bucketSet }}, siteCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			s := state{topology: newTopology(lon, bucketSet.With(lon).With(van).With(mum), nil), chunk: &pb.Chunk{Locations: uint64(bucketSet.With(van))}}
			s.isBucketMultiSite = true
			s.file = &file{
				inode: &pb.Inode{OwnerSite: uint32(lon)}, current: &pb.Version{Origin: uint32(mum), Chunks: []*pb.Chunk{s.chunk}},
				objective: policy.Objective{Allowed: core.AllLocations, PlaceOn: bucketSet, EvictOrigin: true},
			}
			for _, change := range test.changes {
				change(s)
			}
			plan, w := s.planChunk(s.file, s.chunk, s.current != nil), s.planWork(s.file, 0)
			require.Equal(t, test.siteCount, (plan.desired &^ bucketSet).Len())
			require.Equal(t, test.archives, len(w.drops) == 1 && w.drops[0].isBucketOnly)
			require.Equal(t, test.isAligned, plan.isAligned())
			require.Equal(t, test.isAtRisk, !s.isProtected(plan))
			require.Equal(t, test.bucketReader, w.bucketReader)
		})
	}
}
