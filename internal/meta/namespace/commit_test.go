package namespace

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
)

const maxSmallRecordSize = 400

func TestDelayedCommitDoesNotReplaceLaterSave(t *testing.T) {
	c := newTestCluster(t)
	delayedCreate := c.van.newSave("/frame", "delayed create")
	c.van.requireSuccess(c.van.newSave("/frame", "first"))
	delayedOverwrite := c.van.newSave("/frame", "delayed overwrite")
	require.EqualValues(t, 2, c.lon.requireSuccess(c.lon.newSave("/frame", "re-render")).VersionNumber)
	c.van.requireRefusal(core.KindConflict, delayedCreate)
	c.van.requireRefusal(core.KindConflict, delayedOverwrite)
	require.Equal(t, "re-render", c.van.readInline("/frame"))
}

func TestTouchAtLaggingSiteDoesNotEmptyFile(t *testing.T) {
	c := newTestCluster(t)
	c.lon.requireSuccess(c.lon.newSave("/frame", "pixels"))
	touch := c.van.newCommit("/frame")
	touch.Mode = pb.CommitMode_COMMIT_MODE_CREATE_OR_JOIN
	touch.InitialAttributes = &pb.AttributeChange{Uid: new(uint32(1000))}
	touch.Attributes = &pb.AttributeChange{ModifyTime: new(int64(math.MinInt64))}
	require.Equal(t, c.lon.statPath("/frame").Id, c.van.requireSuccess(touch).Inode.Id)
	require.Equal(t, "pixels", c.van.readInline("/frame"))
	require.Zero(t, c.van.statPath("/frame").Uid)
	require.EqualValues(t, math.MinInt64, c.van.statPath("/frame").ModifyTime)
}

func TestCommitRetriedUnderNewLeaseIsRecognized(t *testing.T) {
	s := newTestCluster(t).lon
	commit := s.newSave("/frame", "pixels")
	s.requireSuccess(commit)
	s.renewLease()
	require.EqualValues(t, 1, s.requireSuccess(commit).VersionNumber)
}

func TestAppendsFromSeveralSitesKeepEveryLineInSmallRecords(t *testing.T) {
	c := newTestCluster(t)
	var expected strings.Builder
	for index := range 1000 {
		site, line := c.sites[index%3], fmt.Sprintf("rendered frame %06d without errors\n", index)
		record := c.lon.requireApply(site.newMutation(site.newAppend("/log", line))).Records[0]
		require.Less(t, proto.Size(core.PackRecord(record)), maxSmallRecordSize)
		expected.WriteString(line)
	}
	c.stabilizeAll()
	c.requireConvergence()
	require.Equal(t, expected.String(), c.mum.readInline("/log"))
	chunks := c.mum.statPath("/log").Version.Chunks
	require.Len(t, chunks, minMergeChunkCount+expected.Len()/maxMergedChunkSize)
	for _, chunk := range chunks {
		require.True(t, isChunkData(chunk, chunk.InlineData))
	}
}

func TestAppendsStopBeingInlineAtTheLimit(t *testing.T) {
	s := newTestCluster(t).lon
	block := strings.Repeat("x", core.MaxInlineSize)
	for range maxVersionInlineSize / core.MaxInlineSize {
		s.requireSuccess(s.newAppend("/log", block))
	}
	suffix := s.newAppend("/log", "x")
	s.requireRefusal(core.KindInlineRefused, suffix)
	suffix.Version = s.newVersion(s.newChunk("x", lonVanLocations))
	require.EqualValues(t, maxVersionInlineSize+1, s.requireSuccess(suffix).Inode.Version.Size)
}

func (s *testSite) saveLargeFile(path string, chunkCount int) {
	chunks := make([]*pb.Chunk, chunkCount)
	for index := range chunks {
		chunks[index] = s.newChunk("old", lonVanLocations)
	}
	s.requireSuccess(s.newCommit(path, chunks...))
}

func TestPartialOverwriteRecordsOnlyTheChangedChunk(t *testing.T) {
	c := newTestCluster(t)
	c.lon.saveLargeFile("/cache", 2500)
	first := c.lon.statPath("/cache").Version
	chunks := proto.CloneOf(first).Chunks
	chunks[1200] = c.newChunk("new", lonVanLocations)
	record := c.lon.requireApply(c.lon.newMutation(c.lon.newCommit("/cache", chunks...))).Records[0]
	require.Less(t, proto.Size(core.PackRecord(record)), maxSmallRecordSize)

	c.requireConvergence()
	versions := mustGet(c.van.newView().ListVersions(c.van.getInodeID("/cache"), true))
	require.Len(t, versions, 2)
	require.Equal(t, chunks[1200].Id, versions[0].Chunks[1200].Id)
	require.True(t, proto.Equal(first, versions[1]))
	current, retained, err := c.van.newView().ListChunks(c.van.getInodeID("/cache"))
	require.NoError(t, err)
	require.Len(t, current, 2500)
	require.Len(t, retained, 1)
}

func TestMalformedCommitsAreRefused(t *testing.T) {
	s := newTestCluster(t).lon
	foreignChunk := s.saveFrame("/other")
	for name, test := range map[string]struct {
		corrupt  func(*pb.Version)
		expected core.ErrorKind
	}{
		"zero version ID":       {func(v *pb.Version) { v.Id = 0 }, core.KindInvalid},
		"size over the limit":   {func(v *pb.Version) { v.Size = core.MaxFileSize + 1 }, core.KindTooLarge},
		"chunk past the size":   {func(v *pb.Version) { v.Size-- }, core.KindInvalid},
		"offset overflow":       {func(v *pb.Version) { v.Chunks[1].Offset = math.MaxUint64 }, core.KindInvalid},
		"overlapping chunks":    {func(v *pb.Version) { v.Chunks[1].Offset-- }, core.KindInvalid},
		"short chunk ID":        {func(v *pb.Version) { v.Chunks[1].Id = []byte{1} }, core.KindInvalid},
		"duplicate chunk ID":    {func(v *pb.Version) { v.Chunks[1].Id = v.Chunks[0].Id }, core.KindInvalid},
		"wrong inline bytes":    {func(v *pb.Version) { v.Chunks[0].InlineData[0]++ }, core.KindInvalid},
		"one failure domain":    {func(v *pb.Version) { v.Chunks[1].Locations = uint64(lonLocations) }, core.KindUnprotected},
		"unknown site":          {func(v *pb.Version) { v.Chunks[1].Locations = uint64(lonLocations.With(9)) }, core.KindUnprotected},
		"chunk of another file": {func(v *pb.Version) { v.Chunks[1].Id = foreignChunk.Id }, core.KindChunkReleased},
	} {
		t.Run(name, func(t *testing.T) {
			commit := s.newCommit("/file", s.newChunk("first", inlineLocations), s.newChunk("frame", lonVanLocations))
			test.corrupt(commit.Version)
			coretest.RequireKind(t, test.expected, s.applyStep(s.newMutation(commit)).Refusal)
			require.Nil(t, s.statPath("/file"))
		})
	}
}
