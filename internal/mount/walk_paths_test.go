package mount

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func TestListRemainingPaths(t *testing.T) {
	for _, test := range []struct{ first, second, directory, name, expected string }{
		{"/mnt/a//b/./f", "", "/mnt", "a", "[[a b f]]"},
		{"/mnt/a/a/a/f", "", "/mnt/a/a", "a", "[[a f]]"},
		{"/mnt/a/f", "", "/mnt/a", "", "[[f]]"},
		{"/mnt/a/f", "", "/mnt/a", "f", "[]"},
		{"/mnt/a", "", "/mnt/a", "", "[]"},
		{"b/f", "", "/mnt/a", "", "[[b f]]"},
		{"/container/a/f", "", "/mnt", "a", "[[a f]]"},
		{"/mnt/latest/b/f", "", "/mnt/v3", "b", "[[b f]]"},
		{"/mnt/latest/b/f", "", "/mnt", "v3", "[]"},
		{"/mnt/a/../a/f", "", "/mnt", "a", "[]"},
		{"", "", "/mnt", "", "[]"},
		{"/mnt/a/f", "/mnt/b/g", "/mnt", "a", "[[a f] [b g]]"},
		{"/mnt/a/f", "/mnt/b/g", "/mnt", "b", "[[b g]]"},
		{"f", "g", "/mnt", "f", "[[f] [g]]"},
		{"/mnt/f", "/mnt/b/g", "/mnt", "f", "[]"},
		{"b/f", "/mnt/a/b/g", "/mnt", "a", "[]"},
	} {
		paths := listRemainingPaths([2]string{test.first, test.second}, core.SplitPath(test.directory), test.name)
		require.Equal(t, test.expected, fmt.Sprint(paths), "%+v", test)
	}
}
