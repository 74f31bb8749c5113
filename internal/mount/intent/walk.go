// Package intent follows the path walk that the kernel repeats after ESTALE, so that
// a mount can wait for the WAN without the kernel's directory lock.
//
// The kernel holds that lock during RENAME, LINK, UNLINK, MKDIR, SYMLINK and CREATE. So
// a change that needs the WAN takes three steps, all within its one system call:
//
//  1. The first request proves that the kernel permits the change. The mount stores it as the
//     thread's intent, stops the caching of its parents' attributes, and replies ESTALE.
//  2. The kernel unlocks and walks the paths again. Each check of search permission on a parent
//     is now a GETATTR. In the last one the mount commits. A failure is that request's error.
//  3. The kernel locks, looks the names up and repeats its request. The mount answers the
//     lookups as it did before step 1, and the request with the stored result.
//
// Until the commit, an intent can be canceled: the repeated request then commits, under the lock.
// After it, nothing may keep the kernel from step 3, or the call would report an error for a change
// that took effect. So the commit follows the resolution of every path, the kernel keeps the parents'
// earlier permissions, the mount removes no parent, and the source of a link is a node of its own.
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

// Walk lists, in order, the requests that prove that a thread has resolved its paths. Others may
// come in between. If one never comes, the walk never ends, which costs only time under the lock.
type Walk struct{ steps []step }

// AddLookup appends a LOOKUP of name that finds node.
func (w *Walk) AddLookup(name string, node uint64) { w.steps = append(w.steps, step{name, node}) }

// AddParent appends the resolution of directoryPath to the node parent. mountName is empty unless parent is
// the mount's root, for which no LOOKUP comes. It reports false if the path may leave parent and return to it.
func (w *Walk) AddParent(directoryPath string, parent uint64, mountName string) bool {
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
		w.AddLookup(lastName, parent)
	}
	w.steps = append(w.steps, slices.Repeat([]step{{node: parent}}, checkCount)...)
	return true
}

// RecordLookup takes a LOOKUP of name that found node. symlinkTarget is empty unless that is a symbolic link.
func (w *Walk) RecordLookup(name string, node uint64, symlinkTarget string) {
	if !w.takeStep(step{name, node}) && symlinkTarget != "" && len(w.steps) > 0 && w.steps[0].name == name {
		w.steps[0].name = path.Base(symlinkTarget)
	}
}

// RecordCheck takes a GETATTR of node, and reports whether it is the last request of the walk.
func (w *Walk) RecordCheck(node uint64) bool {
	return w.takeStep(step{node: node}) && len(w.steps) == 0
}

func (w *Walk) takeStep(taken step) bool {
	isNext := len(w.steps) > 0 && w.steps[0] == taken
	if isNext {
		w.steps = w.steps[1:]
	}
	return isNext
}
