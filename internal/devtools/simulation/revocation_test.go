package simulation

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func newRevocableLock(inode uint64, lockType pb.LockType) *pb.Mutation {
	return &pb.Mutation{Operation: &pb.Mutation_SetLock{SetLock: &pb.SetLock{Inode: inode, Lock: &pb.Lock{Type: lockType, Revocable: true}}}}
}

func newReservation(link *pb.Link) *pb.Mutation {
	return &pb.Mutation{Operation: &pb.Mutation_ReserveName{ReserveName: &pb.ReserveName{Link: link}}}
}

// newGuardedChange returns a change that waits for a second site only because of the client's lock.
func (c *client) newGuardedChange(directory core.InodeID) *pb.Mutation {
	mutation := c.newMakeDirectory(newLink(directory, fmt.Sprint("guarded", c.allocateID())))
	mutation.LockLease = c.lease.GetId()
	return mutation
}

func (s *scenario) createLockFile() uint64 {
	s.lon.saveFile("lock")
	s.runFor(roundTrip)
	return s.lon.findInode(newLink(s.lon.directory, "lock")).GetId()
}

func (a actor) tryLock(inode uint64, lockType pb.LockType) (isGranted bool) {
	a.t.Helper()
	result, err := a.executeRequest(newRevocableLock(inode, lockType))
	require.NoError(a.t, err)
	return result.GetConflictingLock() == nil
}

func TestOwnerRevokesTheLocksAndReservationsOfALostSite(t *testing.T) {
	s := newScenario(t)
	empty := s.lon.makeDirectory(s.lon.directory, "empty")
	file, reserved := s.createLockFile(), newLink(s.lon.directory, "manifest")
	creator, writer, bystander := s.van, s.van, s.van
	creator.client, writer.client, bystander.client = s.van.connectClient(), s.van.connectClient(), s.van.connectClient()
	require.True(t, s.van.tryLock(file, pb.LockType_LOCK_TYPE_EXCLUSIVE))
	creator.requireSuccess(newReservation(reserved))
	writer.requireSuccess(newReservation(newLink(empty, "frame")))
	bystander.requireSuccess(newReservation(newLink(s.lon.directory, "uncontended")))
	heal := s.isolateSite(s.van.site)
	s.runFor(core.LeaseTimeout - 2*time.Second)
	require.False(t, s.mum.tryLock(file, pb.LockType_LOCK_TYPE_EXCLUSIVE))
	s.van.requireFailure(core.KindUnreachable, s.van.newGuardedChange(s.van.directory))
	s.runFor(2 * time.Second)

	require.True(t, s.mum.tryLock(file, pb.LockType_LOCK_TYPE_EXCLUSIVE))
	s.mum.requireSuccess(newReservation(reserved))
	s.mum.requireSuccess(newRemove(newLink(s.lon.directory, "empty"), true))
	heal()
	s.runFor(2 * time.Second)
	for _, revoked := range []actor{s.van, creator, writer} {
		revoked.requireFailure(core.KindLeaseEnded, revoked.newAppend(s.lon.directory))
	}
	bystander.requireSuccess(bystander.newGuardedChange(s.van.directory))
}

func TestLockThatALiveClientSharesIsNotRevoked(t *testing.T) {
	s := newScenario(t)
	file := s.createLockFile()
	require.True(t, s.van.tryLock(file, pb.LockType_LOCK_TYPE_SHARED))
	require.True(t, s.syd.tryLock(file, pb.LockType_LOCK_TYPE_SHARED))
	heal := s.isolateSite(s.van.site)
	s.runFor(core.LeaseTimeout + time.Second)
	require.False(t, s.mum.tryLock(file, pb.LockType_LOCK_TYPE_EXCLUSIVE))
	heal()
	s.runFor(2 * time.Second)
	s.van.requireSuccess(s.van.newAppend(s.lon.directory))
}

