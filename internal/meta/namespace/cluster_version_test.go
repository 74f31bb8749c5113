package namespace

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
)

func encodeHashedFields(record *pb.Record) []byte {
	hashed := proto.CloneOf(record)
	hashed.Body, hashed.Hash, hashed.InlineData = nil, nil, nil
	return mustGet(proto.Marshal(hashed))
}

func TestRaiseCommutesWithConcurrentRecords(t *testing.T) {
	c := newTestClusterAt(t, core.ClusterVersion2)
	c.van.makeDirectories("/van")
	c.replicateAll()
	concurrent := c.van.requireApply(c.van.newMutation(c.van.newSave("/van/before", "before"))).Records
	require.Equal(t, core.ClusterVersion2, concurrent[0].Format)
	require.Empty(t, concurrent[0].Body)

	raise := setOneof(&pb.Mutation{}, &pb.RaiseClusterVersion{Version: core.ClusterVersion3})
	require.NotEmpty(t, c.van.applyStep(raise).Required)
	raised := c.lon.requireApply(raise).Records
	require.Empty(t, c.lon.requireApply(raise).Records)
	for _, step := range []proto.Message{raise, &pb.ImportCommand{Records: core.PackRecords(raised)}} {
		require.Equal(t, core.ClusterVersion3, GetCommandFormat(setOneof(&pb.Command{}, step)))
	}
	c.lon.requireRefusal(core.KindUnsupported, &pb.RaiseClusterVersion{Version: core.MaxClusterVersion + 1})
	c.lon.requireSuccess(&pb.RaiseClusterVersion{Version: core.ClusterVersion2})

	c.requireConvergence()
	require.Equal(t, core.ClusterVersion3, c.van.requireApply(c.van.newMutation(c.van.newSave("/van/after", "after"))).Records[0].Format)
	require.EqualValues(t, 0o777, c.mum.statPath("/").Mode)
}

func TestSiteBootstrappedAtAHigherVersionCannotReplayTheStreams(t *testing.T) {
	c := newTestClusterAt(t, core.ClusterVersion2)
	emptied := c.openSite(c.van.id)
	emptied.requireApply(&pb.BootstrapCommand{Sites: testSites, ClusterVersion: core.ClusterVersion3})
	records := mustGet(c.lon.newView().GetRecords(c.lon.id, 0, 1, c.van.id))
	coretest.RequireKind(t, core.KindCursorExpired, emptied.applyStep(&pb.ImportCommand{Records: records}).Refusal)

	emptied.requireApply(&pb.ImportCommand{Records: mustGet(newTestCluster(t).mum.newView().GetRecords(c.mum.id, 0, 1, c.van.id))})
	coretest.RequireKind(t, core.KindUnsupported, emptied.applyStep(&pb.ImportCommand{Records: records}).Refusal)
}

func TestRecordInAnotherEncodingIsImportedAndRelayed(t *testing.T) {
	c := newTestCluster(t)
	record := proto.CloneOf(c.lon.requireApply(c.lon.newMutation(c.lon.newSave("/manifest", "content"))).Records[0])
	lastField := &pb.Record{Origin: record.Origin}
	record.Origin = 0
	record.Body = slices.Concat(encodeHashedFields(lastField), encodeHashedFields(record))
	hash := sha256.Sum256(record.Body)
	record.Hash = hash[:]

	c.van.requireApply(&pb.ImportCommand{Records: []*pb.Record{core.PackRecord(record)}})
	c.mum.importFrom(c.van)
	require.Equal(t, "content", c.mum.readInline("/manifest"))
	require.Equal(t, record.Hash, mustGet(c.mum.newView().GetRecordHash(c.lon.id, record.Position)))
}
