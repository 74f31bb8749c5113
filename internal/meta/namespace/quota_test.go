package namespace

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (s *testSite) newQuota(path string, byteLimit, fileLimit uint64) *pb.SetQuota {
	return &pb.SetQuota{Directory: s.statPath(path).GetId(), ByteLimit: &byteLimit, FileLimit: &fileLimit}
}

func (s *testSite) newSizedCommit(path string, size int) *pb.CommitFile {
	return s.newCommit(path, s.newChunk(strings.Repeat("x", size), lonVanLocations))
}

// purgeTree does what `quota purge` does.
func (s *testSite) purgeTree(directory uint64, caller *pb.Credentials) {
	for query := (&pb.RetainedQuery{Directory: directory}); ; {
		page := mustGet(s.newView().ListRetained(query))
		for _, subdirectory := range page.Subdirectories {
			s.purgeTree(subdirectory, caller)
			page.Versions = append(page.Versions, &pb.Pin{Inode: subdirectory})
		}
		mustGet(s.submitMutation(setOneof(&pb.Mutation{Caller: caller}, &pb.PurgeVersions{Versions: page.Versions})))
		if query.Cursor = page.Cursor; len(page.Cursor) == 0 {
			return
		}
	}
}

func TestQuotaCountsRetainedVersionsAndKeepsTheSavedOne(t *testing.T) {
	c := newTestCluster(t)
	s := c.lon
	s.makeDirectories("/show", "/show/shot", "/other")
	s.requireSuccess(s.newQuota("/show", 30, 0))
	for range 3 {
		s.requireSuccess(s.newSizedCommit("/show/shot/frame", 10))
	}
	saved := s.statPath("/show/shot/frame").Version
	s.requireRefusal(core.KindQuotaExceeded, s.newSizedCommit("/show/shot/frame", 1))
	s.requireRefusal(core.KindQuotaExceeded, s.newAppend("/show/shot/frame", "x"))
	require.True(t, proto.Equal(saved, s.statPath("/show/shot/frame").Version))
	s.requireSuccess(s.newSizedCommit("/other/frame", 100))
	c.advanceTime(25 * time.Hour)
	s.requireSuccess(s.newExpiry())
	s.requireSuccess(s.newSizedCommit("/show/shot/frame", 20))
	c.requireConvergence()
}

func TestQuotaCoversEveryWayIntoATree(t *testing.T) {
	s := newTestCluster(t).lon
	s.makeDirectories("/show", "/show/inner", "/other", "/other/tree")
	for _, path := range []string{"/other/large", "/other/tree/large", "/other/deleted"} {
		s.requireSuccess(s.newSizedCommit(path, 11))
	}
	deleted := s.statPath("/other/deleted").Id
	s.requireSuccess(s.newRemove("/other/deleted"))
	s.requireSuccess(s.newSizedCommit("/show/inner/small", 1))
	s.requireSuccess(s.newQuota("/show", 10, 0))
	s.requireSuccess(s.newQuota("/show/inner", 1000, 0))
	exchange := s.newRename("/show/inner/small", "/other/large")
	exchange.Exchange = true
	for _, operation := range []proto.Message{
		s.newRename("/other/large", "/show/inner/new"), s.newRename("/other/tree", "/show/inner/new"), exchange,
		s.newHardLink("/other/large", "/show/inner/new"), &pb.RestoreEntry{Link: s.makeLink("/show/inner/new"), Inode: deleted},
		&pb.RevertEntry{Link: s.makeLink("/show/inner/new"), Inode: deleted},
	} {
		s.requireRefusal(core.KindQuotaExceeded, operation)
	}
	s.requireSuccess(s.newQuota("/show", 0, 2))
	s.requireRefusal(core.KindQuotaExceeded, s.newMkdir("/show/new"))
	s.requireRefusal(core.KindQuotaExceeded, s.newCommit("/show/new"))
	s.requireRefusal(core.KindQuotaExceeded, s.newSizedCommit("/show/inner/small", 1))
	s.requireSuccess(s.newQuota("/show", 0, 0))
	s.requireSuccess(s.newRename("/other/tree", "/show/inner/new"))
}

