package mount

import (
	"path"
	"slices"
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
)

// listRemainingPaths guesses the names that a call with callPaths looks up in and below the directory
// whose path has directoryNames, from its LOOKUP of name on, or after its GETATTR if name is empty.
// It returns nil if no other name follows. A wrong guess costs only a barrier.
func listRemainingPaths(callPaths [2]string, directoryNames []string, name string) (paths [][]string) {
	first, second := callPaths[0], callPaths[1]
	if second != "" && path.Dir(first) != path.Dir(second) && (!path.IsAbs(first) || !path.IsAbs(second)) {
		return nil // One path might start below the directory, and so reach a name of the other before the anchor.
	}
	for _, callPath := range callPaths {
		names := listNamesBelow(callPath, directoryNames, name)
		switch {
		case len(names) == 0:
		case name != "" && len(paths) == 0 && names[0] != name: // The kernel may have walked it already.
		case name != "" && len(paths) == 1 && len(paths[0]) == 1 && len(names) > 1: // A rename walks both parents first.
		default:
			paths = append(paths, names)
		}
	}
	if name != "" && len(paths) == 1 && len(paths[0]) == 1 {
		return nil
	}
	return paths
}

// listNamesBelow returns what follows the part of callPath that best matches the end of directoryNames.
// If none does, as after a symbolic link or in a container, the result starts at name.
func listNamesBelow(callPath string, directoryNames []string, name string) []string {
	names := slices.DeleteFunc(strings.Split(callPath, "/"), func(component string) bool { return component == "" || component == "." })
	if slices.ContainsFunc(names, func(component string) bool { return core.ValidateName([]byte(component)) != nil }) {
		return nil // After "..", a name could come both before and after the anchor.
	}
	start, bestLength := slices.Index(names, name), 0
	if start < 0 && !path.IsAbs(callPath) {
		start = 0
	}
	for end := 1; end <= len(names); end++ {
		length := 0
		for length < min(end, len(directoryNames)) && names[end-1-length] == directoryNames[len(directoryNames)-1-length] {
			length++
		}
		if length > bestLength {
			start, bestLength = end, length
		}
	}
	if start < 0 {
		return nil
	}
	return names[start:]
}
