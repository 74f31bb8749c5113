package intent

import (
	"path"
	"slices"
	"strings"
)

// step is a LOOKUP of name that finds node or, if name is empty, a permission check of node.
type step struct {
	name string
	node uint64
}

// repeatedWalk lists, in order, the requests that prove that a thread has resolved its paths. Others may
// come in between. If one never comes, the walk never ends, which costs only time under the lock.
type repeatedWalk struct{ steps []step }

// addLookup appends a LOOKUP of name that finds node.
func (w *repeatedWalk) addLookup(name string, node uint64) {
	w.steps = append(w.steps, step{name, node})
}

// addParent appends the resolution of directoryPath to the node parent. mountName is empty unless parent is
// the mount's root, for which no LOOKUP comes. It reports false if the path may leave parent and return to it.
func (w *repeatedWalk) addParent(directoryPath string, parent uint64, mountName string) bool {
	lastName, checkCount := "", 1
	for component := range strings.SplitSeq(directoryPath, "/") {
		switch component {
		case "":
		case ".":
			checkCount++
		case "..":
			checkCount = 1
			if lastName != "" {
				return false
			}
		default:
			lastName, checkCount = component, 1
		}
	}
	if lastName != "" && lastName != mountName {
		w.addLookup(lastName, parent)
	}
	w.steps = append(w.steps, slices.Repeat([]step{{node: parent}}, checkCount)...)
	return true
}

// recordLookup takes a LOOKUP of name that found node. symlinkTarget is empty unless that is a symbolic link.
func (w *repeatedWalk) recordLookup(name string, node uint64, symlinkTarget string) {
	if !w.takeStep(step{name, node}) && symlinkTarget != "" && len(w.steps) > 0 && w.steps[0].name == name {
		w.steps[0].name = path.Base(symlinkTarget)
	}
}

// recordCheck takes a GETATTR of node, and reports whether it is the last request of the walk.
func (w *repeatedWalk) recordCheck(node uint64) bool {
	return w.takeStep(step{node: node}) && len(w.steps) == 0
}

func (w *repeatedWalk) takeStep(taken step) bool {
	isNext := len(w.steps) > 0 && w.steps[0] == taken
	if isNext {
		w.steps = w.steps[1:]
	}
	return isNext
}
