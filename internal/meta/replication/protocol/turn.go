package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A commit is conditional on the version that its client last saw, so a distant client would never win against one
// that saves faster than a round trip. The owner therefore gives a client whose commit conflicts a turn: later
// changes to that name wait until its next commit succeeds. A turn only delays; the condition alone keeps saves safe.

const (
	// turnTimeout is how long a turn waits for its client's next commit. It covers relayed round trips.
	turnTimeout = 2 * time.Second
	// maxTurnWait bounds the delay of one mutation, however many turns precede it.
	maxTurnWait = 2 * turnTimeout
)

type entryName struct {
	parent uint64
	name   string
}

type turn struct {
	lease  uint64        // Or the ID of a borrowing site, which is below every lease ID.
	expiry time.Duration // An uptime.
}

// turnTable has the turns of each contended name, oldest first.
type turnTable map[entryName][]*turn

// executeMutation is commitAsOwner in the order of turns.
func (t *task) executeMutation(mutation *pb.Mutation) (outcome, error) {
	var own *turn
	var name entryName
	if len(t.turns) > 0 {
		var err error
		name = t.findReplacedName(mutation)
		own, err = t.waitForTurn(name, mutation)
		if err != nil {
			return outcome{}, err
		}
		mutation = t.readOverwriteState(name).rebaseOverwrite(mutation)
	}
	result, err := t.commitAsOwner(mutation)
	commit := mutation.GetCommitFile()
	willBeReissued := commit != nil && commit.GetResolvedRequest() == nil && (core.GetKind(err) == core.KindConflict || core.IsNotFound(err))
	switch {
	case own != nil && willBeReissued: // The turns before it have changed the file.
		own.expiry = t.uptime + turnTimeout
	case own != nil:
		own.expiry = 0
	case willBeReissued:
		name = t.findReplacedName(mutation)
		t.addTurn(name, mutation.GetRequestId().GetLease())
	}
	if state := t.readOverwriteState(name); willBeReissued {
		state.addRefusal(commit)
	}
	return result, err
}

// findReplacedName returns the name whose content mutation replaces, or the zero value.
func (e *Engine) findReplacedName(mutation *pb.Mutation) entryName {
	commit := mutation.GetCommitFile()
	link := cmp.Or(commit.GetLink(), mutation.GetRenameEntry().GetDestination())
	if link == nil && commit != nil { // An inode that cannot be read has no turns.
		link, _ = namespace.ReadView(e.Environment.View, func(view *namespace.View) (*pb.Link, error) {
			return view.GetLatestLink(core.InodeID(commit.GetInode()))
		})
	}
	return entryName{link.GetParent(), string(link.GetName())}
}

// updateBorrowerTurn follows a request of site for the name right of inode. If another inode has that name
// by now, site gets a turn, which lasts until it has asked for that one.
func (e *Engine) updateBorrowerTurn(site core.SiteID, inode core.InodeID) {
	var link *pb.Link
	current, err := namespace.ReadView(e.Environment.View, func(view *namespace.View) (current *pb.Inode, err error) {
		link, err = view.GetLatestLink(inode)
		if err != nil {
			return nil, err
		}
		return view.Lookup(core.InodeID(link.GetParent()), link.GetName(), false)
	})
	name := entryName{link.GetParent(), string(link.GetName())}
	var expiry time.Duration
	if err == nil && core.InodeID(current.GetId()) != inode {
		e.addTurn(name, uint64(site))
		expiry = e.uptime + turnTimeout
	}
	for _, own := range e.turns[name] {
		if own.lease == uint64(site) {
			own.expiry = expiry
		}
	}
}

func (e *Engine) addTurn(name entryName, lease uint64) {
	added := &turn{lease: lease, expiry: e.uptime + turnTimeout}
	if name.parent == 0 || slices.ContainsFunc(e.turns[name], func(other *turn) bool { return other.lease == added.lease }) {
		return
	}
	e.turns[name] = append(e.turns[name], added)
	e.startTask(noDeadline, func(t *task) {
		_ = t.waitUntil(func() bool { return e.uptime >= added.expiry }) // It fails only once the term has ended.
		e.turns[name] = slices.DeleteFunc(e.turns[name], func(other *turn) bool { return other == added })
		if len(e.turns[name]) == 0 {
			delete(e.turns, name)
			delete(e.overwrites, name)
		}
	})
}

// waitForTurn waits for the turns that precede mutation, and returns that of its client, if it has one.
// An outdated overwrite does not wait, so that all of them learn of a newer base in one round trip.
func (t *task) waitForTurn(name entryName, mutation *pb.Mutation) (own *turn, err error) {
	earlier, state := slices.Clone(t.turns[name]), t.readOverwriteState(name)
	if index := slices.IndexFunc(earlier, func(other *turn) bool { return other.lease == mutation.GetRequestId().GetLease() }); index >= 0 {
		own, earlier = earlier[index], earlier[:index]
		own.expiry = t.uptime + maxTurnWait + turnTimeout
	}
	return own, t.waitAtMost(maxTurnWait, func() bool {
		return state.isOutdated(mutation.GetCommitFile()) || !slices.ContainsFunc(earlier, func(other *turn) bool { return t.uptime < other.expiry })
	})
}
