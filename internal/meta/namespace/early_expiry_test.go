package namespace

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestEachVersionHasItsOwnRetention(t *testing.T) {
	c := newTestCluster(t)
	s := c.lon
	s.applyPolicy("{match: /**, keep_versions: 0}, {match: /**, when: {larger_than: 100B}, keep_versions: 7d}")
	var chunkIDs [][]byte
	var saveTimes []int64
	for _, content := range []string{strings.Repeat("frame", 100), "stub", "stub", "stub"} {
		s.requireSuccess(s.newSave("/frame", content))
		chunkIDs, saveTimes = append(chunkIDs, s.getFirstChunk("/frame").Id), append(saveTimes, c.now+1)
		c.advanceTime(time.Minute)
		s.requireSuccess(s.newExpiry())
	}
	id := s.getInodeID("/frame")
	require.ElementsMatch(t, []uint64{1, 4}, s.listVersionNumbers("/frame"))
	for index, isRetained := range []bool{true, false, false, true} {
		require.Equal(t, isRetained, s.newView().findChunk(chunkIDs[index]) != nil, "chunk of version %d", index+1)
		_, _, err := s.newView().GetPastInode(id, saveTimes[index], true)
		require.Equal(t, isRetained, err == nil, "version %d by its time: %v", index+1, err)
	}

	s.requireSuccess(s.newRemove("/frame"))
	c.advanceTime(time.Minute)
	s.requireSuccess(s.newExpiry())
	require.Len(t, mustGet(s.newView().GetVersion(id, 1)).Chunks, 1)
	c.requireConvergence()

	c.advanceTime(7 * 24 * time.Hour)
	s.requireSuccess(s.newExpiry())
	_, err := s.newView().GetVersion(id, 1)
	coretest.RequireKind(t, core.KindNotFound, err)
	require.Empty(t, s.listExpiries(math.MaxInt64))
	c.requireConvergence()
}

func TestOverwriteInATreeWithoutRetentionKeepsEarlierVersions(t *testing.T) {
	c := newTestCluster(t)
	s := c.lon
	s.makeDirectories("/scratch")
	s.applyPolicy("{match: /scratch/**, keep_versions: 0}")
	s.requireSuccess(s.newSave("/notes", "first"))
	s.requireSuccess(s.newAppend("/notes", "second"))
	s.requireSuccess(s.newRename("/notes", "/scratch/notes"))
	s.requireSuccess(s.newSave("/scratch/notes", "third"))
	c.advanceTime(time.Minute)
	due := s.listExpiries(c.now)
	require.NotEmpty(t, due)
	for _, expiry := range due {
		s.requireSuccess(&pb.ExpireVersions{Versions: []*pb.Pin{{Inode: uint64(expiry.Inode), VersionNumber: expiry.VersionNumber}}})
	}
	require.ElementsMatch(t, []uint64{1, 3}, s.listVersionNumbers("/scratch/notes"))
	require.Equal(t, "first", string(mustGet(s.newView().GetVersion(s.getInodeID("/scratch/notes"), 1)).Chunks[0].InlineData))
	c.requireConvergence()
}
