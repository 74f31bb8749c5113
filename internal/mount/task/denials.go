package task

import (
	"path"
	"slices"
	"strings"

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

// Nodes is the node table of a mount. Each nodeID is one that the kernel holds during the request in progress.
type Nodes interface {
	// DescribeNode returns the latest known attributes, and the name by which the kernel last reached the node.
	DescribeNode(nodeID uint64) (attributes *pb.Inode, name string)
	GetPath(nodeID uint64) string
	// FetchAttributes reads the current attributes from the site.
	FetchAttributes(nodeID uint64) (*pb.Inode, error)
}

// DenialDetector finds the calls of tasks that the kernel refuses by itself.
//
// The kernel checks permissions, so the mount gets no request for an open that fails with EACCES or EROFS. It does get
// the lookup of the file, and a GETATTR of a directory before the kernel refuses it. The detector repeats the check there.
type DenialDetector struct {
	Tasks          *Table
	Nodes          Nodes
	Device         uint64 // The st_dev of the mount.
	GetCredentials func(fuse.Caller) core.Credentials
}

// Lookup is an answered LOOKUP request.
type Lookup struct {
	ParentID uint64
	Name     string
	Reply    *fuse.EntryOut
}

// findInodeForTask returns the attributes of the node nodeID if caller may be in a task and is subject to permissions.
func (d *DenialDetector) findInodeForTask(caller fuse.Caller, nodeID uint64) *pb.Inode {
	if caller.Uid == 0 || !d.Tasks.hasTasks() {
		return nil
	}
	if inode, name := d.Nodes.DescribeNode(nodeID); name != bytecodeDirectoryName {
		return inode
	}
	return nil
}

// findRestrictedInode returns the attributes of the node nodeID if caller may be in a task and may lack access to it. It reads nothing from /proc.
func (d *DenialDetector) findRestrictedInode(caller fuse.Caller, nodeID uint64, access uint32) *pb.Inode {
	inode := d.findInodeForTask(caller, nodeID)
	if inode == nil || (core.Credentials{UID: caller.Uid, GIDs: []uint32{caller.Gid}}).HasAccess(inode, access) {
		return nil
	}
	return inode
}

func (d *DenialDetector) getName(nodeID uint64) string {
	_, name := d.Nodes.DescribeNode(nodeID)
	return name
}

// readFileOpenFlags returns false unless thread is opening a file for its content.
func readFileOpenFlags(thread uint32) (flags uint64, isOpening bool) {
	flags, isOpening = proc.ReadOpenFlags(thread)
	return flags, isOpening && flags&(unix.O_PATH|unix.O_DIRECTORY) == 0
}

// recordDenial records an open with flags if caller lacks access to inode.
func (d *DenialDetector) recordDenial(caller fuse.Caller, flags uint64, inode *pb.Inode, access uint32, nodeID uint64, name string) {
	if !d.GetCredentials(caller).HasAccess(inode, access) {
		d.addDenial(caller, "open", flags, nodeID, name, permission.NewDenialError(caller))
	}
}

// addDenial records a refused operation, which a later open with flags can make up for.
func (d *DenialDetector) addDenial(caller fuse.Caller, operation string, flags, nodeID uint64, name string, err error) {
	tasks := d.Tasks.FindTasks(caller.Pid)
	if len(tasks) == 0 {
		return
	}
	denial := deniedOpen{process: proc.GetProcessID(caller.Pid), requiredAccess: accessByOpenMode[flags&unix.O_ACCMODE], path: path.Join(d.Nodes.GetPath(nodeID), name)}
	if flags&(unix.O_ACCMODE|unix.O_TRUNC|unix.O_APPEND) == unix.O_RDWR {
		denial.requiredAccess = unix.R_OK
	}
	RecordFailure(nil, operation, denial.path, err)
	failure := newFailure(operation, denial.path, err)
	for _, t := range tasks {
		t.addDenial(denial, failure)
	}
}

// RecordOpen follows a successful open with flags of the node nodeID, or of its entry name.
func (d *DenialDetector) RecordOpen(thread, flags uint32, nodeID uint64, name string) {
	tasks := d.Tasks.listTasksWithDenials()
	if len(tasks) == 0 {
		return
	}
	process, openedPath := proc.GetProcessID(thread), path.Join(d.Nodes.GetPath(nodeID), name)
	for _, t := range tasks {
		t.removeDenials(process, accessByOpenMode[uint64(flags&unix.O_ACCMODE)], openedPath)
	}
}

// RecordDirectoryOpen follows an OPENDIR. That does not make up for a denied search.
func (d *DenialDetector) RecordDirectoryOpen(caller fuse.Caller, flags uint32, directoryID uint64) {
	if d.findRestrictedInode(caller, directoryID, unix.X_OK) == nil {
		d.RecordOpen(caller.Pid, flags, directoryID, "")
	}
}

// CheckSearch follows the GETATTR of a directory. It records an open of that, or of a path below it, if caller may not search it.
// A directory that can be searched but not listed does not count: `mkdir -p` opens each ancestor, and expects that refusal.
func (d *DenialDetector) CheckSearch(caller fuse.Caller, directoryID uint64) {
	if inode := d.findRestrictedInode(caller, directoryID, unix.X_OK); inode != nil {
		if flags, isOpening := proc.ReadOpenFlags(caller.Pid); isOpening && flags&unix.O_PATH == 0 {
			if flags&unix.O_DIRECTORY == 0 || !d.GetCredentials(caller).HasAccess(inode, unix.R_OK) {
				d.recordDenial(caller, flags, inode, unix.X_OK, directoryID, "")
			}
		}
	}
}

// CheckLookup follows a lookup that was answered with status.
func (d *DenialDetector) CheckLookup(caller fuse.Caller, request Lookup, status fuse.Status) {
	if status == fuse.ENOENT {
		d.recordDeniedCreation(caller, request)
	}
	if status == fuse.ENOENT || status.Ok() && request.Reply.Mode&unix.S_IFMT == unix.S_IFREG {
		d.recordReadOnlyRefusal(caller, request, status.Ok())
	}
	if status == fuse.ENOENT || status.Ok() {
		d.recordDeniedRename(caller, request, status.Ok())
	}
	if !status.Ok() || request.Reply.Mode&unix.S_IFMT != unix.S_IFREG {
		return
	}
	inode := d.findRestrictedInode(caller, request.Reply.NodeId, unix.R_OK|unix.W_OK)
	if inode == nil {
		return
	}
	if flags, isOpening := readFileOpenFlags(caller.Pid); isOpening && flags&unix.O_EXCL == 0 {
		d.recordDenial(caller, flags, inode, accessByOpenMode[flags&unix.O_ACCMODE], request.ParentID, request.Name)
	}
}

func (d *DenialDetector) recordDeniedCreation(caller fuse.Caller, request Lookup) {
	if d.findRestrictedInode(caller, request.ParentID, unix.W_OK) == nil {
		return
	}
	operation := getCreatingOperation(proc.WaitForCall(caller.Pid), d.getName(request.ParentID), request.Name)
	if operation == "" {
		return
	}
	parent, err := d.Nodes.FetchAttributes(request.ParentID) // The kernel too refreshes it before it refuses.
	if err == nil && !d.GetCredentials(caller).HasAccess(parent, unix.W_OK) {
		d.addDenial(caller, operation, unix.O_WRONLY, request.ParentID, request.Name, permission.NewDenialError(caller))
	}
}

var creatingOperations = map[proc.NameOperation]string{proc.NameOpen: "open", proc.NameCreate: "creation", proc.NameLink: "link"}

// getCreatingOperation returns the empty string unless call creates freeName in the directory parentName.
func getCreatingOperation(call proc.Call, parentName, freeName string) string {
	var sourcePath string
	if call.Paths[1] != "" {
		sourcePath = call.Paths[0]
	}
	names := core.SplitPath(call.GetLastPath())
	if len(names) == 0 || names[len(names)-1] != freeName || freeName == bytecodeDirectoryName {
		return ""
	}
	// The lookup may be of an earlier element with the same name, and the call then gives ENOENT.
	for _, earlierNames := range [][]string{names[:len(names)-1], core.SplitPath(sourcePath)} {
		for index, name := range earlierNames {
			isInParent := index > 0 && earlierNames[index-1] == parentName
			mayBeInParent := index == 0 && (len(names) < 2 || names[len(names)-2] != parentName)
			if name == freeName && (isInParent || mayBeInParent) {
				return ""
			}
		}
	}
	return creatingOperations[call.Operation]
}

// recordReadOnlyRefusal follows the lookup of a free name or a regular file, which the kernel will not change through a read-only bind mount.
func (d *DenialDetector) recordReadOnlyRefusal(caller fuse.Caller, request Lookup, exists bool) {
	if !d.Tasks.hasTasks() || d.getName(request.ParentID) == bytecodeDirectoryName {
		return
	}
	filePath := path.Join("/", strings.TrimPrefix(d.Nodes.GetPath(request.ParentID), d.getName(fuse.FUSE_ROOT_ID)), request.Name)
	operation, flags := "open", uint64(unix.O_WRONLY)
	if exists {
		var isOpening bool
		if flags, isOpening = readFileOpenFlags(caller.Pid); !isOpening || flags&unix.O_ACCMODE == unix.O_RDONLY || flags&unix.O_EXCL != 0 {
			return
		}
	}
	call := proc.WaitForCall(caller.Pid)
	if !exists {
		operation = getCreatingOperation(call, d.getName(request.ParentID), request.Name)
	}
	if operation != "" && call.IsOnReadOnlyMount(caller.Pid, d.Device, filePath) {
		d.addDenial(caller, operation, flags, request.ParentID, request.Name, mountcontrol.ErrReadOnly)
	}
}

// recordDeniedRename follows a lookup. A renderer may save a frame by renaming it.
func (d *DenialDetector) recordDeniedRename(caller fuse.Caller, request Lookup, exists bool) {
	isDenied := func(credentials core.Credentials, parent *pb.Inode) bool {
		isProtected := exists && parent.GetMode()&unix.S_ISVTX != 0 && caller.Uid != parent.GetUid() && caller.Uid != request.Reply.Uid
		return isProtected || !credentials.HasAccess(parent, unix.W_OK)
	}
	parent := d.findInodeForTask(caller, request.ParentID)
	if parent == nil || !isDenied(core.Credentials{UID: caller.Uid, GIDs: []uint32{caller.Gid}}, parent) {
		return
	}
	call := proc.WaitForCall(caller.Pid)
	sourceDirectory, sourceName := path.Split(strings.TrimRight(call.Paths[0], "/"))
	destinationDirectory, destinationName := path.Split(call.Paths[1])
	isRenamed := request.Name == destinationName || exists && request.Name == sourceName
	if exists && request.Reply.Mode&unix.S_IFMT == unix.S_IFDIR { // It counts only as the source: mv first tries its target directory as the destination.
		parentName := d.getName(request.ParentID)
		mayEndAtRequest := func(callPath string) bool {
			directoryName := path.Base(path.Dir(path.Clean(callPath)))
			return path.Base(callPath) == request.Name && (directoryName == parentName || directoryName == "." || directoryName == "..")
		}
		isRenamed = mayEndAtRequest(call.Paths[0]) && !mayEndAtRequest(call.Paths[1])
	}
	if call.Operation != proc.NameRename || !isRenamed || slices.Contains(strings.Split(sourceDirectory+destinationDirectory, "/"), request.Name) {
		return
	}
	if parent, err := d.Nodes.FetchAttributes(request.ParentID); err == nil && isDenied(d.GetCredentials(caller), parent) {
		d.addDenial(caller, "rename", unix.O_WRONLY, request.ParentID, request.Name, permission.NewDenialError(caller))
	}
}
