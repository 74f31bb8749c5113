package namespace

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// SnapshotView reads the tree of one snapshot. Its methods are like those of View, and
// fail with KindNotFound for an inode that the snapshot does not show.
type SnapshotView struct {
	view     *View
	snapshot *pb.Snapshot
}

// OpenSnapshot returns a view of a complete snapshot, or KindNotFound.
func (v *View) OpenSnapshot(id uint64) (SnapshotView, error) {
	snapshot := v.findSnapshot(id)
	if snapshot == nil || snapshot.Pending {
		return finishRead(v, SnapshotView{}, core.Errorf(core.KindNotFound, "snapshot %d does not exist", id))
	}
	return finishRead(v, SnapshotView{v, snapshot}, nil)
}

// GetDirectory returns the top of the snapshot's tree.
func (s SnapshotView) GetDirectory() core.InodeID { return core.InodeID(s.snapshot.Directory) }

// findShown returns an inode with the names that lead from it up to the top of the tree.
func (s SnapshotView) findShown(id core.InodeID) (*inode, []*pb.Link, error) {
	if node := s.view.findInode(uint64(id)); node != nil {
		for _, links := range s.view.scanShowingSnapshots(node, newSingleEpochRange(s.snapshot.Id)) {
			return node, links, nil
		}
	}
	return nil, nil, cmp.Or(s.view.err, core.Errorf(core.KindNotFound, "snapshot %q does not have inode %d", s.snapshot.Name, id))
}

func (s SnapshotView) findDirectory(id core.InodeID) (*inode, error) {
	node, _, err := s.findShown(id)
	return node, cmp.Or(err, checkDirectory(uint64(id), node))
}

// exportInode returns the state that node, which the snapshot shows in the directory parent, has in it.
func (s SnapshotView) exportInode(node *inode, parent uint64, withChunks bool) *pb.Inode {
	v, state, listExtents := s.view, exportSnapshotState(node), s.view.listCurrentExtents
	if coversSnapshot(node.SnapshotEpoch, s.snapshot.Id) {
		var sequence uint64
		state, sequence = s.loadPreservedState(node)
		listExtents = func(node *inode) []extent { return v.listPreservedExtents(node, sequence) }
	}
	state.Parent, state.OwnerSite = parent, uint32(v.getObject(node).Owner)
	if withChunks && state.Version != nil {
		state.Version.Chunks = v.exportChunks(node, listExtents(node))
	}
	return state
}

func (s SnapshotView) loadPreservedState(node *inode) (state *pb.Inode, sequence uint64) {
	for key, value := range s.view.scanPrefix(tablePreserved.makeKey(node.id, preservedState)) {
		if preserved := decodeMessage[pb.StoredPreserved](s.view, value); getEpochRange(preserved).contains(s.snapshot.Id) {
			return preserved.GetInode(), getKeyNumber(key, 2)
		}
	}
	s.view.recordError(core.Errorf(core.KindCorrupt, "inode %d lacks its state in snapshot %d", node.id, s.snapshot.Id))
	return &pb.Inode{}, 0
}

// GetInode returns an inode as the snapshot shows it. The top of the tree is its own parent.
func (s SnapshotView) GetInode(id core.InodeID, withChunks bool) (*pb.Inode, error) {
	node, links, err := s.findShown(id)
	if err != nil {
		return nil, err
	}
	parent := node.id
	if len(links) > 0 {
		parent = links[0].Parent
	}
	return finishRead(s.view, s.exportInode(node, parent, withChunks), nil)
}

// Lookup returns the inode that is called name in the directory parent, or KindNotFound.
func (s SnapshotView) Lookup(parent core.InodeID, name []byte, withChunks bool) (*pb.Inode, error) {
	_, err := s.findDirectory(parent)
	if err := cmp.Or(core.ValidateName(name), err); err != nil {
		return nil, err
	}
	link := &pb.Link{Parent: uint64(parent), Name: name}
	key, prefix := makeEntryKey(link), tablePreservedEntry.makeLinkPrefix(link)
	for _, entries := range []iter.Seq[*pb.DirectoryEntry]{s.scanPresentEntries(key, getNextKey(key)), s.scanPreservedEntries(prefix, getPrefixEnd(prefix))} {
		for entry := range entries {
			return finishRead(s.view, s.exportInode(s.view.loadInode(entry.Inode.Id), link.Parent, withChunks), nil)
		}
	}
	return finishRead[*pb.Inode](s.view, nil, newEntryNotFoundError(link))
}

// scanPresentEntries yields the entries in a range of tableEntry that the snapshot has.
func (s SnapshotView) scanPresentEntries(start, end []byte) iter.Seq[*pb.DirectoryEntry] {
	return func(yield func(*pb.DirectoryEntry) bool) {
		for key, value := range s.view.scanRange(start, end) {
			if coversSnapshot(s.view.decodeLinkOrigin(value).SnapshotEpoch, s.snapshot.Id) {
				continue
			}
			if id, fileType := decodeEntry(value); !yield(&pb.DirectoryEntry{Name: getKeySuffix(key, 1), Inode: &pb.Inode{Id: id, Type: fileType}}) {
				return
			}
		}
	}
}

