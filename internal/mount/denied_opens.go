// The kernel checks permissions, so the mount gets no request for an open that fails with EACCES or EROFS. It does get the
// lookup of the file, and a GETATTR of a directory before the kernel refuses it. For a task, this file repeats the check there.

package mount

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

// bytecodeDirectoryName is where Python tries to cache every module that it imports, and expects to be refused.
const bytecodeDirectoryName = "__pycache__"

var accessByOpenMode = map[uint64]uint32{unix.O_RDONLY: unix.R_OK, unix.O_WRONLY: unix.W_OK, unix.O_RDWR: unix.R_OK | unix.W_OK}

// findInodeForTask returns the attributes of the node nodeID if caller may be in a task and is subject to permissions.
func (fs *fileSystem) findInodeForTask(caller fuse.Caller, nodeID uint64) (inode *pb.Inode) {
	if caller.Uid == 0 {
		return nil
	}
	fs.runLocked(func() {
		if n := fs.nodes[nodeID]; n != nil && len(fs.tasksByProcess) > 0 && n.name != bytecodeDirectoryName {
			inode = n.attributes
		}
	})
	return inode
}

// findRestrictedInode returns the attributes of the node nodeID if caller may be in a task and may lack access to it. It reads nothing from /proc.
func (fs *fileSystem) findRestrictedInode(caller fuse.Caller, nodeID uint64, access uint32) *pb.Inode {
	inode := fs.findInodeForTask(caller, nodeID)
	if inode == nil || (core.Credentials{UID: caller.Uid, GIDs: []uint32{caller.Gid}}).HasAccess(inode, access) {
		return nil
	}
	return inode
}

// readFileOpenFlags returns false unless thread is opening a file for its content.
func readFileOpenFlags(thread uint32) (flags uint64, isOpening bool) {
	flags, isOpening = proc.ReadOpenFlags(thread)
	return flags, isOpening && flags&(unix.O_PATH|unix.O_DIRECTORY) == 0
}

// deniedOpen fails its task unless process later opens path with requiredAccess, as `cp -f` and SQLite do.
type deniedOpen struct {
	process, requiredAccess uint32
	path                    string
}

// recordDenial records an open with flags if caller lacks access to inode.
func (fs *fileSystem) recordDenial(caller fuse.Caller, flags uint64, inode *pb.Inode, access uint32, n *node, name string) {
	if !fs.getCredentials(caller).HasAccess(inode, access) {
		fs.addDenial(caller, "open", flags, n, name, permission.NewDenialError(caller))
	}
}

// addDenial records a refused operation, which a later open with flags can make up for.
func (fs *fileSystem) addDenial(caller fuse.Caller, operation string, flags uint64, n *node, name string, err error) {
	tasks := fs.findTasks(caller.Pid)
	if len(tasks) == 0 {
		return
	}
	fs.recordFailure(nil, operation, n, name, err)
	denial := deniedOpen{process: proc.GetProcessID(caller.Pid), requiredAccess: accessByOpenMode[flags&unix.O_ACCMODE]}
	if flags&(unix.O_ACCMODE|unix.O_TRUNC|unix.O_APPEND) == unix.O_RDWR {
		denial.requiredAccess = unix.R_OK
	}
	fs.runLocked(func() {
		denial.path = path.Join(n.getPath(), name)
		failure := &pb.MountFailure{Operation: operation, Path: []byte(denial.path), Message: []byte(err.Error()), Time: time.Now().UnixNano()}
		for _, t := range tasks {
			if len(t.failuresByDenial) < maxTaskFailureCount {
				t.failuresByDenial[denial] = failure
			} else {
				t.addFailure(failure)
			}
		}
	})
}

