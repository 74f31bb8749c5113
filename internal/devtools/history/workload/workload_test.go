package workload

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
