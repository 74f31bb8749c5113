package namespace

import (
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestManifestIsNotImportedBeforeItsFrames(t *testing.T) {
	c := newTestCluster(t)
	c.van.makeDirectories("/publish")
	c.replicateAll()
	frame := c.lon.requireApply(c.lon.newMutation(c.lon.newSave("/frame", "pixels"))).Records[0]
	c.van.importFrom(c.lon)
	manifest := c.van.requireApply(c.van.newMutation(c.van.newSave("/publish/manifest", "frame"))).Records[0]

	require.Empty(t, c.mum.requireApply(&pb.ImportCommand{Records: []*pb.Record{manifest}}).Records)
	require.Len(t, c.mum.requireApply(&pb.ImportCommand{Records: []*pb.Record{frame, frame, manifest}}).Records, 2)
	c.requireConvergence()
}

func TestImportRejectsAlteredRecords(t *testing.T) {
	c := newTestCluster(t)
	original := c.lon.requireApply(c.lon.newMutation(c.lon.newSave("/manifest", "content"))).Records[0]
	importAltered := func(alter func(*pb.Record)) error {
		record := proto.CloneOf(original)
		alter(record)
		record.Body = encodeHashedFields(record)
		result := c.van.applyStep(&pb.ImportCommand{Records: []*pb.Record{record}})
		require.Empty(t, result.Records)
		return result.Refusal
	}
	coretest.RequireKind(t, core.KindCorrupt, importAltered(func(r *pb.Record) { r.Effects = r.Effects[1:] }))
	coretest.RequireKind(t, core.KindCorrupt, importAltered(func(r *pb.Record) { r.InlineData[0][0]++ }))
	coretest.RequireKind(t, core.KindCorrupt, importAltered(func(r *pb.Record) { r.InlineData = nil }))
	coretest.RequireKind(t, core.KindUnsupported, importAltered(func(r *pb.Record) { r.Format++ }))
	coretest.RequireKind(t, core.KindUnsupported, importAltered(func(r *pb.Record) { r.Format = 1 }))
	require.NoError(t, importAltered(func(r *pb.Record) { r.PreviousHash[0]++ }), "expected a forked record to be skipped")
}

func TestTrimmingKeepsUnstableAndRecentRecords(t *testing.T) {
	c := newTestCluster(t)
	c.lon.saveFrame("/old")
	oldVector := c.lon.getVector()
	c.advanceTime(time.Hour)
	c.lon.saveFrame("/recent")
	c.replicateAll()
	requireRetainedCount := func(expected int) {
		require.Len(t, mustGet(c.lon.newView().GetRecordsAfter(oldVector, math.MaxInt, 0)), expected)
	}
	c.lon.requireApply(&pb.StabilityCommand{StableVector: oldVector, TrimBeforeTime: c.now})
	requireRetainedCount(1)
	c.lon.requireApply(&pb.StabilityCommand{StableVector: c.lon.getVector(), TrimBeforeTime: c.now - int64(time.Minute)})
	requireRetainedCount(1)

	c.lon.requireApply(&pb.StabilityCommand{TrimBeforeTime: c.now})
	_, err := c.lon.newView().GetRecordsAfter(oldVector, math.MaxInt, 0)
	coretest.RequireKind(t, core.KindCursorExpired, err)
	_, err = c.lon.newView().GetRecords(c.lon.id, oldVector.Get(c.lon.id), math.MaxInt, c.van.id)
	coretest.RequireKind(t, core.KindCursorExpired, err)

	c.lon.restartMachine()
	c.lon.saveFrame("/chained-to-the-trim-mark")
	c.requireConvergence()
}

func TestAddedSiteInstallsStateAndJoins(t *testing.T) {
	c := newTestCluster(t)
	c.van.applyPolicy(embargoRule)
	c.van.requireSuccess(c.van.newSave("/manifest", "content"))
	c.van.requireRefusal(core.KindInvalid, &pb.AddSite{Site: 3, Name: "syd"})
	c.van.requireRefusal(core.KindExists, &pb.AddSite{Site: 4, Name: "LON"})
	c.van.requireSuccess(&pb.AddSite{Site: 4, Name: "syd"})
	c.van.requireSuccess(&pb.AddSite{Site: 4, Name: "syd"})
	c.van.requireSuccess(&pb.SetLocalValue{Values: map[string][]byte{"checkpoint": {1}}})

	syd := c.openSite(4)
	syd.installFrom(c.van)
	syd.requireApply(&pb.RecoveryCommand{})
	syd.renewLease()
	syd.makeDirectories("/syd", "/syd/shot")
	c.requireConvergence()
	require.Equal(t, "content", syd.readInline("/manifest"))
	require.Nil(t, mustGet(syd.newView().GetLocalValue("checkpoint")))
}

func TestRecoveringSiteOnlyImportsAndNeverReusesALease(t *testing.T) {
	c := newTestCluster(t)
	chunk := c.lon.saveFrame("/replicated")
	c.van.importFrom(c.lon)
	c.lon.renewLease()
	lostLease := c.lon.lease.Id

	c.lon.installFrom(c.mum) // An old state, as from a backup.
	c.lon.requireRefusal(core.KindUnavailable, &pb.GrantLease{})
	_, err := c.lon.newView().CheckChunks(1, []*pb.ChunkStamp{{Id: chunk.Id}})
	coretest.RequireKind(t, core.KindUnavailable, err)

	c.lon.importFrom(c.van)
	c.lon.requireApply(&pb.RecoveryCommand{})
	c.lon.renewLease()
	require.Greater(t, c.lon.lease.Id, lostLease)
	require.NotNil(t, c.lon.statPath("/replicated"))
	c.requireConvergence()
}

func TestOlderOrNewerStorageFormatIsRefused(t *testing.T) {
	for version, remedy := range map[uint32]string{1: "export the files", core.MaxClusterVersion + 1: "upgrade shotfs"} {
		s := newTestCluster(t).lon
		require.NoError(t, s.db.Set(tableSettings.makeKey(), mustGet(proto.Marshal(&pb.StoredSettings{Format: version})), pebble.NoSync))
		require.ErrorContains(t, NewMachine(s.id).Reset(s.db), remedy)
		_, err := NewMachine(s.id).Apply(nil, 1, &pb.Command{Format: version})
		require.ErrorContains(t, err, remedy)
	}
}

func TestLocalValuesAreListedInOrder(t *testing.T) {
	s := newTestCluster(t).lon
	s.requireSuccess(&pb.SetLocalValue{Values: map[string][]byte{"a": {1}, "b/1": {2}, "b/2": {3}, "b/3": {4}, "c": {5}}})
	s.requireSuccess(&pb.SetLocalValue{Values: map[string][]byte{"b/2": nil}})
	require.Equal(t, []LocalValue{{"b/1", []byte{2}}}, mustGet(s.newView().ListLocalValues("b/", "", 1)))
	require.Equal(t, []LocalValue{{"b/3", []byte{4}}}, mustGet(s.newView().ListLocalValues("b/", "b/1", 10)))
}

func TestCheckInvariantsDetectsEachMissingKey(t *testing.T) {
	s := newTestCluster(t).lon
	s.makeDirectories("/shot", "/shot/removed")
	s.saveLargeFile("/shot/frame", 2)
	s.saveLargeFile("/shot/frame", 2)
	s.requireSuccess(s.newHardLink("/shot/frame", "/link"))
	s.requireSuccess(s.newRemove("/shot/removed"))
	require.NoError(t, s.newView().CheckInvariants(t.Context()))
	for key := range s.newView().scanRange(tableInode.makeKey(), tableReservation.makeKey()) {
		batch := s.db.NewIndexedBatch()
		require.NoError(t, batch.Delete(key, nil))
		require.Error(t, NewView(batch).CheckInvariants(t.Context()), "without key %x", key)
		require.NoError(t, batch.Close())
	}
}
