package namespace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// appendFirstChunk appends the chunk at offset 0 of path, without uploading it again.
func (s *testSite) appendFirstChunk(path string) {
	commit := s.newCommit(path, s.getFirstChunk(path))
	commit.Mode = pb.CommitMode_COMMIT_MODE_APPEND
	s.requireSuccess(commit)
}

func (s *testSite) listChunkLocations(path string) (locations []core.LocationSet) {
	for _, chunk := range s.statPath(path).Version.Chunks {
		locations = append(locations, core.GetLocations(chunk))
	}
	return locations
}

func TestLocationChangeReachesAnAppendedRepetitionOfTheFirstChunk(t *testing.T) {
	c := newTestCluster(t)
	c.lon.saveFrame("/file")
	c.lon.appendFirstChunk("/file")
	c.lon.requireSuccess(c.lon.newAddLocation("/file", 3))
	c.lon.requireSuccess(c.lon.newDropLocation("/file", 1))
	expected := core.NewLocationSet(2, 3)
	require.Equal(t, []core.LocationSet{expected, expected}, c.lon.listChunkLocations("/file"))
	c.requireConvergence()
}

func TestChunkIsNotReleasedWhileAnAppendedRepetitionIsCurrent(t *testing.T) {
	c := newTestCluster(t)
	chunk := c.lon.saveFrame("/file")
	c.lon.appendFirstChunk("/file")
	c.lon.appendFirstChunk("/file")
	commit := c.lon.newCommit("/file", chunk)
	chunk.Offset, commit.Version.Size = uint64(chunk.Length), 2*uint64(chunk.Length) // Only the second of the three extents remains.
	c.lon.requireSuccess(commit)
	c.advanceTime(365 * 24 * time.Hour)
	c.lon.requireSuccess(c.lon.newExpiry())
	c.stabilizeAll()
	require.Empty(t, c.lon.listDeletions())
	c.requireConvergence()
}

// Until the raise, a site can have replicas of the release of version 4, whose state every replica must equal.
func TestRecordsOfVersion4ChangeOnlyTheEmbeddedExtentOfARepeatedChunk(t *testing.T) {
	s := newTestClusterAt(t, core.ClusterVersion4).lon
	s.saveFrame("/file")
	s.appendFirstChunk("/file")
	s.requireSuccess(s.newAddLocation("/file", 3))
	require.Equal(t, []core.LocationSet{lonVanLocations.With(3), lonVanLocations}, s.listChunkLocations("/file"))
}
