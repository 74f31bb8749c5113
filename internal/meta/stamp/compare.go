package stamp

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// comparison is the result of comparing one stamp with the namespace.
type comparison struct {
	relation namespace.StampRelation
	refusal  string // For an operator. Empty with namespace.StampCovered.
	isUsed   bool   // The store has a stamp or chunks.
}

func (k *Keeper) compareStamp(view *namespace.View, storeName string, stamp *pb.StoreStamp) (comparison, error) {
	relation, err := view.CompareStamp(k.site, stamp)
	if err != nil {
		return comparison{}, err
	}
	result := comparison{relation: relation, isUsed: proto.Size(stamp) > 0}
	switch relation {
	case namespace.StampCovered:
	case namespace.StampUnrecognized:
		result.refusal = fmt.Sprintf("the namespace does not know the chunks of %s, and has not adopted it", storeName)
	case namespace.StampForeign:
		result.refusal = fmt.Sprintf("%s belongs to another namespace than the meta nodes have: check that their data directories "+
			"are mounted and correctly configured; if those are lost, the site must recover from the other sites or the bucket", storeName)
	case namespace.StampAhead:
		var vector core.Vector
		vector, err = view.GetVector()
		result.refusal = fmt.Sprintf("the namespace is behind the stamp of %s (own stream at position %d, stamped %d), so the meta nodes have old data directories: "+
			"the site must recover from the other sites; without any, start the meta nodes on the current directories, or with --restored to give up the later changes",
			storeName, vector.Get(k.site), core.Vector(stamp.GetAppliedVector()).Get(k.site))
	}
	return result, err
}
