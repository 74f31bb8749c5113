package protocol

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// holdList has the objects that one task holds, in inode order.
//
// A hold only keeps this leader from lending or returning an object: a held object still
// accepts changes. Safety never rests on a hold, because the namespace checks ownership as
// it applies each mutation. So holds can live in memory, and end with their task's deadline.
type holdList []namespace.ObjectID

func (e *Engine) isHeld(id namespace.ObjectID) bool {
	_, held := e.heldObjects[id]
	return held
}

func (t *task) acquireHold(id namespace.ObjectID, holds *holdList) error {
	if slices.Contains(*holds, id) {
		return nil
	}
	if err := t.waitUntil(func() bool { return !t.isHeld(id) }); err != nil {
		return err
	}
	t.heldObjects[id] = struct{}{}
	*holds = append(*holds, id)
	return nil
}

func (e *Engine) releaseHolds(holds *holdList) {
	for _, id := range *holds {
		delete(e.heldObjects, id)
		e.borrowedScanDue = true
	}
	*holds = nil
}

// collectObjects holds objects and brings them to this site, in inode order. A task
// therefore waits only for an object above all that it holds, which excludes deadlock.
func (t *task) collectObjects(objects []namespace.Object, holds *holdList) error {
	// A loan that was proposed before the hold can take a held object away. Borrowing it
	// back while holding higher ones would break the order, so every attempt starts anew.
	t.releaseHolds(holds)
	for _, object := range objects {
		if object.Owner != t.Site && t.hasKnownOutage(object.Owner) {
			return t.newUnreachableError(object.Owner)
		}
	}
	borrowsDirectories := t.hasRemoteDirectory(objects)
	for _, object := range objects {
		// A hold on a directory of this site would admit one change per round trip.
		// If the directory gets a new owner meanwhile, the next attempt forwards the mutation.
		if !object.IsLeaf && !borrowsDirectories {
			continue
		}
		if err := t.acquireHold(object.ID(), holds); err != nil {
			return err
		}
		if err := t.borrowObject(object.ID()); err != nil {
			return err
		}
	}
	return nil
}

// hasRemoteDirectory reports whether another site owns one of objects that cannot be lent without its entries.
func (e *Engine) hasRemoteDirectory(objects []namespace.Object) bool {
	return slices.ContainsFunc(objects, func(object namespace.Object) bool { return !object.IsLeaf && object.Owner != e.Site })
}

func (e *Engine) resolveObject(id namespace.ObjectID) (namespace.Object, error) {
	return namespace.ReadView(e.Environment.View, func(view *namespace.View) (namespace.Object, error) { return view.ResolveObject(id) })
}

// borrowObject asks the next owner if an unreachable site has already transferred the object.
func (t *task) borrowObject(id namespace.ObjectID) error {
	var askedSite core.SiteID
	var callError error
	for {
		object, err := t.resolveObject(id)
		if core.IsNotFound(err) {
			return nil // The next attempt of the mutation no longer requires it.
		}
		if err != nil || object.Owner == t.Site || object.ID() != id {
			return err
		}
		if callError != nil && object.Owner == askedSite {
			return callError
		}
		request := &pb.PeerRequest{Vector: t.state.applied, BorrowRight: id.Right, Body: &pb.PeerRequest_BorrowInode{BorrowInode: uint64(id.Inode)}}
		askedSite = object.Owner
		_, callError = t.callAndCatchUp(askedSite, request)
		if callError != nil && core.GetKind(callError) != core.KindUnreachable {
			return callError
		}
	}
}

// lendObject does nothing if this site no longer owns the object. The response then shows site who does.
func (t *task) lendObject(site core.SiteID, id namespace.ObjectID) error {
	// A local task that holds the object but does not have it yet may be waiting for site.
	for t.isHeld(id) {
		object, err := t.resolveObject(id)
		if core.IsNotFound(err) || err == nil && object.Owner != t.Site {
			return nil
		}
		if err := t.waitAtMost(retryInterval, func() bool { return !t.isHeld(id) }); err != nil {
			return err
		}
	}
	if err := t.checkServing(); err != nil {
		return err
	}
	_, err := t.commitCommand(newTransferCommand(id, site))
	if id.Right == pb.Right_RIGHT_NAME {
		t.updateBorrowerTurn(site, id.Inode)
	}
	return err
}

func newTransferCommand(id namespace.ObjectID, site core.SiteID) *pb.Command {
	return &pb.Command{Step: &pb.Command_Transfer{Transfer: id.NewLoan(site)}}
}

// returnBorrowedObjects sends home every borrowed object that no task holds. That ends
// the loans of finished and aborted operations, and those of an earlier leader.
func (t *task) returnBorrowedObjects() error {
	if err := t.waitUntil(func() bool { return t.borrowedScanDue && t.checkServing() == nil }); err != nil {
		return err
	}
	objects, err := namespace.ReadView(t.Environment.View, func(view *namespace.View) ([]namespace.Object, error) { return view.ListBorrowed(t.Site) })
	t.borrowedScanDue = false
	var transfers []func() (*namespace.Result, error)
	for _, object := range objects {
		if !t.isHeld(object.ID()) {
			transfers = append(transfers, t.startCommand(newTransferCommand(object.ID(), object.Home)))
		}
	}
	for _, waitForTransfer := range transfers {
		if _, transferError := waitForTransfer(); transferError != nil {
			err = transferError
		}
	}
	t.borrowedScanDue = t.borrowedScanDue || err != nil
	return err
}
