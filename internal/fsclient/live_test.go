package fsclient

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLiveSaveIntervalFollowsTheBudget(t *testing.T) {
	for count, expectedSeconds := range map[uint64]float64{0: 2, 100: 2, 1000: 20, 3000: 60, 18_000: 60, 1 << 63: 60} {
		require.InDelta(t, expectedSeconds, computeLiveSaveInterval(count).Seconds(), 0, "%d files", count)
	}
}

func TestIntermediateAppendsAreCompacted(t *testing.T) {
	f := newFixture(t)
	file, expected := f.writer.startAppend("task.log", "first\n"), []byte("first\n")
	for index := range 2*compactionInterval + 1 {
		line := fmt.Appendln(nil, "line", index)
		expected = append(expected, line...)
		require.NoError(t, file.Append(t.Context(), line))
		require.NoError(t, file.SaveIntermediate(t.Context()))
	}
	require.Equal(t, expected, readAll(t, file))
	f.neighbor.requireContent("task.log", expected)
	require.LessOrEqual(t, len(f.neighbor.getInode("task.log").GetVersion().GetChunks()), 4)
	versions, err := f.neighbor.meta.ListVersions(t.Context(), file.GetEntry().ID())
	require.NoError(t, err)
	require.Len(t, versions, 1)
	require.NoError(t, file.Close(t.Context()))
	f.neighbor.requireContent("task.log", expected)
}

func TestIntermediateTruncationInDoubtIsCommittedOnce(t *testing.T) {
	f := newFixture(t)
	for wasApplied, expected := range map[bool]string{false: "AC", true: "ABC"} {
		name := fmt.Sprint(wasApplied)
		f.writer.writeFile(name, []byte("old"))
		file := f.writer.openFile(name, OpenOptions{Write: true, Truncate: true})
		file.ExpectGrowth()
		require.NoError(t, file.Append(t.Context(), []byte("A")))
		f.writer.loseNextCommit(wasApplied)
		require.Error(t, file.SaveIntermediate(t.Context()))
		require.NoError(t, f.neighbor.startAppend(name, "B").Close(t.Context()))
		require.NoError(t, file.Append(t.Context(), []byte("C")))
		require.NoError(t, file.Close(t.Context()))
		f.neighbor.requireContent(name, []byte(expected))
	}
}
