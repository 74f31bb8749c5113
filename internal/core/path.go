package core

import (
	"slices"
	"strings"
)

// MaxSymlinkCount is the number of symbolic links that one path may traverse, as on Linux.
const MaxSymlinkCount = 40

// IsWithin reports whether path is directory or lies below it. It is false unless
// both are absolute. Neither may have redundant elements or slashes.
func IsWithin(path, directory string) bool {
	rest, hasPrefix := strings.CutPrefix(path, directory)
	return hasPrefix && strings.HasPrefix(directory, "/") && (rest == "" || rest[0] == '/' || directory == "/")
}

// SplitPath returns the non-empty elements of a slash-separated path.
func SplitPath(path string) []string {
	return slices.DeleteFunc(strings.Split(path, "/"), func(name string) bool { return name == "" })
}