// clearDenials follows a successful open with flags of n, or of its entry name.
func (fs *fileSystem) clearDenials(thread, flags uint32, n *node, name string) {
	var tasks []*task
	fs.runLocked(func() {
		for _, t := range fs.tasksByProcess {
			if len(t.failuresByDenial) > 0 {
				tasks = append(tasks, t)
			}
		}
	})
	if len(tasks) == 0 {
		return
	}
	process, access := proc.GetProcessID(thread), accessByOpenMode[uint64(flags&unix.O_ACCMODE)]
	fs.runLocked(func() {
		openedPath := path.Join(n.getPath(), name)
		for _, t := range tasks {
			for _, grantedAccess := range []uint32{access, access & unix.R_OK, access & unix.W_OK} {
				delete(t.failuresByDenial, deniedOpen{process, grantedAccess, openedPath})
			}
		}
	})
}

// addRemainingDenials makes a failure of each denied open that its process did not recover from.
func (t *task) addRemainingDenials() {
	compareTimes := func(a, b *pb.MountFailure) int { return cmp.Compare(a.GetTime(), b.GetTime()) }
	for _, failure := range slices.SortedFunc(maps.Values(t.failuresByDenial), compareTimes) {
		t.addFailure(failure)
	}
	clear(t.failuresByDenial)
}

// recordDeniedSearch records an open of n, or of a path below it, if caller may not search n.
// A directory that can be searched but not listed does not count: `mkdir -p` opens each ancestor, and expects that refusal.
func (fs *fileSystem) recordDeniedSearch(caller fuse.Caller, n *node) {
	if n.directory == nil {
		return
	}
	if inode := fs.findRestrictedInode(caller, n.id, unix.X_OK); inode != nil {
		if flags, isOpening := proc.ReadOpenFlags(caller.Pid); isOpening && flags&unix.O_PATH == 0 {
			if flags&unix.O_DIRECTORY == 0 || !fs.getCredentials(caller).HasAccess(inode, unix.R_OK) {
				fs.recordDenial(caller, flags, inode, unix.X_OK, n, "")
			}
		}
	}
}

// recordDeniedOpen follows a lookup that was answered with status.
func (fs *fileSystem) recordDeniedOpen(caller fuse.Caller, request entryRequest, status fuse.Status) {
	if status == fuse.ENOENT {
		fs.recordDeniedCreation(caller, request)
	}
	if status == fuse.ENOENT || status.Ok() && request.out.Mode&unix.S_IFMT == unix.S_IFREG {
		fs.recordReadOnlyRefusal(caller, request, status.Ok())
	}
	if status == fuse.ENOENT || status.Ok() {
		fs.recordDeniedRename(caller, request, status.Ok())
	}
	if !status.Ok() || request.out.Mode&unix.S_IFMT != unix.S_IFREG {
		return
	}
	inode := fs.findRestrictedInode(caller, request.out.NodeId, unix.R_OK|unix.W_OK)
	if inode == nil {
		return
	}
	if flags, isOpening := readFileOpenFlags(caller.Pid); isOpening && flags&unix.O_EXCL == 0 {
		fs.recordDenial(caller, flags, inode, accessByOpenMode[flags&unix.O_ACCMODE], request.parent, request.name)
	}
}

func (fs *fileSystem) recordDeniedCreation(caller fuse.Caller, request entryRequest) {
	if fs.findRestrictedInode(caller, request.parent.id, unix.W_OK) == nil {
		return
	}
	operation := fs.getCreatingOperation(proc.WaitForCall(caller.Pid), request)
	if operation == "" {
		return
	}
	parent, err := fs.client.Meta().GetInode(fs.ctx, request.parent.inode) // The kernel too refreshes it before it refuses.
	if err == nil && !fs.getCredentials(caller).HasAccess(parent, unix.W_OK) {
		fs.addDenial(caller, operation, unix.O_WRONLY, request.parent, request.name, permission.NewDenialError(caller))
	}
}

var creatingOperations = map[proc.NameOperation]string{proc.NameOpen: "open", proc.NameCreate: "creation", proc.NameLink: "link"}