// scanPreservedEntries is scanPresentEntries for tablePreservedEntry.
func (s SnapshotView) scanPreservedEntries(start, end []byte) iter.Seq[*pb.DirectoryEntry] {
	return func(yield func(*pb.DirectoryEntry) bool) {
		for key, value := range s.view.scanRange(start, end) {
			preserved := decodeMessage[pb.StoredPreserved](s.view, value)
			if getEpochRange(preserved).contains(s.snapshot.Id) && !yield(&pb.DirectoryEntry{Name: getKeySuffix(key[:len(key)-1-numberSize], 1), Inode: preserved.Inode}) {
				return
			}
		}
	}
}

// listEntries returns the first limit entries of directory with names above afterName, with only the ID and type of each inode.
func (s SnapshotView) listEntries(directory uint64, afterName []byte, limit int) []*pb.DirectoryEntry {
	after := &pb.Link{Parent: directory, Name: afterName}
	var entries []*pb.DirectoryEntry
	for _, source := range []iter.Seq[*pb.DirectoryEntry]{
		s.scanPresentEntries(getNextKey(makeEntryKey(after)), getPrefixEnd(tableEntry.makeKey(directory))),
		s.scanPreservedEntries(getPrefixEnd(tablePreservedEntry.makeLinkPrefix(after)), getPrefixEnd(tablePreservedEntry.makeKey(directory))),
	} {
		sourceEnd := len(entries) + limit
		for entry := range source {
			if entries = append(entries, entry); len(entries) >= sourceEnd {
				break
			}
		}
	}
	slices.SortFunc(entries, func(a, b *pb.DirectoryEntry) int { return bytes.Compare(a.Name, b.Name) })
	return entries[:min(limit, len(entries))]
}

// ListEntries returns up to limit entries of directory with names above afterName, in bytewise order, and whether more follow.
func (s SnapshotView) ListEntries(directory core.InodeID, afterName []byte, limit int, detail Detail) ([]*pb.DirectoryEntry, bool, error) {
	if _, err := s.findDirectory(directory); err != nil {
		return nil, false, err
	}
	entries, size := s.listEntries(uint64(directory), afterName, limit+1), 0
	for index, entry := range entries {
		if index == limit || size > MaxPageSize {
			page, err := finishRead(s.view, entries[:index], nil)
			return page, true, err
		}
		if detail != DetailType {
			entry.Inode = s.exportInode(s.view.loadInode(entry.Inode.Id), uint64(directory), detail == DetailChunks)
			size += proto.Size(entry)
		}
	}
	page, err := finishRead(s.view, entries, nil)
	return page, false, err
}

// GetPath returns the path that an inode would have if the snapshot's tree replaced the present one.
func (s SnapshotView) GetPath(id core.InodeID) (string, error) {
	_, links, err := s.findShown(id)
	names := []string{s.view.getPresentPath(s.view.loadInode(s.snapshot.Directory))}
	for _, link := range slices.Backward(links) {
		names = append(names, string(link.Name))
	}
	return finishRead(s.view, path.Join(names...), err)
}

// FindSnapshotOwner returns one of sites that owns a part of the tree of snapshot, which may be pending, or zero.
// It reads the tree's directories that have subdirectories, and every hard-linked or borrowed inode of the namespace.
func (v *View) FindSnapshotOwner(ctx context.Context, snapshot *pb.Snapshot, sites core.LocationSet) (core.SiteID, error) {
	s := SnapshotView{v, snapshot}
	findOwner := func(node *inode) core.SiteID {
		for _, object := range append(v.listLentRights(node), v.getObject(node)) {
			if sites.Contains(object.Owner.Location()) {
				return object.Owner
			}
		}
		return 0
	}
	for _, candidates := range []iter.Seq[*inode]{s.scanDirectories(), v.scanIndexedInodes(tableBorrowed), v.scanIndexedInodes(tableHardLink)} {
		for node := range candidates {
			if err := ctx.Err(); err != nil {
				return 0, err
			}
			if owner := findOwner(node); owner != 0 {
				if shown, _, _ := s.findShown(core.InodeID(node.id)); shown != nil {
					return finishRead(v, owner, nil)
				}
			}
		}
	}
	return 0, v.err
}

// scanIndexedInodes yields each inode whose ID starts a key of index.
func (v *View) scanIndexedInodes(index table) iter.Seq[*inode] {
	return func(yield func(*inode) bool) {
		var previousID uint64
		for key := range v.scanPrefix(index.makeKey()) {
			id := getKeyNumber(key, 0)
			if id != previousID && !yield(v.loadInode(id)) {
				return
			}
			previousID = id
		}
	}
}

func (s SnapshotView) scanDirectories() iter.Seq[*inode] {
	return func(yield func(*inode) bool) {
		for stack := []uint64{s.snapshot.Directory}; len(stack) > 0 && s.view.err == nil; {
			directory := s.view.loadInode(stack[len(stack)-1])
			stack = stack[:len(stack)-1]
			if !yield(directory) {
				return
			}
			present, preserved := tableEntry.makeKey(directory.id), tablePreservedEntry.makeKey(directory.id)
			sources := []iter.Seq[*pb.DirectoryEntry]{s.scanPreservedEntries(preserved, getPrefixEnd(preserved))}
			if directory.SubdirectoryCount > 0 {
				sources = append(sources, s.scanPresentEntries(present, getPrefixEnd(present)))
			}
			for _, source := range sources {
				for entry := range source {
					if core.IsDirectory(entry.Inode) {
						stack = append(stack, entry.Inode.Id)
					}
				}
			}
		}
	}
}
