package namespace

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxAncestorCount ends the walk up a corrupt, cyclic tree. It exceeds
// core.MaxDirectoryDepth because a move below cluster version 4 checks only the depth of the moved directory itself.
const maxAncestorCount = 1 << 24

const (
	// MaxPageSize is the encoded size after which a page takes no further element.
	MaxPageSize = 4 << 20
	// MaxAnswerSize leaves space in a message for one page and the site state.
	MaxAnswerSize = core.MaxMessageSize - 3*MaxPageSize
	// expansionBatchSize is the number of entries whose inodes a listing loads before it checks its size.
	expansionBatchSize = 64
)

// Detail selects how much of each inode a listing returns.
type Detail int

// The levels of detail, each including the previous one.
const (
	DetailType Detail = iota // Only Id and Type.
	DetailAttributes
	DetailChunks
)

// encodeEntry takes an encoded pb.StoredLinkOrigin, which is empty at cluster version 2.
func encodeEntry(node *inode, origin []byte) []byte {
	value := append(make([]byte, 0, 1+len(origin)+numberSize), byte(node.Type))
	return binary.BigEndian.AppendUint64(append(value, origin...), node.id)
}

func (v *View) decodeLinkOrigin(value []byte) *pb.StoredLinkOrigin {
	if len(value) <= numberSize {
		v.recordError(fmt.Errorf("a directory entry has only %d bytes", len(value)))
		return &pb.StoredLinkOrigin{}
	}
	return decodeMessage[pb.StoredLinkOrigin](v, value[1:len(value)-numberSize])
}

func decodeEntry(value []byte) (id uint64, fileType pb.FileType) {
	return getTrailingNumber(value), pb.FileType(value[0])
}

// findChild returns the inode that has the name link, or nil.
func (v *View) findChild(link *pb.Link) *inode {
	var id uint64
	if !v.readValue(makeEntryKey(link), func(value []byte) { id, _ = decodeEntry(value) }) {
		return nil
	}
	return v.loadInode(id)
}

func newEntryError(kind core.ErrorKind, link *pb.Link, predicate string) error {
	return core.Errorf(kind, "%q in directory %d %s", link.GetName(), link.GetParent(), predicate)
}

func newEntryNotFoundError(link *pb.Link) error {
	return newEntryError(core.KindNotFound, link, "does not exist")
}

// checkDirectory accepts a deleted directory, which is empty.
func checkDirectory(id uint64, node *inode) error {
	if node == nil {
		return newInodeNotFoundError(id)
	}
	if !node.isDirectory() {
		return core.Errorf(core.KindNotDirectory, "inode %d is not a directory", id)
	}
	return nil
}

// Lookup returns the inode called name in the directory parent, or KindNotFound.
func (v *View) Lookup(parent core.InodeID, name []byte, withChunks bool) (*pb.Inode, error) {
	if err := core.ValidateName(name); err != nil {
		return nil, err
	}
	link := &pb.Link{Parent: uint64(parent), Name: name}
	if node := v.findChild(link); node != nil {
		return finishRead(v, v.exportInode(node, withChunks), nil)
	}
	err := checkDirectory(link.Parent, v.findInode(link.Parent))
	if err == nil {
		err = newEntryNotFoundError(link)
	}
	return finishRead[*pb.Inode](v, nil, err)
}

// ListEntries returns up to limit entries of directory with names above afterName,
// in bytewise order, and whether more follow.
func (v *View) ListEntries(directory core.InodeID, afterName []byte, limit int, detail Detail) ([]*pb.DirectoryEntry, bool, error) {
	after := makeEntryKey(&pb.Link{Parent: uint64(directory), Name: afterName})
	entries := collectPage(v.scanAfter(tableEntry.makeKey(uint64(directory)), after), limit+1, func(key, value []byte) *pb.DirectoryEntry {
		id, fileType := decodeEntry(value)
		return &pb.DirectoryEntry{Name: getKeySuffix(key, 1), Inode: &pb.Inode{Id: id, Type: fileType}}
	})
	return v.finishListing(uint64(directory), entries, limit, detail)
}

