package protocol

import (
	"bytes"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

var (
	errRecovering = core.Errorf(core.KindUnavailable, "this site does not serve: it is recovering its state from the other sites, or has been retired")
	errRetired    = core.Errorf(core.KindUnreachable, "this site has been retired; it can return only as a new, empty site")
)

// recoveryState is the part of a recovery that the next leader can rediscover.
type recoveryState struct {
	requested       bool // The durable flag is not set yet.
	needsState      bool // Streams cannot bring this site up to date.
	brokenChain     bool // The peers' records of the own stream do not continue this site's.
	installing      bool // Pages of a state transfer may be in the Raft log.
	awaitsSuccessor bool // Segments are compared with the own stream although imports are paused.
	blockedByFork   bool
	importsPaused   bool
	failure         error // Of the latest attempt.
}

// GetRecoveryFailure returns why the recovery in progress has not ended, or nil.
func (e *Engine) GetRecoveryFailure() error { return e.recovery.failure }

func (e *Engine) isRecovering() bool { return e.state.recovering || e.recovery.requested }

// checkServing fails while this site may neither read nor write.
func (e *Engine) checkServing() error {
	switch {
	case e.isRetired():
		return errRetired
	case e.isRecovering():
		return errRecovering
	}
	return nil
}

func (t *task) setRecovering(recovering bool) error {
	_, err := t.commitCommand(&pb.Command{Step: &pb.Command_Recovery{Recovery: &pb.RecoveryCommand{Recovering: recovering}}})
	return err
}

// BeginRecovery durably stops the site from serving until it has recovered from all
// peers. Call it when the site has been restored from a backup.
func (e *Engine) BeginRecovery(done func(error)) {
	e.RequestRecovery("the site was restored from a backup", done)
}

// RequestRecovery is BeginRecovery for any reason.
func (e *Engine) RequestRecovery(reason string, done func(error)) {
	e.requireRecovery(reason, e.Site)
	e.startTask(noDeadline, func(t *task) { done(t.waitUntil(func() bool { return !t.recovery.requested })) })
}

// ConfirmState passes nil to done once this site has applied all that any other site had applied
// before the call. Nothing is deleted before that: the state may come from an unannounced restore.
func (e *Engine) ConfirmState(done func(error)) {
	e.startTask(e.uptime+core.RemoteTimeout, func(t *task) { done(t.confirmState()) })
}

func (t *task) confirmState() error {
	if err := t.checkServing(); err != nil {
		return err
	}
	if !t.isArchiveConfirmed() {
		return core.Errorf(core.KindUnreachable, "the records in the bucket have not been compared with the namespace")
	}
	if err := t.checkUnknownSites(); err != nil {
		return err
	}
	// A survey costs each peer a Raft commit, so none starts that cannot succeed.
	for site := range t.state.members.without(t.Site).all() {
		if !t.hasHeartbeatWithin(site, linkTimeout) || !t.isReachable(site) || t.peers[site].heartbeat.GetRecovering() {
			return t.newUnreachableError(site)
		}
	}
	if !t.isMemberAtAllPeers() {
		return core.Errorf(core.KindUnreachable, "another site does not list site %s as a member: a new site needs `joined: true`, empty data directories and `shotfs site add`", t.getSiteName(t.Site))
	}
	if err := t.surveyAllSites(&pb.PositionQuery{}); err != nil {
		_ = t.sleep(stabilityInterval) // It spaces the caller's attempts, and err is the better cause.
		return err
	}
	if err := t.compareOwnTail(); err != nil {
		_ = t.sleep(stabilityInterval) // Likewise.
		return err
	}
	return t.checkServing()
}

// requireRecovery also cancels the operations in progress, which rest on the outdated state.
func (e *Engine) requireRecovery(reason string, witness core.SiteID) {
	if e.isRecovering() {
		return
	}
	e.Logger.Warn("the site stops serving and recovers from its peers", "reason", reason, "reported_by", e.getSiteName(witness))
	e.recovery.requested, e.recovery.importsPaused = true, true
	for _, t := range e.tasks {
		if t.deadline != noDeadline {
			t.cancel()
		}
	}
}

// compareOwnStream checks a peer's head of this site's stream against the local records.
func (e *Engine) compareOwnStream(site core.SiteID, head *pb.StreamHead) {
	if e.state.incomplete || e.recovery.installing {
		return
	}
	hash, err := e.readHash(e.Site, head.GetPosition())
	switch {
	case e.isWithheld(head.GetPosition()):
		e.peers[site].forked = true
		e.requireRecovery("a peer has records that this site withholds", site)
	case core.IsNotFound(err):
		e.requireRecovery("a peer has more of this site's stream than this site", site)
	case err != nil: // The position is trimmed, so the peer is the one that was restored.
	case bytes.Equal(hash, head.GetHash()):
		e.replicatedPrefix = max(e.replicatedPrefix, head.GetPosition())
	default:
		e.peers[site].forked = true
		e.requireRecovery("this site's stream has forked", site)
	}
}

// compareOwnSuccessor checks the head of the own stream against a peer's record that follows it.
func (e *Engine) compareOwnSuccessor(record *pb.Record) {
	position := e.state.applied.Get(e.Site)
	if core.SiteID(record.GetSite()) != e.Site || record.GetPosition() != position+1 {
		return
	}
	switch hash, err := e.readHash(e.Site, position); {
	case err != nil: // A state transfer is replacing the stream.
	case bytes.Equal(hash, record.GetPreviousHash()):
		e.replicatedPrefix = max(e.replicatedPrefix, position)
	default:
		e.reportBrokenChain(record)
	}
}

// mayDependOnAnotherBranch reports whether record depends on positions of the own stream that no
// peer has confirmed by hash. After an unannounced restore, those can hold other records.
func (e *Engine) mayDependOnAnotherBranch(record *pb.Record) bool {
	return e.isRecovering() && min(core.Vector(record.GetDependencies()).Get(e.Site), e.state.applied.Get(e.Site)) > e.replicatedPrefix
}

func (e *Engine) reportBrokenChain(record *pb.Record) {
	stream := core.SiteID(record.GetSite())
	e.Logger.Error("a record does not continue the hash chain of its stream", "stream", e.getSiteName(stream), "position", record.GetPosition())
	if stream == e.Site {
		e.recovery.brokenChain = true
	}
}

// recoverSite waits for a recovery to be due and performs it. A new site recovers from nothing.
func (t *task) recoverSite() error {
	if err := t.waitUntil(func() bool { return t.isRecovering() && !t.isRetired() }); err != nil {
		return err
	}
	err := t.attemptRecovery()
	t.recovery.failure = err
	return err
}

func (t *task) attemptRecovery() error {
	t.queriedSites, t.tail.position, t.tail.requestedPosition = t.getUnknownSites(), 0, 0
	if t.recovery.requested {
		if err := t.setRecovering(true); err != nil {
			return err
		}
		t.recovery.requested = false
	}
	if t.needsStateTransfer() {
		if err := t.installState(); err != nil {
			return err
		}
	}
	// The backup may predate a fence, so import nothing until every peer has announced its fences.
	if err := t.waitAtMost(core.OutageTimeout, t.hasHeartbeatsFromAllPeers); err != nil {
		return err
	}
	if !t.hasHeartbeatsFromAllPeers() {
		return core.Errorf(core.KindUnreachable, "recovery needs every site that is not retired: no heartbeat from %s", t.formatSiteNames(t.getActivePeers()&^t.knownSites))
	}
	if err := t.waitUntil(func() bool { return t.isArchiveConfirmed() || t.needsStateTransfer() }); err != nil {
		return err
	}
	t.recovery.importsPaused = false
	if err := t.checkUnknownSites(); err != nil {
		return err
	}
	isTailAtPeer := t.hasPeerReadTail()
	if err := t.recoverStreams(); err != nil {
		return err
	}
	if !isTailAtPeer {
		if err := t.recoverTail(); err != nil {
			return err
		}
	}
	return t.finishRecovery()
}

// finishRecovery raises the epoch and ends the leases, after which the chunks of every lost record are garbage.
func (t *task) finishRecovery() error {
	if err := t.waitAtMost(core.OutageTimeout, t.isMemberAtAllPeers); err != nil {
		return err
	}
	if !t.isMemberAtAllPeers() {
		return core.Errorf(core.KindUnreachable, "a new site serves only once every other site has applied its addition")
	}
	members := t.state.members
	if err := t.catchUpAsNewSite(); err != nil {
		return err
	}
	if err := t.verifyRecovery(t.state.fenced, true); err != nil {
		t.recovery.failure = err
		_ = t.sleep(stabilityInterval) // It spaces the surveys, and err is the better cause.
		return err
	}
	if t.isRetired() || t.needsStateTransfer() || members != t.state.members {
		return core.Errorf(core.KindUnavailable, "the membership changed during the comparison with the stamps")
	}
	t.resetInboxes()
	if err := t.setRecovering(false); err != nil {
		return err
	}
	t.Logger.Info("the site has recovered and serves again", "applied_vector", t.state.applied)
	return nil
}

func (e *Engine) hasHeartbeatsFromAllPeers() bool { return e.getActivePeers()&^e.knownSites == 0 }

// isMemberAtAllPeers reports whether every serving peer lists this site as a member. One that does not could
// coordinate a retirement without asking this site, and later delete chunks that only this site's namespace names.
func (e *Engine) isMemberAtAllPeers() bool {
	for site := range e.getActivePeers().all() {
		if heartbeat := e.peers[site].heartbeat; !heartbeat.GetRecovering() && !parseSiteSet(heartbeat.GetMemberSites()).contains(e.Site) {
			return false
		}
	}
	return true
}

// hasDivergentRecords reports whether this site must give up records that it emitted after an unannounced restore.
func (e *Engine) hasDivergentRecords() bool {
	return e.recovery.brokenChain || e.peers[e.chooseStateSource()].forked
}

// knowsNoneOfItsPeers reports whether this site's state predates the addition of every site that counts
// it as a member. A recovery from the streams would then ask nobody, and end with nothing recovered.
func (e *Engine) knowsNoneOfItsPeers() bool {
	for site := range (e.knownSites &^ e.state.fenced).all() {
		if parseSiteSet(e.peers[site].heartbeat.GetMemberSites()).contains(e.Site) {
			return e.getActivePeers() == 0
		}
	}
	return false
}

func (e *Engine) needsStateTransfer() bool {
	return e.state.incomplete || e.recovery.needsState || e.hasDivergentRecords() || e.knowsNoneOfItsPeers()
}

// recoverStreams applies everything that any peer has applied, the own stream included.
func (t *task) recoverStreams() error {
	surveyError := core.Errorf(core.KindCursorExpired, "the streams cannot repair this site, so it copies the state of a peer")
	survey := t.startTask(t.uptime+2*core.RemoteTimeout, func(t *task) {
		surveyError = t.surveyAllSites(&pb.PositionQuery{ForRecovery: true})
	})
	defer survey.cancel()
	if err := t.waitUntil(func() bool { return survey.finished || t.needsStateTransfer() }); err != nil {
		return err
	}
	t.recovery.blockedByFork = false
	for site := range t.getActivePeers().all() {
		if t.peers[site].forked && !t.needsStateTransfer() {
			t.recovery.blockedByFork = true
			return core.Errorf(core.KindCorrupt, "site %s has another branch of this site's stream than the other sites; retire it", t.getSiteName(site))
		}
	}
	if surveyError != nil {
		return surveyError
	}
	return t.commitFences()
}