// getCreatingOperation returns the empty string unless call creates the free name of request.
func (fs *fileSystem) getCreatingOperation(call proc.Call, request entryRequest) string {
	var parentName, sourcePath string
	fs.runLocked(func() { parentName = request.parent.name })
	if call.Paths[1] != "" {
		sourcePath = call.Paths[0]
	}
	names := core.SplitPath(call.GetLastPath())
	if len(names) == 0 || names[len(names)-1] != request.name || request.name == bytecodeDirectoryName {
		return ""
	}
	// The lookup may be of an earlier element with the same name, and the call then gives ENOENT.
	for _, earlierNames := range [][]string{names[:len(names)-1], core.SplitPath(sourcePath)} {
		for index, name := range earlierNames {
			isInParent := index > 0 && earlierNames[index-1] == parentName
			mayBeInParent := index == 0 && (len(names) < 2 || names[len(names)-2] != parentName)
			if name == request.name && (isInParent || mayBeInParent) {
				return ""
			}
		}
	}
	return creatingOperations[call.Operation]
}

// recordReadOnlyRefusal follows the lookup of a free name or a regular file, which the kernel will not change through a read-only bind mount.
func (fs *fileSystem) recordReadOnlyRefusal(caller fuse.Caller, request entryRequest, exists bool) {
	var filePath string
	fs.runLocked(func() {
		if len(fs.tasksByProcess) > 0 && request.parent.name != bytecodeDirectoryName {
			filePath = path.Join("/", strings.TrimPrefix(request.parent.getPath(), fs.nodes[fuse.FUSE_ROOT_ID].name), request.name)
		}
	})
	if filePath == "" {
		return
	}
	operation, flags := "open", uint64(unix.O_WRONLY)
	if exists {
		var isOpening bool
		if flags, isOpening = readFileOpenFlags(caller.Pid); !isOpening || flags&unix.O_ACCMODE == unix.O_RDONLY || flags&unix.O_EXCL != 0 {
			return
		}
	}
	call := proc.WaitForCall(caller.Pid)
	if !exists {
		operation = fs.getCreatingOperation(call, request)
	}
	if operation != "" && call.IsOnReadOnlyMount(caller.Pid, fs.device, filePath) {
		fs.addDenial(caller, operation, flags, request.parent, request.name, mountcontrol.ErrReadOnly)
	}
}

// recordDeniedRename follows a lookup. A renderer may save a frame by renaming it.
func (fs *fileSystem) recordDeniedRename(caller fuse.Caller, request entryRequest, exists bool) {
	isDenied := func(credentials core.Credentials, parent *pb.Inode) bool {
		isProtected := exists && parent.GetMode()&unix.S_ISVTX != 0 && caller.Uid != parent.GetUid() && caller.Uid != request.out.Uid
		return isProtected || !credentials.HasAccess(parent, unix.W_OK)
	}
	parent := fs.findInodeForTask(caller, request.parent.id)
	if parent == nil || !isDenied(core.Credentials{UID: caller.Uid, GIDs: []uint32{caller.Gid}}, parent) {
		return
	}
	call := proc.WaitForCall(caller.Pid)
	sourceDirectory, sourceName := path.Split(strings.TrimRight(call.Paths[0], "/"))
	destinationDirectory, destinationName := path.Split(call.Paths[1])
	isRenamed := request.name == destinationName || exists && request.name == sourceName
	if exists && request.out.Mode&unix.S_IFMT == unix.S_IFDIR { // It counts only as the source: mv first tries its target directory as the destination.
		var parentName string
		fs.runLocked(func() { parentName = request.parent.name })
		mayEndAtRequest := func(callPath string) bool {
			directoryName := path.Base(path.Dir(path.Clean(callPath)))
			return path.Base(callPath) == request.name && (directoryName == parentName || directoryName == "." || directoryName == "..")
		}
		isRenamed = mayEndAtRequest(call.Paths[0]) && !mayEndAtRequest(call.Paths[1])
	}
	if call.Operation != proc.NameRename || !isRenamed || slices.Contains(strings.Split(sourceDirectory+destinationDirectory, "/"), request.name) {
		return
	}
	if parent, err := fs.client.Meta().GetInode(fs.ctx, request.parent.inode); err == nil && isDenied(fs.getCredentials(caller), parent) {
		fs.addDenial(caller, "rename", unix.O_WRONLY, request.parent, request.name, permission.NewDenialError(caller))
	}
}
