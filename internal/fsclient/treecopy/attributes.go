package treecopy

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// splitAttributeChange returns changes that each name at most core.MaxListCount xattrs, and together have the effect of change.
// The first has the mode, the owners and the times.
func splitAttributeChange(change *pb.AttributeChange) []*pb.AttributeChange {
	if len(change.GetRemoveXattrs())+len(change.GetSetXattrs()) <= core.MaxListCount {
		return []*pb.AttributeChange{change}
	}
	isSet := map[string]bool{}
	for _, xattr := range change.GetSetXattrs() {
		isSet[string(xattr.GetName())] = true
	}
	removals, additions := slices.DeleteFunc(slices.Clone(change.GetRemoveXattrs()), func(name []byte) bool { return isSet[string(name)] }), change.GetSetXattrs()
	var parts []*pb.AttributeChange
	for part := proto.CloneOf(change); len(removals)+len(additions) > 0; part = new(pb.AttributeChange) {
		removalCount := min(len(removals), core.MaxListCount)
		additionCount := min(len(additions), core.MaxListCount-removalCount)
		part.RemoveXattrs, removals = removals[:removalCount], removals[removalCount:]
		part.SetXattrs, additions = additions[:additionCount], additions[additionCount:]
		parts = append(parts, part)
	}
	return parts
}

// setFileAttributes follows the last write to file. If change has more than one part, it commits the file.
func setFileAttributes(ctx context.Context, file *fsclient.File, change *pb.AttributeChange) error {
	for _, part := range splitAttributeChange(change) {
		if err := file.SetAttributes(context.WithoutCancel(ctx), part); err != nil {
			return err
		}
	}
	return nil
}
