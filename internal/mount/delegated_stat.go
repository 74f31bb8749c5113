package mount

import (
	"path"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// classifyCall returns what the call of thread does with the attributes of directory. A stat whose path
// goes through it to a delegated file only checks them, so ls -l needs no barrier in a busy directory.
func (fs *fileSystem) classifyCall(thread uint32, directory *node) proc.CallKind {
	kind := proc.ReadCallKind(thread)
	if kind != proc.CallWalk && fs.delegations.GetRemainingDuration() > 0 && fs.readsDelegatedFile(thread, proc.ReadCall(thread), directory) {
		return proc.CallWalk
	}
	return kind
}

// readsDelegatedFile reports whether call is no CallWalk, and its path goes through directory to a delegated file.
func (fs *fileSystem) readsDelegatedFile(thread uint32, call proc.Call, directory *node) bool {
	if call.Kind == proc.CallWalk || fs.delegations.GetRemainingDuration() <= 0 {
		return false
	}
	var start, parent *node
	fs.runLocked(func() { start, parent = fs.matchPathLocked(call.Paths[0], directory) })
	return parent != nil && fs.entries.IsDelegatedFile(parent.getChildLink(path.Base(call.Paths[0])), call.MayFollowLastSymlink()) &&
		(start == nil || call.ReadStartDirectory(thread) == proc.FileID{Device: fs.device, Inode: uint64(start.inode)})
}

// matchPathLocked returns the parent of the last name of callPath if known links lead there through
// directory, and otherwise nil. start is where the path must then begin, or nil if it is absolute.
func (fs *fileSystem) matchPathLocked(callPath string, directory *node) (start, parent *node) {
	localNames := fs.listLocalNamesLocked(directory)
	names := listNamesBelow(callPath, localNames, "")
	if len(names) == 0 {
		return nil, nil
	}
	parent = directory
	for index := 0; index < len(names)-1 && parent != nil; index++ {
		parent = parent.directory.children[names[index]]
	}
	cleanPath, knownPath := path.Clean(callPath), path.Join(names...)
	if cleanPath == path.Join("/", path.Join(localNames...), knownPath) {
		return nil, parent
	}
	for ancestor := range directory.walkToRoot() {
		if knownPath == cleanPath {
			return ancestor, parent
		}
		knownPath = ancestor.name + "/" + knownPath
	}
	return nil, nil
}
