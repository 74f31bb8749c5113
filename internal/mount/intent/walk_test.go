package intent

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWalkEndsAtTheLastCheckOfItsParent(t *testing.T) {
	const parent, check = 7, "?"
	for paths, requests := range map[string]string{
		"":                "?",
		",":               "? ?",
		"./,../p/":        "? ? ? p ?",
		"/m/p/,/m/p//./":  "p ? p ? ?",
		"/m/p/self/":      "p ? self ? p ?",
		"/m/latest/,./..": "latest p ? ?",
	} {
		var walk repeatedWalk
		for path := range strings.SplitSeq(paths, ",") {
			require.True(t, walk.addParent(path, parent, ""), path)
		}
		fields := strings.Fields(requests)
		for index, request := range fields {
			require.False(t, walk.recordCheck(parent+1))
			switch request {
			case check:
				require.Equal(t, index == len(fields)-1, walk.recordCheck(parent), "request %d for %q", index, paths)
			case "p":
				walk.recordLookup(request, parent, "")
			default:
				walk.recordLookup(request, parent+1, "../p/")
			}
		}
		require.False(t, walk.recordCheck(parent), "a check after the end of %q", paths)
	}
	require.False(t, new(repeatedWalk).addParent("p/q/../", parent, ""))
}
