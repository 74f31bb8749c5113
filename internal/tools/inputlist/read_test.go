package inputlist

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestListsAreReadAsPeopleSaveThem(t *testing.T) {
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("/a b\r\n####.é\r\n")
	require.NoError(t, err)
	for _, list := range []string{
		"/a b\n####.é", "\ufeff/a b\r\n####.é\r\n", "/a b\r####.é\r", "# inputs\n#\n\n  /a b \t\n\"####.é\"\n", "/a b\x00####.é\x00", wide,
	} {
		paths, err := ReadPaths(strings.NewReader(list))
		require.NoError(t, err)
		require.Equal(t, []string{"/a b", "####.é"}, paths, "%q", list)
	}
}

func TestNamesKeepTheirBytes(t *testing.T) {
	paths, err := ReadPaths(strings.NewReader(" /a\n\xff \x00/b\xfe\n"))
	require.NoError(t, err)
	require.Equal(t, []string{" /a\n\xff ", "/b\xfe"}, paths)
}
