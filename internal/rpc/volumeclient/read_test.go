package volumeclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestHedgedAttemptsDeliverEachByteOnceAndNoneAfterTheRead(t *testing.T) {
	var pieces []string
	progress := &readProgress{consume: func(piece core.Blocks) { pieces = append(pieces, string(piece.Data)) }}
	for _, prefix := range []string{"ab", "a", "abc", "abc", "ab", "abcde"} {
		progress.reportPrefix(core.Blocks{Data: []byte(prefix)})
	}
	progress.stop()
	progress.reportPrefix(core.Blocks{Data: []byte("abcdef")})
	require.Equal(t, []string{"ab", "c", "de"}, pieces)
}
