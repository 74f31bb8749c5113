package namespace

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// TreeInspection describes a tree in one state of a site.
type TreeInspection struct {
	Vector core.Vector
	// Digest covers each entry with the time of its creation, so a name that was removed and restored changes it too.
	Digest [sha256.Size]byte
	// HasDeparture means that the modification time of a directory has yet to be settled.
	HasDeparture bool
	// Owner is one of the given sites that has an object or a right in the tree, or zero. Unless it is zero, Digest is incomplete.
	Owner core.SiteID
}

// InspectTree reads every entry below directory, and every inode unless sites is empty.
func (v *View) InspectTree(ctx context.Context, directory core.InodeID, sites core.LocationSet) (TreeInspection, error) {
	inspection, hasher := TreeInspection{Vector: v.readVector()}, sha256.New()
	inspectInode := func(node *inode) {
		inspection.HasDeparture = inspection.HasDeparture || node.DepartureCount > 0
		objects := []Object{v.getObject(node)}
		if node.id != uint64(directory) {
			objects = append(objects, v.listLentRights(node)...)
		}
		for _, object := range objects {
			if sites.Contains(object.Owner.Location()) {
				inspection.Owner = object.Owner
			}
		}
	}
	if top := v.findInode(uint64(directory)); !top.isLinked() {
		return finishRead(v, inspection, newInodeNotFoundError(uint64(directory)))
	}
	var buffer []byte
	for pending := []uint64{uint64(directory)}; len(pending) > 0 && inspection.Owner == 0 && cmp.Or(v.err, ctx.Err()) == nil; {
		parent := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		inspectInode(v.loadDirectory(parent))
		for key, value := range v.scanPrefix(tableEntry.makeKey(parent)) {
			buffer = append(binary.AppendUvarint(buffer[:0], uint64(len(key))), key...)
			buffer = append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
			hasher.Write(buffer)
			if id, fileType := decodeEntry(value); fileType == pb.FileType_FILE_TYPE_DIRECTORY {
				pending = append(pending, id)
			} else if sites != 0 {
				inspectInode(v.loadInode(id))
			}
		}
	}
	inspection.Digest = [sha256.Size]byte(hasher.Sum(nil))
	return finishRead(v, inspection, ctx.Err())
}