func TestTreeAboveItsQuotaAcceptsChangesThatAddNothing(t *testing.T) {
	s := newTestCluster(t).lon
	s.makeDirectories("/show", "/show/a", "/show/b", "/other")
	for _, path := range []string{"/show/a/first", "/show/a/second", "/show/a/third"} {
		s.saveFrame(path)
	}
	s.requireSuccess(s.newQuota("/show", 1, 1))
	third := s.statPath("/show/a/third").Id
	s.requireSuccess(s.newRename("/show/a/first", "/show/a/second"))
	s.requireSuccess(s.newHardLink("/show/a/second", "/show/b/link"))
	s.requireSuccess(s.newRemove("/show/a/third"))
	s.requireSuccess(&pb.RestoreEntry{Link: s.makeLink("/show/b/third"), Inode: third})
	s.requireSuccess(&pb.SetAttributes{Inode: third, Attributes: &pb.AttributeChange{Mode: new(uint32(0o600))}})
	s.requireSuccess(s.newRename("/show/a", "/show/b/a"))
	s.requireSuccess(s.newRename("/show/b", "/other/b"))
	require.Zero(t, s.getCharge("/show"))
}

func TestSitesOvershootOnlyByWhatTheyHaveNotExchanged(t *testing.T) {
	c := newTestCluster(t)
	c.lon.makeDirectories("/show")
	c.lon.requireSuccess(c.lon.newQuota("/show", 100, 0))
	for _, site := range c.sites {
		c.replicateAll()
		site.makeDirectories(fmt.Sprint("/show/", site.id))
	}
	c.replicateAll()
	for _, site := range c.sites {
		site.requireSuccess(site.newSizedCommit(fmt.Sprint("/show/", site.id, "/first"), 100))
		site.requireRefusal(core.KindQuotaExceeded, site.newSizedCommit(fmt.Sprint("/show/", site.id, "/second"), 1))
	}
	c.requireConvergence()
	require.EqualValues(t, 300, c.mum.getCharge("/show").bytes)
}

func TestPurgeExpiresOnlyTheCallersVersions(t *testing.T) {
	c := newTestCluster(t)
	s := c.lon
	s.makeDirectories("/show")
	c.replicateAll()
	c.van.makeDirectories("/show/removed")
	for uid, path := range []string{"/show/removed/root", "/show/removed/artist", "/show/overwritten"} {
		for range 1 + uid/2*(2*maxRetainedPageSize) {
			commit := s.newSizedCommit(path, 10)
			commit.InitialAttributes = &pb.AttributeChange{Uid: new(uint32(min(uid, 1)))}
			s.requireSuccess(commit)
		}
	}
	for _, path := range []string{"/show/removed/root", "/show/removed/artist", "/show/removed"} {
		s.requireSuccess(s.newRemove(path))
	}
	c.advanceTime(-time.Minute)
	s.purgeTree(s.statPath("/show").Id, &pb.Credentials{Uid: 1})
	require.Equal(t, testCharge{1, 10, 2, 10}, s.getCharge("/show"))
	s.purgeTree(s.statPath("/show").Id, nil)
	require.Equal(t, testCharge{1, 10, 0, 0}, s.getCharge("/show"))
	c.requireConvergence()
}

func TestPurgedFileIsNotChargedAfterItsSnapshotIsDeleted(t *testing.T) {
	c := newTestCluster(t)
	s := c.lon
	s.makeDirectories("/show")
	s.requireSuccess(s.newSizedCommit("/show/frame", 10))
	snapshot := s.createSnapshot("/show", "s")
	s.requireSuccess(s.newRemove("/show/frame"))
	s.purgeTree(snapshot.Directory, nil)
	require.Equal(t, testCharge{0, 0, 1, 10}, s.getCharge("/show"))

	s.requireSuccess(&pb.DeleteSnapshot{Directory: snapshot.Directory, Id: snapshot.Id})
	s.reviewPreserved()
	s.requireSuccess(s.newExpiry())
	require.Zero(t, s.getCharge("/show"))
	c.requireConvergence()
}

