package inputs

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPatternsMatchOnlyTheirNumbers(t *testing.T) {
	for _, test := range []struct{ pattern, matching, other string }{
		{"a.####.exr", "a.1001.exr a.0001.exr a.10001.exr a.-001.exr", "a.101.exr a.1001.exr.tmp a.10x1.exr b.1001.exr a..exr a.-.exr"},
		{"#.exr", "1.exr 1001.exr", ".exr a1.exr"},
		{"a_%04d", "a_1001", "a_1 a_1001a"},
		{"a.$F.@@", "a.1.10", "a.1.1"},
		{"\xff.<udim>.%d.tx", "\xff.1001.7.tx", "\xff.0001.7.tx \xff.10011.7.tx \xff.-101.7.tx \xfe.1001.7.tx"},
	} {
		for name := range strings.FieldsSeq(test.matching) {
			assert.True(t, parsePattern(test.pattern).matchesName(name), "%q, %q", test.pattern, name)
		}
		for name := range strings.FieldsSeq(test.other) {
			assert.False(t, parsePattern(test.pattern).matchesName(name), "%q, %q", test.pattern, name)
		}
	}
}

func TestListBeyondTheLimitIsRefused(t *testing.T) {
	_, err := EncodePaths(make([]string, MaxPathCount+1))
	require.ErrorContains(t, err, "2000001 paths")
	_, err = decodePaths([]byte("not compressed"))
	require.ErrorContains(t, err, "compressed_paths")
}
