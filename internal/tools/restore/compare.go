package restore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// This file reads a tree as it is and as it was, and refuses if the history for that is incomplete.

// pathNode is one path, with what it holds and what it held at the time to restore.
type pathNode struct {
	path     string
	parent   *pathNode
	children []*pathNode
	// live and past are nil if the path does not or did not exist.
	live, past *pb.Inode
	// interval is how the path came to past, with the present state of that inode.
	interval *pb.NameInterval
	status   *pb.PastInodeStatus
	action   Action // Empty if the path does not change.

	// liveLink is the name of live, which the restore may move. It is nil once live has no name to remove.
	liveLink         *pb.Link
	hasTemporaryName bool
	// stagingLink is the name of the restored file until live is removed, if a rule keeps that directory from moving. It is nil otherwise.
	stagingLink *pb.Link
	// restoredID is the inode that has the path once it is restored.
	restoredID uint64
}

func formatTime(commitTime int64) string { return time.Unix(0, commitTime).Format(time.RFC3339Nano) }

// resolveTarget returns the node of the requested path, whose ancestors have no other child.
func (p *timePlan) resolveTarget(ctx context.Context) (*pathNode, error) {
	root, err := p.Meta.GetInode(ctx, core.RootInode)
	if err := cmp.Or(err, core.RequireClusterVersion("restore --at", p.Meta.GetClusterVersion(), core.ClusterVersion3)); err != nil {
		return nil, err
	}
	node := &pathNode{path: "/", live: root, interval: &pb.NameInterval{InodeId: root.GetId(), Inode: root}}
	p.root = node
	if err := p.loadPastInodes(ctx, []*pathNode{node}); err != nil {
		return nil, err
	}
	for _, name := range core.SplitPath(p.request.Path) {
		if err := p.loadChildren(ctx, node, name); err != nil {
			return nil, err
		}
		if len(node.children) == 0 || node.children[0].past == nil {
			return nil, core.Errorf(core.KindNotFound, "%s did not exist at %s", path.Join(node.path, name), formatTime(p.pastTime))
		}
		node = node.children[0]
	}
	return node, nil
}

// loadChildren sets the children of node: all or, unless name is empty, only that one.
func (p *timePlan) loadChildren(ctx context.Context, node *pathNode, name string) error {
	childByName := map[string]*pathNode{}
	getChild := func(name []byte) *pathNode {
		if childByName[string(name)] == nil {
			childByName[string(name)] = &pathNode{path: path.Join(node.path, string(name)), parent: node}
		}
		return childByName[string(name)]
	}
	history, err := p.readDirectory(ctx, node.path, name, p.pastTime, node.past, node.interval.GetInode())
	if err != nil {
		return err
	}
	for _, interval := range history.GetIntervals() {
		if interval.GetStartTime() <= p.pastTime {
			getChild(interval.GetName()).interval = interval
		}
	}
	if err := p.checkHistory(node, name, history, name != "" && len(childByName) > 0); err != nil {
		return err
	}
	if node.live.GetId() != node.past.GetId() {
		history, err = p.readDirectory(ctx, node.path, name, presentTime, node.live, node.live)
		if err != nil {
			return err
		}
	}
	for _, interval := range history.GetIntervals() {
		if interval.GetEndTime() == presentTime {
			child := getChild(interval.GetName())
			child.live, child.liveLink = interval.GetInode(), &pb.Link{Parent: node.live.GetId(), Name: interval.GetName()}
		}
	}
	node.children = slices.SortedFunc(maps.Values(childByName), func(a, b *pathNode) int { return cmp.Compare(a.path, b.path) })
	return p.loadPastInodes(ctx, node.children)
}

// readDirectory returns nil unless state, a state of the inode present, is a directory.
func (p *timePlan) readDirectory(ctx context.Context, path, name string, sinceTime int64, state, present *pb.Inode) (history *pb.NameHistory, err error) {
	if core.IsDirectory(state) {
		if err := p.checkReadable(path, getDirectoryAccess(name), state, present); err != nil {
			return nil, err
		}
		history, err = p.readNameHistory(ctx, state.GetId(), name, sinceTime)
	}
	return history, err
}

// checkHistory returns an error if history, which may be nil, does not cover directory at pastTime.
// With isNameFound, gaps in the history of other names are ignored.
func (p *timePlan) checkHistory(directory *pathNode, name string, history *pb.NameHistory, isNameFound bool) error {
	newRefusal := func(kind core.ErrorKind, reason string, limitTime int64) error {
		return core.Errorf(kind, "cannot restore %s to %s: its history before %s %s", path.Join(directory.path, name), formatTime(p.pastTime), formatTime(limitTime), reason)
	}
	switch {
	case history == nil:
		return nil
	case p.pastTime < history.GetStartTime():
		return newRefusal(core.KindNotFound, "predates the upgrade of the cluster", history.GetStartTime())
	case p.pastTime < history.GetExpiredTime() && !isNameFound:
		return newRefusal(core.KindNotFound, "has expired", history.GetExpiredTime())
	case p.pastTime < history.GetHiddenTime() && !isNameFound:
		return newRefusal(core.KindPermission, "is from outside the certificate's subtree", history.GetHiddenTime())
	}
	for ancestor := directory.parent; ancestor != nil; ancestor = ancestor.parent {
		if ancestor.past.GetId() == directory.past.GetId() {
			return core.Errorf(core.KindLoop, "the clocks of two sites disagree on where %s was at %s: choose another time", directory.path, formatTime(p.pastTime))
		}
	}
	return nil
}

func (p *timePlan) newExpiredError(path, subject string) error {
	return core.Errorf(core.KindNotFound, "cannot restore %s to %s: %s expired", path, formatTime(p.pastTime), subject)
}

// loadPastInodes sets past and status in each of nodes that has an interval.
func (p *timePlan) loadPastInodes(ctx context.Context, nodes []*pathNode) error {
	var changedNodes []*pathNode
	var changedIDs []uint64
	for _, node := range nodes {
		node.past = node.interval.GetInode()
		if node.interval != nil && cmp.Or(node.past.GetChangeTime(), math.MaxInt64) > p.pastTime {
			changedNodes, changedIDs = append(changedNodes, node), append(changedIDs, node.interval.GetInodeId())
		}
	}
	answers, err := p.queryPastInodes(ctx, changedIDs, p.pastTime)
	for index, answer := range answers {
		node := changedNodes[index]
		if err := core.DecodeError(answer.GetError()); core.IsNotFound(err) {
			return p.newExpiredError(node.path, "what it held then has")
		} else if err != nil {
			return fmt.Errorf("cannot restore %s: %w", node.path, err)
		}
		node.past, node.status = answer.GetInode(), answer.GetPastStatus()
	}
	return err
}
