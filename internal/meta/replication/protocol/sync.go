package protocol

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Sync applies everything that the reachable sites had applied before the call, and
// passes the other sites to done, with the result of syncTails.
// The caller decides whether they own anything of interest.
func (e *Engine) Sync(timeout time.Duration, done func(unreachable []core.SiteID, err error)) {
	e.startTask(e.uptime+timeout, func(t *task) {
		if err := t.checkServing(); err != nil {
			done(nil, err)
			return
		}
		unanswered, err := t.surveySitesAfterHolds()
		unsynced := unanswered | t.getHeldSites() | t.state.members&t.state.fenced
		done(append(slices.Collect(unsynced.all()), t.syncTails(unsynced)...), cmp.Or(err, t.checkNotRetired(unanswered)))
	})
}

// CheckSynced fails if one of the sites for which Engine.Sync failed owns inode, an ancestor or a descendant.
//
// The exception is a site that owns only ancestors and is the only unreachable one. It can redirect the path by
// a rename, but a second site or its tail had each that it acknowledged, and so has this one. CheckSynced returns its name.
// A symbolic link counts as an ancestor of the paths that lead through it.
func CheckSynced(ctx context.Context, view *namespace.View, inode core.InodeID, unsynced []core.SiteID, peers []*pb.PeerStatus) (unreachableSite string, err error) {
	if len(unsynced) == 0 {
		return "", nil
	}
	subtreeOwners, subtreeErr := view.GetSubtreeOwners(ctx, inode)
	ancestorOwners, ancestorErr := view.GetAncestorOwners(inode)
	status, statusErr := view.GetStatus()
	attributes, inodeErr := view.GetInode(inode, false)
	if err := cmp.Or(subtreeErr, ancestorErr, statusErr, inodeErr); err != nil {
		return "", err
	}
	if attributes.GetType() == pb.FileType_FILE_TYPE_SYMLINK {
		subtreeOwners, ancestorOwners = 0, ancestorOwners|subtreeOwners
	}
	state := newSiteState(status)
	for _, site := range unsynced {
		name, backlog := state.getSiteName(site), getBacklog(peers, site)
		switch {
		case !(subtreeOwners | ancestorOwners).Contains(site.Location()):
		case backlog > 0:
			return "", core.Errorf(core.KindWouldBlock, "this site is still %d records behind site %s, which owns the path, an ancestor or something below it; try again", backlog, name)
		case subtreeOwners.Contains(site.Location()):
			return "", core.Errorf(core.KindUnreachable, "site %s is unreachable and owns the path or something below it", name)
		case len(unsynced) > 1:
			return "", core.Errorf(core.KindUnreachable, "site %s owns an ancestor of the path, and is one of %d unreachable sites or buckets", name, len(unsynced))
		default:
			return name, nil
		}
	}
	return "", nil
}

// getBacklog returns zero unless site is reachable.
func getBacklog(peers []*pb.PeerStatus, site core.SiteID) uint64 {
	for _, peer := range peers {
		if core.SiteID(peer.GetSite()) == site && peer.GetReachable() {
			return peer.GetBacklogRecords()
		}
	}
	return 0
}
