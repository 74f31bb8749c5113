package namespace

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// ReplaceAncestorRights returns, in inode order, the objects with which site can execute the directory move request without the
// destination's ancestors: see canSkipAncestors. required is what it needs otherwise. The result is nil if there are none.
func (v *View) ReplaceAncestorRights(request *pb.RenameEntry, site core.SiteID, required []Object) ([]Object, error) {
	p := newPlanner(v, site, 0)
	source, sourceErr := v.findEntry(request.GetSource())
	destination, destinationErr := v.findEntry(request.GetDestination())
	if sourceErr != nil || destinationErr != nil || request.GetExchange() || !v.hasClusterVersion(core.ClusterVersion4) || !p.isOwned(destination.parent) {
		return nil, v.err
	}
	fixed := p.listFixedDirectories(move{source, destination})
	if len(fixed) < 2 {
		return nil, v.err
	}
	p.required = slices.DeleteFunc(slices.Clone(required), func(object Object) bool {
		return object.Right == pb.Right_RIGHT_MOVE && slices.ContainsFunc(fixed, func(directory *inode) bool { return core.InodeID(directory.id) == object.Inode })
	})
	addForeignObjects := func(node *inode) {
		if object := v.getObject(node); node.Owner != 0 && (object.Owner != site || object.Home != site) {
			p.required = append(p.required, object)
		}
		p.required = append(p.required, v.listLentRights(node)...)
	}
	addForeignObjects(source.child)
	scanCount := 0
	for _, node := range v.walkSubtree(source.child.id) {
		if scanCount++; scanCount > maxMoveScanCount {
			return nil, v.err
		}
		addForeignObjects(node)
	}
	if p.requireObjects() == nil {
		return nil, v.err
	}
	return finishRead(v, p.required, nil)
}