func TestHolderContinuesWhileTheOwnerOfItsLockIsCutOff(t *testing.T) {
	s := newScenario(t)
	file := s.createLockFile()
	require.True(t, s.van.tryLock(file, pb.LockType_LOCK_TYPE_EXCLUSIVE))
	heal := s.isolateSite(s.lon.site)
	s.runFor(core.LeaseTimeout + time.Second)
	s.lon.requireFailure(core.KindHolderUnreachable, newRevocableLock(file, pb.LockType_LOCK_TYPE_EXCLUSIVE))
	s.van.requireSuccess(s.van.newGuardedChange(s.van.directory))
	heal()
	s.runFor(2 * time.Second)
	s.van.requireSuccess(s.van.newGuardedChange(s.lon.directory))
}

func TestOwnerThatReturnsFromItsOwnCutRevokesNothing(t *testing.T) {
	for name, create := range map[string]func(*testing.T) *scenario{"four sites": newScenario, "two sites": newTwoSiteScenario} {
		t.Run(name, func(t *testing.T) {
			s := create(t)
			s.createBucket()
			file := s.createLockFile()
			require.True(t, s.van.tryLock(file, pb.LockType_LOCK_TYPE_EXCLUSIVE))
			heal := s.isolateSite(s.lon.site)
			s.bucket.cutSites = core.NewLocationSet(s.lon.id.Location())
			s.runFor(2 * core.LeaseTimeout)
			s.lon.requireFailure(core.KindHolderUnreachable, newRevocableLock(file, pb.LockType_LOCK_TYPE_EXCLUSIVE))
			s.isolateSite(s.van.site)
			heal()
			s.bucket.cutSites = 0
			s.runFor(outageDuration)
			require.False(t, s.lon.tryLock(file, pb.LockType_LOCK_TYPE_EXCLUSIVE))
			s.runFor(core.LeaseTimeout - outageDuration)
			require.True(t, s.lon.tryLock(file, pb.LockType_LOCK_TYPE_EXCLUSIVE))
		})
	}
}

func TestReturningHolderFailsBeforeItsSiteHasTheRevocation(t *testing.T) {
	s := newScenario(t)
	file := s.createLockFile()
	require.True(t, s.van.tryLock(file, pb.LockType_LOCK_TYPE_EXCLUSIVE))
	s.van.losePower()
	s.runFor(core.LeaseTimeout + time.Second)
	require.True(t, s.lon.tryLock(file, pb.LockType_LOCK_TYPE_EXCLUSIVE))
	s.withholdStream(s.lon, s.van)
	s.van.electLeader()
	change := s.van.startRequest(s.van.newGuardedChange(s.van.directory))
	s.runFor(2 * time.Second)
	s.dropsMessage = nil
	s.runFor(4 * time.Second)
	require.Equal(t, core.KindLeaseEnded, core.GetKind(change.err), "error: %v", change.err)
}

// lockWorkload has clients of every site change any directory under one lock.
type lockWorkload struct {
	*simulation

	inode  uint64
	grants []*lockGrant
}

type lockGrant struct {
	position   uint64      // In the stream of the lock's owner.
	seenVector core.Vector // Of the holder's site, when the lock call returned.
	changes    []*pb.Record
}

func (w *lockWorkload) scheduleLock(c *client, err error) {
	if core.GetKind(err) == core.KindLeaseEnded {
		c.abandonLease()
	}
	w.scheduleEvent(w.drawDuration(time.Second), func() {
		switch lock := newRevocableLock(w.inode, pb.LockType_LOCK_TYPE_EXCLUSIVE); {
		case w.workloadStopped:
			c.abandonLease()
		case c.lease == nil:
			c.submitMutation(newGrantLease(), func(result *pb.MutationResult, err error) {
				c.lease = result.GetLease()
				w.scheduleLock(c, err)
			})
		default:
			c.submitRequest(lock, func(result *pb.MutationResult, err error) {
				if err != nil || result.GetConflictingLock() != nil {
					w.scheduleLock(c, err)
					return
				}
				grant := &lockGrant{position: w.getExecution(lock).GetPosition(), seenVector: c.getStatus().Vector}
				w.grants = append(w.grants, grant)
				if !w.faultsStopped && w.drawChance(0.3) {
					w.injectLongOutage(c.site)
				}
				w.scheduleChange(c, grant)
			})
		}
	})
}