// ListDeletedEntries is like ListEntries for the most recently deleted, retained
// inode of each name. The directory may itself be deleted.
func (v *View) ListDeletedEntries(directory core.InodeID, afterName []byte, limit int, detail Detail) ([]*pb.DirectoryEntry, bool, error) {
	var entries []*pb.DirectoryEntry
	link := &pb.Link{Parent: uint64(directory), Name: afterName}
	for len(entries) <= limit {
		key := v.findFirstKey(tableDeletedEntry.makeKey(link.Parent), getPrefixEnd(tableDeletedEntry.makeLinkPrefix(link)))
		if key == nil {
			break
		}
		link.Name = getKeySuffix(key[:len(key)-1-2*numberSize], 1)
		entries = append(entries, &pb.DirectoryEntry{Name: link.Name, Inode: &pb.Inode{Id: getTrailingNumber(key)}})
	}
	return v.finishListing(link.Parent, entries, limit, max(detail, DetailAttributes))
}

// finishListing cuts entries to limit and to MaxPageSize, and loads their inodes as detail requires.
func (v *View) finishListing(directory uint64, entries []*pb.DirectoryEntry, limit int, detail Detail) ([]*pb.DirectoryEntry, bool, error) {
	hasMore := len(entries) > limit
	entries = entries[:max(0, min(limit, len(entries)))]
	for index, size := 0, 0; detail != DetailType && index < len(entries); index++ {
		if index%expansionBatchSize == 0 {
			v.expandEntries(entries[index:min(index+expansionBatchSize, len(entries))], detail)
		}
		size += proto.Size(entries[index])
		if size > MaxPageSize && index > 0 {
			entries, hasMore = entries[:index], true
		}
	}
	entries, err := finishRead(v, entries, checkDirectory(directory, v.findInode(directory)))
	return entries, hasMore, err
}

// ExpandEntries adds detail to entries that were listed with DetailType.
func (v *View) ExpandEntries(entries []*pb.DirectoryEntry, detail Detail) error {
	v.expandEntries(entries, detail)
	return v.err
}

func (v *View) expandEntries(entries []*pb.DirectoryEntry, detail Detail) {
	cursor := v.newInodeCursor()
	defer cursor.close()
	for _, entry := range slices.SortedFunc(slices.Values(entries), func(a, b *pb.DirectoryEntry) int { return cmp.Compare(a.Inode.Id, b.Inode.Id) }) {
		node := cursor.findInode(entry.Inode.Id)
		if node == nil {
			v.recordError(fmt.Errorf("inode %d of entry %q is missing", entry.Inode.Id, entry.Name))
			return
		}
		entry.Inode = v.exportInode(node, detail == DetailChunks)
	}
}

// listAncestry returns node, which must be linked, followed by its ancestors up to the root.
func (v *View) listAncestry(node *inode) []*inode {
	ancestry := []*inode{node}
	for node.id != rootInode && v.err == nil {
		if len(ancestry) > maxAncestorCount {
			v.recordError(fmt.Errorf("directory %d is its own ancestor", node.id))
		}
		node = v.loadDirectory(node.Parent)
		ancestry = append(ancestry, node)
	}
	return ancestry
}

// loadDirectory is loadInode for the parents and ancestors that one View reads repeatedly.
func (v *View) loadDirectory(id uint64) *inode {
	if v.cache != nil {
		return v.loadInode(id)
	}
	slot := &v.recentDirectories[id%uint64(len(v.recentDirectories))]
	if *slot == nil || (*slot).id != id {
		*slot = v.loadInode(id)
	}
	return *slot
}

// getPath returns the absolute path of link, whose parent must be linked.
func (v *View) getPath(link *pb.Link) string {
	var path []byte
	for _, directory := range slices.Backward(v.listAncestry(v.loadDirectory(link.GetParent()))) {
		path = append(append(path, directory.Name...), '/')
	}
	return string(append(path, link.GetName()...))
}

