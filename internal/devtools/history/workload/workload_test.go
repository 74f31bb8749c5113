package workload

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/devtools/history"
)

func TestOnlyOneWholeVersionDecodes(t *testing.T) {
	expected := content{Version: history.Version{Client: 1, Time: 2}, Size: inlineSize}
	data, otherData := expected.encode(), content{Version: history.Version{Client: 1, Time: 3}, Size: inlineSize}.encode()
	decoded, err := decodeContent(data)
	require.NoError(t, err)
	require.Equal(t, expected, decoded)

	const half = inlineSize / 2
	for name, corrupt := range map[string][]byte{
		"empty": {}, "short": data[:half], "padded": slices.Concat(data, []byte{0}),
		"torn": slices.Concat(data[:half], otherData[half:]), "zeros": slices.Concat(data[:half], make([]byte, half)),
	} {
		_, err := decodeContent(corrupt)
		require.Equal(t, history.OutcomeCorrupt, classifyError(err), name)
	}
}

func TestClientsAgreeOnTheirGroup(t *testing.T) {
	listGroup := func(index int) []int {
		return Options{Index: index, ClientCount: 100, StartTime: time.Unix(1, 0)}.listGroup()
	}
	for index := range 100 {
		group := listGroup(index)
		require.Contains(t, group, index)
		require.InDelta(t, minGroupSize, len(group), 1)
		require.Equal(t, group, listGroup(group[0]))
	}
}

func TestCorruptKeptBytesAreAViolation(t *testing.T) {
	version := history.Version{Client: 1, Time: 2}
	data, next := content{Version: version, Size: inlineSize}.encode(), content{Version: history.Version{Client: 1, Time: 3}, Size: inlineSize}.encode()
	const half = inlineSize / 2
	for name, kept := range map[string][]byte{"whole": data, "prefix": data[:half], "two appends": slices.Concat(data, next)} {
		first, err := decodeKeptBytes(kept)
		require.NoError(t, err, name)
		require.Equal(t, version, first, name)
	}
	for name, kept := range map[string][]byte{
		"no header": data[half:], "torn": slices.Concat(data[:half], next[half:]), "padded": slices.Concat(data, []byte{0}),
	} {
		_, err := decodeKeptBytes(kept)
		require.Equal(t, history.OutcomeCorrupt, classifyError(err), name)
	}
}

func TestFailedCopyAndFailedCommitAreRecorded(t *testing.T) {
	options := Options{Directory: t.TempDir(), OutputDirectory: t.TempDir()}
	require.NoError(t, createDirectories(options))
	recorder, err := options.newRecorder(options.GetHistoryPath())
	require.NoError(t, err)
	save := newOperation(history.KindSave, 0, framesDirectory, 0)
	save.Size = inlineSize
	recorder.recordOperation(save, func(c call) error { return copyByRange(c, options.Directory) }) // A directory is no source.
	for _, commit := range []fileStep{syncFile, func(call, *os.File) error { return unix.EIO }} {
		recorder.recordCommit(save, os.O_WRONLY, func(c call, file *os.File) error { return writeDirectly(c, file, []byte("frame")) }, commit)
	}
	require.NoError(t, recorder.closeHistory())

	histories, err := history.ReadDirectories(options.OutputDirectory)
	require.NoError(t, err)
	var outcomes []history.Outcome
	for _, operation := range histories[0].Operations {
		outcomes = append(outcomes, operation.Outcome)
	}
	require.Equal(t, []history.Outcome{history.OutcomeFailed, history.OutcomeOK, history.OutcomeFailed}, outcomes)
}
