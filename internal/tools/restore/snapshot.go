package restore

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// snapshotPlan returns a path to its state in a snapshot. This file decides the changes, and snapshot_execute.go makes them.
//
// A directory that exists stays. A file that still has its path gets a new version, and any other is copied: its
// inode may have expired, or have moved. Copies clone their chunks.
type snapshotPlan struct {
	*restorer
	source *metaclient.SnapshotPath
	root   *snapshotNode

	// restoreByPastID has, for each hard-linked file of the snapshot, the function that restores it once and returns its inode.
	restoreByPastID sync.Map
	// keptByPastID has the node of each hard-linked file whose live inode stays.
	keptByPastID map[uint64]*snapshotNode
	// pastIDByCopyID has, for each hard-linked live inode that stays as a copy, the ID of the one file of the snapshot that it represents.
	pastIDByCopyID sync.Map
}

// snapshotNode is one path, with what it holds and what it holds in the snapshot.
type snapshotNode struct {
	path       string
	parent     *snapshotNode
	children   []*snapshotNode
	live, past *pb.Inode // Nil if the path does not exist there.
	action     Action    // Empty if the path does not change.
	// keepsInode means that live stands for past. hasOtherContent then tells whether it needs a new version.
	keepsInode, hasOtherContent bool
	restoredID                  uint64
}

func (n *snapshotNode) getDirectory() *pb.Inode {
	if core.IsDirectory(n.live) {
		return n.live
	}
	return n.past
}

func (p *snapshotPlan) withSnapshot(ctx context.Context) context.Context {
	return metaclient.WithSnapshot(ctx, p.source.Snapshot.GetId())
}

func (p *snapshotPlan) prepare(ctx context.Context) (err error) {
	if !p.request.Time.IsZero() || p.request.VersionNumber != 0 || p.request.MaxAge != 0 {
		return core.Errorf(core.KindInvalid, "a path in a snapshot cannot be combined with --at, --version or --since")
	}
	directory := core.InodeID(p.source.Snapshot.GetDirectory())
	p.root, p.keptByPastID = &snapshotNode{path: p.source.DirectoryPath, keepsInode: true}, map[uint64]*snapshotNode{}
	if err := p.Meta.Sync(ctx, directory); err != nil {
		return err
	}
	if p.root.live, err = p.checkReachable(ctx, p.source.DirectoryPath); err != nil {
		return err
	}
	if p.root.past, err = p.Meta.GetInode(p.withSnapshot(ctx), directory); err != nil {
		return err
	}
	target := p.root
	for _, name := range core.SplitPath(p.source.Remainder) {
		if err := p.planAncestor(ctx, target, name); err != nil {
			return err
		}
		target = target.children[0]
	}
	p.request.Path = target.path
	return p.planTree(ctx, target)
}

// checkReachable returns the live directory at directoryPath, if the caller may search it and its ancestors.
func (p *snapshotPlan) checkReachable(ctx context.Context, directoryPath string) (*pb.Inode, error) {
	if directoryPath != "/" {
		if _, err := p.checkReachable(ctx, path.Dir(directoryPath)); err != nil {
			return nil, err
		}
	}
	resolved, err := p.Meta.ResolvePath(ctx, directoryPath, false)
	if err != nil {
		return nil, err
	}
	return resolved.Inode, p.checkReadable(directoryPath, unix.X_OK, resolved.Inode)
}

// planAncestor creates a directory above the restored path if it is missing, and gives it the child called name.
func (p *snapshotPlan) planAncestor(ctx context.Context, node *snapshotNode, name string) error {
	switch {
	case !core.IsDirectory(node.past) || node.live != nil && !core.IsDirectory(node.live):
		return core.Errorf(core.KindNotDirectory, "%s is not a directory, now or in the snapshot: restore that path instead", node.path)
	case node.live == nil:
		if err := p.planChange(node, ActionCreate); err != nil {
			return err
		}
	}
	if err := p.loadChildren(ctx, node, name); err != nil {
		return err
	}
	if len(node.children) == 0 || node.children[0].past == nil {
		return core.Errorf(core.KindNotFound, "%s is not in snapshot %q", path.Join(node.path, name), p.source.Snapshot.GetName())
	}
	return nil
}

// loadChildren sets the children of node: all or, unless name is empty, only that one.
func (p *snapshotPlan) loadChildren(ctx context.Context, node *snapshotNode, name string) error {
	childByName := map[string]*snapshotNode{}
	addEntries := func(ctx context.Context, directory *pb.Inode, setInode func(*snapshotNode, *pb.Inode)) error {
		if !core.IsDirectory(directory) {
			return nil
		}
		if err := p.checkReadable(node.path, getDirectoryAccess(name), directory); err != nil {
			return err
		}
		entries, err := p.listLiveEntries(ctx, directory.GetId(), name)
		for _, entry := range entries {
			name := string(entry.GetName())
			childByName[name] = cmp.Or(childByName[name], &snapshotNode{path: path.Join(node.path, name), parent: node})
			setInode(childByName[name], entry.GetInode())
		}
		return err
	}
	err := cmp.Or(
		addEntries(ctx, node.live, func(child *snapshotNode, inode *pb.Inode) { child.live = inode }),
		addEntries(p.withSnapshot(ctx), node.past, func(child *snapshotNode, inode *pb.Inode) { child.past = inode }),
	)
	node.children = slices.Collect(maps.Values(childByName))
	return err
}