// scanPaths yields the path of each name of node or, if it is deleted, its path at that time.
// All paths of one file together can have 16 GB.
func (v *View) scanPaths(node *inode) iter.Seq[string] {
	return func(yield func(string) bool) {
		if !node.isLinked() {
			yield(string(node.Deletion.Path))
			return
		}
		var parent uint64
		var prefix string
		for _, link := range v.listLinks(node, core.MaxLinkCount) {
			if prefix == "" || link.Parent != parent {
				parent, prefix = link.Parent, v.getPath(&pb.Link{Parent: link.Parent})
			}
			if !yield(prefix + string(link.Name)) {
				return
			}
		}
	}
}

// FindPath returns the first of the paths of GetPaths for which isSelected is true, or "".
func (v *View) FindPath(id core.InodeID, isSelected func(path string) bool) (string, error) {
	return readFromInode(v, id, func(node *inode) string {
		for path := range v.scanPaths(node) {
			if isSelected(path) {
				return path
			}
		}
		return ""
	})
}

// GetPresentPath returns one path of an inode. A deleted inode has its last name, in the present path of its directory.
func (v *View) GetPresentPath(id core.InodeID) (string, error) {
	return readFromInode(v, id, v.getPresentPath)
}

func (v *View) getPresentPath(node *inode) string {
	var names []string
	for !node.isLinked() && len(names) < maxAncestorCount {
		parent := v.findInode(node.Parent)
		if parent == nil {
			break
		}
		names, node = append(names, string(node.Name)), parent
	}
	if node.isLinked() {
		names = append(names, v.getPath(node.getLink()))
	} else {
		names = append(names, string(node.Deletion.Path))
	}
	slices.Reverse(names)
	return path.Join(names...)
}

func (v *View) listLinks(node *inode, limit int) []*pb.Link {
	if node.isLinked() && !node.HardLinked {
		return []*pb.Link{node.getLink()}
	}
	return collectPage(v.scanPrefix(tableHardLink.makeKey(node.id)), limit, func(key, _ []byte) *pb.Link {
		return &pb.Link{Parent: getKeyNumber(key, 1), Name: getKeySuffix(key, 2)}
	})
}

// GetPaths returns the absolute path of each name of an inode. For a deleted
// inode it returns the path at the time of deletion.
func (v *View) GetPaths(id core.InodeID) (paths []string, err error) {
	size := 0
	_, err = v.FindPath(id, func(path string) bool {
		paths, size = append(paths, path), size+len(path)
		return size > MaxAnswerSize
	})
	if size > MaxAnswerSize {
		return nil, core.Errorf(core.KindTooLarge, "the paths of inode %d have more than %d bytes", id, MaxAnswerSize)
	}
	return finishRead(v, paths, err)
}

// ListLinks returns the names of an inode: none if it is deleted or staged.
func (v *View) ListLinks(id core.InodeID) ([]*pb.Link, error) {
	return readFromInode(v, id, func(node *inode) []*pb.Link {
		if node.isStaged() {
			return nil
		}
		return v.listLinks(node, core.MaxLinkCount)
	})
}

// walkSubtree yields, depth first, every inode below directory with its path
// relative to it, which starts with a slash.
func (v *View) walkSubtree(directory uint64) iter.Seq2[string, *inode] {
	return func(yield func(string, *inode) bool) { v.yieldSubtree(directory, "", yield) }
}

func (v *View) yieldSubtree(directory uint64, directoryPath string, yield func(string, *inode) bool) bool {
	for key, value := range v.scanPrefix(tableEntry.makeKey(directory)) {
		id, _ := decodeEntry(value)
		node, path := v.loadInode(id), directoryPath+"/"+string(getKeySuffix(key, 1))
		if !yield(path, node) || (node.isDirectory() && !v.yieldSubtree(id, path, yield)) {
			return false
		}
	}
	return true
}
