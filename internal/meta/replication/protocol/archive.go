package protocol

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Archive is the copy of the own stream in the bucket. It has the role of the peers in a cluster of one site.
type Archive interface {
	// GetStablePosition returns the highest position that may become stable.
	GetStablePosition() uint64
	// IsConfirmed reports whether the archive is known to have nothing that this site lacks.
	IsConfirmed() bool
}

func (e *Engine) limitToArchive(stable core.Vector) core.Vector {
	if e.Archive == nil || !e.isOnlySite() {
		return stable
	}
	return stable.With(e.Site, min(stable.Get(e.Site), e.Archive.GetStablePosition()))
}

func (e *Engine) isArchiveConfirmed() bool {
	return e.Archive == nil || !e.state.rebuildPending && (!e.lacksSecondSite() || e.Archive.IsConfirmed())
}

func (e *Engine) awaitsSecondSite() bool { return e.Archive != nil && e.state.awaitsSecondSite }

// lacksSecondSite reports whether the archive alone makes a change durable.
func (e *Engine) lacksSecondSite() bool { return e.isOnlySite() || e.awaitsSecondSite() }

// admitSite precedes the answer to the recovery of site, which serves once it has applied the vector of that answer.
// The vector must cover every change that only the archive has, and no later change may rely on the archive.
func (t *task) admitSite(site core.SiteID) error {
	switch {
	case t.state.rebuildPending || t.awaitsSecondSite() && (t.isRecovering() || !t.isArchiveConfirmed()):
		return core.Errorf(core.KindUnavailable, "the records in the bucket have not been compared with the namespace")
	case !t.state.incomplete && !t.state.members.contains(site) && t.peers[site].applied.Get(site) == 0:
		// This state predates the addition of site, which has never served.
		return t.callVerifier(func(done func(error)) { t.Verifier.VerifyArchive(done) })
	case !t.awaitsSecondSite():
		return nil
	}
	position := t.state.applied.Get(t.Site)
	isCaughtUp := func() bool { return t.peers[site].applied.Get(t.Site) >= position }
	if err := t.waitAtMost(maxLastRoundDuration, isCaughtUp); err != nil {
		return err
	}
	if !isCaughtUp() || t.isRecovering() {
		return core.Errorf(core.KindUnavailable, "site %s is catching up, and saves must not wait for it yet", t.getSiteName(site))
	}
	_, err := t.commitCommand(&pb.Command{Step: &pb.Command_Fence{Fence: &pb.FenceCommand{AdmitsSecondSite: true}}})
	return err
}