// planTree plans the changes at and below node, and drops the nodes that need none.
func (p *snapshotPlan) planTree(ctx context.Context, node *snapshotNode) error {
	if err := p.planNode(ctx, node); err != nil {
		return err
	}
	if err := p.loadChildren(ctx, node, ""); err != nil {
		return err
	}
	err := visitConcurrently(ctx, p.workers, node.children, p.planTree)
	node.children = slices.Clone(slices.DeleteFunc(node.children, func(child *snapshotNode) bool { return child.action == "" && len(child.children) == 0 }))
	return err
}

func (p *snapshotPlan) planNode(ctx context.Context, node *snapshotNode) error {
	if node.past == nil {
		return p.planChange(node, ActionRemove)
	}
	if err := p.matchInodes(ctx, node); err != nil {
		return err
	}
	switch {
	case node.live == nil:
		return cmp.Or(p.checkRestorable(node.path, node.past, node.past), p.planChange(node, ActionCreate))
	case !node.keepsInode:
		return cmp.Or(p.checkRestorable(node.path, node.past, node.past), p.planChange(node, ActionReplace))
	case node.hasOtherContent:
		return cmp.Or(p.checkRestorable(node.path, node.past, node.live), p.checkContentWritable(node.path, node.live), p.planChange(node, ActionReplace))
	case newRestoringChange(node.live, node.past) != nil:
		return cmp.Or(p.checkRestorable(node.path, node.past, node.live), p.planChange(node, ActionPermissions))
	}
	return nil
}

// matchInodes sets keepsInode and hasOtherContent. An equal file, such as the copy that an earlier restore made, stays too.
func (p *snapshotPlan) matchInodes(ctx context.Context, node *snapshotNode) (err error) {
	live, past := node.live, node.past
	if live.GetType() != past.GetType() || !bytes.Equal(live.GetSymlinkTarget(), past.GetSymlinkTarget()) {
		return nil
	}
	isEqual := live.GetVersion().GetSize() == past.GetVersion().GetSize()
	if isEqual && live.GetVersion().GetId() != past.GetVersion().GetId() {
		pastQuery := metaclient.NewInodeQuery(core.InodeID(past.GetId()))
		pastQuery.Snapshot = p.source.Snapshot.GetId()
		isEqual, err = p.haveEqualContent(ctx, metaclient.NewInodeQuery(core.InodeID(live.GetId())), pastQuery)
	}
	// Changing the attributes of another inode would also change its other names.
	isCopy := isEqual && (live.GetLinkCount() == 1 || past.GetLinkCount() > 1 && newRestoringChange(live, past) == nil)
	node.keepsInode = core.IsDirectory(past) || live.GetId() == past.GetId()
	if err == nil && isCopy && !node.keepsInode {
		node.keepsInode, err = p.reserveCopy(ctx, live, past)
	}
	if node.keepsInode && !core.IsDirectory(past) && past.GetLinkCount() > 1 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		kept := cmp.Or(p.keptByPastID[past.GetId()], node)
		p.keptByPastID[past.GetId()], node.keepsInode = kept, kept.live.GetId() == live.GetId()
	}
	node.hasOtherContent = node.keepsInode && !isEqual
	return err
}

// reserveCopy reports whether live, another inode with the content of past, may stay for past. If live has several
// names, the restore of another one could replace its content, or would leave two files of the snapshot with one inode.
func (p *snapshotPlan) reserveCopy(ctx context.Context, live, past *pb.Inode) (bool, error) {
	if live.GetLinkCount() == 1 {
		return true, nil
	}
	if _, err := p.Meta.GetInode(p.withSnapshot(ctx), core.InodeID(live.GetId())); !core.IsNotFound(err) {
		return false, err
	}
	pastID, _ := p.pastIDByCopyID.LoadOrStore(live.GetId(), past.GetId())
	return pastID == past.GetId(), nil
}

// newRestoringChange returns the change that gives live the permissions and extended attributes of past, or nil if it has them.
func newRestoringChange(live, past *pb.Inode) *pb.AttributeChange {
	isEqualXattr := func(a, b *pb.Xattr) bool {
		return bytes.Equal(a.GetName(), b.GetName()) && bytes.Equal(a.GetValue(), b.GetValue())
	}
	if core.HaveEqualPermissions(live, past) && slices.EqualFunc(live.GetXattrs(), past.GetXattrs(), isEqualXattr) {
		return nil
	}
	change := newPastAttributes(past)
	for _, xattr := range live.GetXattrs() {
		if _, existed := core.GetXattrValue(past, string(xattr.GetName())); !existed {
			change.RemoveXattrs = append(change.RemoveXattrs, xattr.GetName())
		}
	}
	return change
}

// planChange sets and reports the action of node, and checks the permissions that it needs.
func (p *snapshotPlan) planChange(node *snapshotNode, action Action) error {
	node.action = action
	p.addChange(node.path, action)
	if !node.keepsInode {
		directory := node.parent.getDirectory()
		return p.checkNameWritable(node.path, directory, node.live)
	}
	return p.requirePermission(newRestoringChange(node.live, node.past) == nil || p.Caller.IsOwner(node.live), node.path, "change its permissions or extended attributes")
}
