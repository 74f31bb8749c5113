package fsclient

import (
	"context"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/ordered"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

// reservationTable tracks the names that exclusive creates have reserved at their owners.
type reservationTable struct {
	files sync.Map // The *metaclient.Lease of each open *File whose name was reserved.
	// stale has the *ordered.Sender of each Link whose reservation is being canceled. Its use needs the name's lock.
	stale sync.Map
}

func (t *reservationTable) isInUse(link Link) bool {
	for file := range t.files.Range {
		if state := file.(*File).state.Load(); state != nil && !state.isNamed && state.entry.Link == link {
			return true
		}
	}
	return false
}

func (c *Client) sendReservation(ctx context.Context, sender *ordered.Sender, link Link, isCancellation bool) error {
	ctx, cancel := context.WithTimeout(ctx, c.meta.GetTimeout())
	defer cancel()
	operation := &pb.Mutation_ReserveName{ReserveName: &pb.ReserveName{Link: link.encode(), Cancel: isCancellation}}
	_, err := sender.SendMutation(ctx, &pb.Mutation{Operation: operation})
	return err
}

// reserveName needs the lock of the name.
func (c *Client) reserveName(ctx context.Context, link Link) error {
	ctx, cancel := context.WithTimeout(ctx, c.meta.GetTimeout())
	defer cancel()
	if err := c.cancelStaleReservation(ctx, link); err != nil {
		return err
	}
	for {
		lease, err := c.getLease(ctx)
		if err != nil {
			return err
		}
		sender := &ordered.Sender{Lease: lease}
		err = c.sendReservation(ctx, sender, link, false)
		if core.GetKind(err) == core.KindLeaseEnded {
			continue
		}
		if pendingsave.IsInDoubt(err) {
			c.cancelReservationLater(link, sender)
		}
		return err
	}
}

// yieldReservation follows a commit that returned refusal, and reports whether to repeat it as a plain create. Only exclusive
// operations respect a reservation, so a touch can take the name. The file never joins another user's, and keeps its own mode.
func (f *File) yieldReservation(ctx context.Context, refusal error) bool {
	if core.GetKind(refusal) != core.KindExists || !f.hasReservation {
		return false
	}
	current, err := f.client.queryEntry(ctx, f.link, f.link.newLookupQuery())
	if err != nil || checkRegularFile(current) != nil || current.Inode.GetUid() != f.inode.GetUid() {
		return false
	}
	if lease, _ := f.client.reservations.files.Load(f); lease != any(f.client.lease.Load()) {
		return false // Another exclusive create may have won the name.
	}
	f.cancelReservation(ctx)
	f.pendingAttributes = mergeAttributeChanges(&pb.AttributeChange{Mode: new(f.inode.GetMode())}, f.pendingAttributes)
	return true
}

// cancelReservation frees the name of an exclusive create that will not be committed.
func (f *File) cancelReservation(ctx context.Context) {
	c := f.client
	c.reservations.files.Delete(f)
	if !f.hasReservation {
		return
	}
	f.hasReservation = false
	// After a failed commit the caller has already waited for save_timeout.
	if sender := (&ordered.Sender{Lease: c.lease.Load()}); f.commitError != nil || pendingsave.IsInDoubt(c.sendReservation(ctx, sender, f.link, true)) {
		c.cancelReservationLater(f.link, sender)
	}
}

// cancelStaleReservation returns nil once link has no stale reservation. It needs the lock of
// the name, because a cancellation does not say which of the lease's reservations it means.
func (c *Client) cancelStaleReservation(ctx context.Context, link Link) error {
	stale, isStale := c.reservations.stale.Load(link)
	if !isStale {
		return nil
	}
	if c.reservations.isInUse(link) {
		return newExistsError(link)
	}
	sender := stale.(*ordered.Sender)
	if err := c.sendReservation(ctx, sender, link, true); pendingsave.IsInDoubt(err) && !sender.Lease.HasEnded() {
		return err
	}
	c.reservations.stale.Delete(link)
	return nil
}

// cancelReservationLater cancels once the owner is reachable, because a mount's lease would otherwise keep the name for weeks.
func (c *Client) cancelReservationLater(link Link, sender *ordered.Sender) {
	if _, isPending := c.reservations.stale.LoadOrStore(link, sender); isPending {
		return
	}
	go func() {
		for {
			unlockNames, err := c.nameLocks.lockNames(c.lifetime, link)
			if err != nil {
				return
			}
			err = c.cancelStaleReservation(c.lifetime, link)
			unlockNames()
			if err == nil || core.Sleep(c.lifetime, core.LeaseRenewInterval) != nil {
				return
			}
		}
	}()
}