func TestPurgeContinuesPastTheWorkOfOneCommand(t *testing.T) {
	s := newTestCluster(t).lon
	s.makeDirectories("/show", "/show/removed")
	for _, path := range []string{"/show/first", "/show/second"} {
		s.saveLargeFile(path, maxExpiryKeyCount)
		s.requireSuccess(s.newRemove(path))
	}
	s.saveFrame("/show/removed/0")
	for index := range maxExpiryKeyCount + 1 {
		s.requireSuccess(s.newRename(fmt.Sprint("/show/removed/", index%2), fmt.Sprint("/show/removed/", 1-index%2)))
	}
	s.requireSuccess(s.newRemove("/show/removed/1"))
	s.requireSuccess(s.newRemove("/show/removed"))
	s.purgeTree(s.statPath("/show").Id, nil)
	require.Zero(t, s.getCharge("/show"))
}

func TestOverdueChargeIsWhatTheOwnerThenReleases(t *testing.T) {
	c := newTestCluster(t)
	c.lon.makeDirectories("/show")
	c.replicateAll()
	c.van.makeDirectories("/show/van")
	for _, path := range []string{"/show/van/kept", "/show/van/removed"} {
		shared := c.newChunk("12345", lonVanLocations)
		c.van.requireSuccess(c.van.newCommit(path, shared, c.newChunk("123", lonVanLocations)))
		c.van.requireSuccess(c.van.newCommit(path, c.newChunk("12", lonVanLocations), shared))
	}
	c.van.requireSuccess(c.van.newRemove("/show/van/removed"))
	c.van.requireSuccess(c.van.newQuota("/show", 20, 0))
	c.replicateAll()
	c.lon.requireRefusal(core.KindQuotaExceeded, c.lon.newSizedCommit("/show/frame", 13))
	c.advanceTime(25 * time.Hour)
	sums := &pb.OverdueCharges{ByDirectory: map[uint64]*pb.Charge{}}
	for _, expiry := range c.lon.listExpiries(math.MaxInt64) {
		require.NoError(t, c.lon.newView().AddOverdueCharge(sums, expiry, c.now))
	}
	c.lon.requireSuccess(&pb.SetLocalValue{Values: map[string][]byte{OverdueChargesKey: mustGet(proto.Marshal(sums))}})
	c.van.requireSuccess(c.van.newExpiry())
	getCharge := func(site *testSite) *pb.Charge {
		return core.GetCharge(mustGet(site.newView().GetUsage(site.getInodeID("/show"))).GetTree())
	}
	require.True(t, proto.Equal(getCharge(c.van), getCharge(c.lon)), "van charges %v, and lon %v", getCharge(c.van), getCharge(c.lon))
	c.lon.requireSuccess(c.lon.newSizedCommit("/show/frame", 13))
}

func TestVersionsKeepTheirAuthorsAtEverySite(t *testing.T) {
	c := newTestCluster(t)
	for uid, machine := range []string{"render-1", strings.Repeat("x", 1000)} {
		mutation := c.lon.newMutation(c.lon.newSizedCommit("/frame", 1))
		mutation.Author = &pb.Author{Uid: uint32(uid), Machine: []byte(machine)}
		mustGet(c.lon.submitMutation(mutation))
	}
	c.requireConvergence()
	versions := mustGet(c.van.newView().ListVersions(c.van.getInodeID("/frame"), false))
	require.Len(t, versions[0].GetAuthor().GetMachine(), core.MaxMachineNameLength)
	require.EqualValues(t, 1, versions[0].GetAuthor().GetUid())
	require.Equal(t, "render-1", string(versions[1].GetAuthor().GetMachine()))
}
