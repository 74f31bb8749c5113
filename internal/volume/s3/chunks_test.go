package s3

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func FuzzParseObjectKey(f *testing.F) {
	valid := ObjectKey{core.ChunkID{1, 2}, 3}
	parsed, _ := parseObjectKey(valid.String())
	require.Equal(f, valid, parsed)
	f.Add(valid.String())
	f.Add("chunks-v1/" + valid.ID.String() + ".3")
	f.Add(valid.String() + ".tmp")
	f.Fuzz(func(t *testing.T, name string) {
		if _, ok := parseObjectKey(name); ok {
			require.Regexp(t, `^chunks-v2/[0-9a-f]{2}/[0-9a-f]{32}\.[0-9]+$`, name)
		}
	})
}
