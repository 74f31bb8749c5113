package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxTreeLoanCount bounds the requests that one move sends at once.
	maxTreeLoanCount = 1000
	// treeLoanTimeout ends a deadlock, which is possible because a tree's objects are not borrowed in order.
	treeLoanTimeout = 4 * time.Second
)

// collectObjectsOrTree is collectObjects that borrows the tree of a directory move, if an ancestor of its destination has
// an unreachable owner. A failure of this site would then block the lenders too, so it is never the first choice.
func (t *task) collectObjectsOrTree(mutation *pb.Mutation, objects []namespace.Object, holds *holdList) error {
	cause := t.collectObjects(objects, holds)
	if core.GetKind(cause) != core.KindUnreachable || mutation.GetRenameEntry() == nil {
		return cause
	}
	tree, err := namespace.ReadView(t.Environment.View, func(view *namespace.View) ([]namespace.Object, error) {
		return view.ReplaceAncestorRights(mutation.GetRenameEntry(), t.Site, objects)
	})
	if err != nil || len(tree) == 0 || len(tree) > maxTreeLoanCount ||
		slices.ContainsFunc(tree, func(object namespace.Object) bool { return object.Owner != t.Site && t.hasKnownOutage(object.Owner) }) {
		return cmp.Or(err, cause)
	}
	t.releaseHolds(holds)
	for _, object := range tree {
		if err := t.acquireHold(object.ID(), holds); err != nil {
			return err
		}
	}
	var loanError error
	remainingCount := len(tree)
	for _, object := range tree {
		t.startTask(min(t.deadline, t.uptime+treeLoanTimeout), func(t *task) {
			err := t.borrowObject(object.ID())
			loanError = cmp.Or(loanError, err)
			remainingCount--
		})
	}
	err = t.waitUntil(func() bool { return remainingCount == 0 })
	return cmp.Or(err, loanError)
}
