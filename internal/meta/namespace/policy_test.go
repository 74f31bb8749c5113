package namespace

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const embargoRule = "{name: embargo, match: /shows/heron/**, confine_to: [lon, van]}"

func TestInvalidPolicyLeavesTheActiveOne(t *testing.T) {
	s := newTestCluster(t).van
	s.applyPolicy(embargoRule)
	s.requireRefusal(core.KindInvalid, &pb.ApplyPolicy{Source: []byte("rules: [{name: r, match: /**, place_on: [unknown]}]")})
	require.EqualValues(t, 1, mustGet(s.newView().GetSiteState()).Policy.Revision)
	require.Equal(t, "embargo", mustGet(s.newView().GetPolicy()).Rules()[0].Name)
}

func TestResidencyBindsCommitsRenamesAndLinks(t *testing.T) {
	c := newTestCluster(t)
	s := c.lon
	s.applyPolicy(embargoRule)
	s.makeDirectories("/shows", "/shows/heron")
	chunk := s.saveFrame("/shows/heron/frame")
	s.requireRefusal(core.KindInlineRefused, s.newSave("/shows/heron/manifest", "secret"))
	s.requireRefusal(core.KindUnprotected, s.newCommit("/shows/heron/frame", s.newChunk("x", lonLocations.With(core.LocationBucket))))
	s.requireRefusal(core.KindCrossResidency, s.newRename("/shows/heron/frame", "/frame"))
	s.requireRefusal(core.KindCrossResidency, s.newHardLink("/shows/heron/frame", "/frame"))
	s.requireRefusal(core.KindCrossResidency, s.newRename("/shows", "/archive"))
	s.requireSuccess(s.newAddLocation("/shows/heron/frame", 3))
	s.requireSuccess(s.newRename("/shows/heron/frame", "/shows/heron/final"))
	deleted := s.requireSuccess(s.newRemove("/shows/heron/final")).Inode
	s.requireRefusal(core.KindCrossResidency, &pb.RestoreEntry{Link: s.makeLink("/frame"), Inode: deleted.Id})
	c.replicateAll()
	require.Equal(t, pb.ChunkStatus_CHUNK_STATUS_FORBIDDEN, c.mum.getChunkStatus(3, &pb.ChunkStamp{Id: chunk.Id}))
}

func (s *testSite) storesBytes(content string) bool {
	for _, value := range s.newView().scanRange([]byte{1}, []byte{0xff}) {
		if bytes.Contains(value, []byte(content)) {
			return true
		}
	}
	return false
}

func TestLaterResidencyRuleRemovesInlineBytes(t *testing.T) {
	const path, secret = "/shows/heron/script", "the butler did it"
	for name, wasReplicated := range map[string]bool{"purged": true, "withheld": false} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.lon.makeDirectories("/shows", "/shows/heron")
			c.lon.requireSuccess(c.lon.newSave(path, secret))
			if wasReplicated {
				c.replicateAll()
			}
			c.lon.applyPolicy(embargoRule)
			c.lon.requireSuccess(c.lon.newAddLocation(path, 1))
			c.lon.requireSuccess(c.lon.newAddLocation(path, 2))
			c.lon.requireSuccess(c.lon.newDropLocation(path, core.LocationInline))
			c.requireConvergence()
			require.Equal(t, wasReplicated, c.mum.storesBytes(secret))
			c.stabilizeAll()
			require.False(t, c.mum.storesBytes(secret))
		})
	}
}

func TestSiteDurableFileIsUpgradedBeforeItIsProtected(t *testing.T) {
	s := newTestCluster(t).lon
	s.applyPolicy("{name: scratch, match: /scratch/**, durability: site}")
	s.makeDirectories("/scratch", "/scratch/job")
	hasSiteDurability := func(operation proto.Message) bool {
		return mustGet(s.newView().HasSiteDurability(s.newMutation(operation)))
	}
	commit := s.newCommit("/scratch/job/frame", s.newChunk("x", lonLocations))
	require.True(t, hasSiteDurability(commit))
	s.requireSuccess(commit)
	require.Equal(t, []core.InodeID{s.getInodeID("/scratch/job/frame")}, mustGet(s.newView().ListUnprotectedInodes(0, 10)))
	require.True(t, hasSiteDurability(&pb.Flush{Inode: s.statPath("/scratch/job").Id}))
	require.False(t, hasSiteDurability(s.newRename("/scratch/job/frame", "/frame")))

	s.requireRefusal(core.KindUnprotected, s.newRename("/scratch/job/frame", "/frame"))
	s.requireRefusal(core.KindUnprotected, s.newHardLink("/scratch/job/frame", "/frame"))
	s.requireRefusal(core.KindCrossResidency, s.newRename("/scratch/job", "/job"))
	s.requireSuccess(s.newRename("/scratch/job", "/scratch/done"))

	s.requireSuccess(s.newAddLocation("/scratch/done/frame", 2))
	require.Empty(t, mustGet(s.newView().ListUnprotectedInodes(0, 10)))
	s.requireSuccess(s.newHardLink("/scratch/done/frame", "/frame"))
	s.requireRefusal(core.KindUnprotected, s.newCommit("/scratch/done/frame", s.newChunk("x", lonLocations)))
	s.requireSuccess(s.newRename("/scratch/done", "/job"))
}

func TestAllowedLocationsCoverEveryHardLink(t *testing.T) {
	lon := newTestCluster(t).lon
	lon.makeDirectories("/a", "/b", "/c")
	lon.saveFrame("/a/1")
	for _, path := range []string{"/a/2", "/b/1", "/b/2", "/c/1", "/c/3"} {
		lon.requireSuccess(lon.newHardLink("/a/1", path))
	}
	for _, pattern := range []string{"/a/1/**", "/a/2/**", "/b/**", "/**/c/**", "/other/**"} {
		lon.applyPolicy("{match: " + pattern + ", exclude_from: mum}")
		id := lon.getInodeID("/a/1")
		require.Equal(t, mustGet(lon.newView().GetObjective(id, 0)).Allowed, mustGet(lon.newView().GetAllowedLocations(id)), pattern)
	}
}

func TestAllowedLocationsCostDoesNotGrowWithTheLinksOfOneDirectory(t *testing.T) {
	const linkCount = 500
	lon := newTestCluster(t).lon
	lon.makeDirectories("/holds")
	lon.saveFrame("/holds/frame")
	for index := range linkCount {
		lon.requireSuccess(lon.newHardLink("/holds/frame", "/holds/"+strconv.Itoa(index)))
	}
	lon.applyPolicy("{match: /holds/**, exclude_from: mum}")
	view, id := lon.newView(), lon.getInodeID("/holds/frame")
	require.Less(t, testing.AllocsPerRun(100, func() { mustGet(view.GetAllowedLocations(id)) }), float64(linkCount))
}