func (w *lockWorkload) getExecution(mutation *pb.Mutation) *pb.Record {
	return w.requests[mutation.GetRequestId().GetSequence()].executions[0]
}

// injectLongOutage cuts off holder, alone or with another site, in one or both directions.
func (w *lockWorkload) injectLongOutage(holder *site) {
	companion, isOneWay := drawElement(w.simulation, []*site{holder, holder, drawElement(w.simulation, w.sites)}), w.drawChance(0.2)
	isInside := func(id core.SiteID) bool { return id == holder.id || id == companion.id }
	w.scheduleEvent(w.drawDuration(time.Second), func() {
		heal := w.cutLinksWhere(func(path link) bool {
			return isInside(path.from) != isInside(path.to) && (!isOneWay || isInside(path.to))
		})
		w.scheduleEvent(core.LeaseTimeout+w.drawDuration(4*time.Second), heal)
	})
}

func (w *lockWorkload) scheduleChange(c *client, grant *lockGrant) {
	w.scheduleEvent(w.drawDuration(maxThinkTime), func() {
		change := c.newGuardedChange(drawElement(w.simulation, []core.InodeID{w.fixtures[c.id-1], drawElement(w.simulation, w.fixtures)}))
		c.submitRequest(change, func(_ *pb.MutationResult, err error) {
			if err == nil {
				grant.changes = append(grant.changes, w.getExecution(change))
			}
			if w.workloadStopped || core.GetKind(err) == core.KindLeaseEnded || err == nil && w.drawChance(0.2) {
				c.submitRequest(newRevocableLock(w.inode, pb.LockType_LOCK_TYPE_UNLOCK), func(_ *pb.MutationResult, err error) {
					if err != nil { // A mount would repeat the unlock before it locks again.
						c.abandonLease()
					}
					w.scheduleLock(c, nil)
				})
			} else {
				w.scheduleChange(c, grant)
			}
		})
	})
}

// checkGrants checks that each holder has seen every successful change of the earlier ones.
func (w *lockWorkload) checkGrants() {
	for _, earlier := range w.grants {
		for _, later := range w.grants {
			for _, record := range earlier.changes {
				if later.position > earlier.position && later.seenVector.Get(core.SiteID(record.GetSite())) < record.GetPosition() {
					w.failf("the holder from position %d missed record %d of site %d, by the holder from position %d", later.position, record.GetPosition(), record.GetSite(), earlier.position)
				}
			}
		}
	}
	for _, record := range w.records {
		if record.GetEffects()[0].GetRevokeLease() != 0 {
			w.counts["revocation"]++
		}
	}
}

func TestRevocationSeeds(t *testing.T) {
	runSeeds(t, func(seed uint64, logger *slog.Logger) (Summary, error) {
		s := newSimulation(seed, 2+int(seed%3), logger)
		defer s.close()
		s.createFixtures()
		creator := s.sites[0].clients[0]
		result, err := creator.executeRequest(creator.newAppend(s.fixtures[0]))
		s.checkError(err)
		s.runFor(time.Second)
		w := &lockWorkload{simulation: s, inode: result.GetInode().GetId()}
		for _, member := range s.sites {
			w.scheduleLock(member.clients[0], nil)
		}
		s.faultRate = drawElement(s, []float64{0, 0.002, 0.02})
		s.scheduleRepeatedly(faultDuration, func() bool {
			drawElement(s, s.sites).injectTransientFault()
			return !s.faultsStopped
		})
		s.runFor(3 * faultDuration)
		s.stopFaults()
		s.workloadStopped = true
		s.checkFinalState()
		w.checkGrants()
		return Summary{Counts: s.counts}, s.violation
	})
}
