package restore

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// undoPlan restores without a time: it undoes a file's last change, or the deletions in a tree.
// It also reaches what was retained at cluster version 2, which has no history.
type undoPlan struct {
	*restorer
	root, target *undoNode
	// At most one of these is set: the version of the target to commit again, or the file that the target replaced.
	versionNumber uint64
	replacedFile  *pb.Inode
	// versionEndTime is when versionNumber was superseded.
	versionEndTime int64
}

// undoNode is an entry that is undeleted, unless it is live.
type undoNode struct {
	*Entry
	parent   *pb.Inode
	children []*undoNode
	// relinked, unless nil, is the hard-linked file that lost the path. It may be deleted, or have other names.
	relinked *pb.Inode
	// pastTime, unless zero, leaves the path to a timePlan: the file that it held has moved or changed since.
	pastTime int64
}

func (n *undoNode) getLink() *pb.Link {
	return &pb.Link{Parent: n.parent.GetId(), Name: []byte(path.Base(n.Path))}
}

func (n *undoNode) isDirectory() bool {
	return core.IsDirectory(n.GetLatest()) && n.findRemovedHardLink() == nil
}

// findRemovedHardLink returns the last holder of e, if that is a hard link which was removed.
func (e *Entry) findRemovedHardLink() *holder {
	if e.Live != nil || len(e.holders) == 0 {
		return nil
	}
	last := &e.holders[0]
	if !last.interval.GetRemovedHardLink() || last.endTime != last.interval.GetEndTime() || !e.isLastHolder(last) {
		return nil
	}
	return last
}

// isLastHolder reports whether no other inode was deleted under the name of e after held ended.
func (e *Entry) isLastHolder(held *holder) bool {
	return held.inode.GetId() == e.Deleted.GetId() || held.endTime > e.Deleted.GetChangeTime()
}

// wasRenamed reports whether a rename, not a removal, has left the path of e free.
func (e *Entry) wasRenamed() bool {
	if e.Live != nil || core.IsDirectory(e.Deleted) || e.findRemovedHardLink() != nil {
		return false
	}
	return e.Deleted == nil || (len(e.holders) > 0 && e.holders[0].endTime > e.Deleted.GetChangeTime())
}

func (p *undoPlan) prepare(ctx context.Context) error {
	entries, err := p.resolveEntries(ctx, p.request.Path)
	if err != nil {
		return err
	}
	p.root = &undoNode{Entry: entries[0]}
	p.target = p.root
	for _, entry := range entries[1:] {
		if entry.wasRenamed() || !p.target.isDirectory() {
			return core.Errorf(core.KindNotFound, "%s was renamed, or its directory was replaced: restore it with --at", entry.Path)
		}
		if err := p.addChild(ctx, p.target, entry); err != nil {
			return err
		}
		p.target = p.target.children[0]
	}
	switch {
	case p.target.isDirectory() && p.request.VersionNumber == 0:
		err = p.prepareTree(ctx, p.target)
	case p.target.Live != nil || p.request.VersionNumber != 0:
		err = p.prepareContent(ctx)
	}
	if err == nil && len(p.report.Changes) == 0 {
		return core.Errorf(core.KindNotFound, "%s has no retained version or deleted entry to restore", p.request.Path)
	}
	return err
}

func (p *undoPlan) addChild(ctx context.Context, parent *undoNode, entry *Entry) error {
	node := &undoNode{Entry: entry, parent: parent.GetLatest()}
	if entry.Live == nil {
		if err := cmp.Or(p.prepareUndeletion(ctx, node), p.checkNameWritable(entry.Path, node.parent, nil)); err != nil {
			return err
		}
		p.addChange(entry.Path, ActionCreate)
		if node.pastTime == 0 && p.request.VersionNumber == 0 {
			p.checkContentExists(ctx, entry.Path, cmp.Or(node.relinked, node.Deleted), presentTime-1)
		}
	}
	parent.children = append(parent.children, node)
	return nil
}

func (p *undoPlan) prepareUndeletion(ctx context.Context, node *undoNode) (err error) {
	held := node.findRemovedHardLink()
	if held == nil {
		return p.checkRestorable(node.Path, node.Deleted, node.Deleted)
	}
	reachable, err := selectReachable(ctx, p.Reader, []*holder{held}, func(held *holder) *pb.Query {
		return p.NewAccessQuery(held.directory, held.endTime-1, unix.X_OK)
	})
	if len(reachable) == 0 {
		return cmp.Or(err, core.Errorf(core.KindNotFound, "%s does not exist and is not retained", node.Path))
	}
	canLink := held.inode.GetVersion().GetCommitTime() <= held.endTime
	if canLink && held.inode.GetLinkCount() > 0 {
		if canLink, err = p.mayLink(ctx, held.inode); err != nil {
			return err
		}
	}
	if !canLink {
		node.pastTime = held.endTime - 1
		return p.runTimePlan(ctx, node, true)
	}
	node.relinked = held.inode
	return p.checkVersionRestorable(ctx, node.Path, held.inode, held.endTime)
}

// runTimePlan returns the path of node to node.pastTime.
func (p *undoPlan) runTimePlan(ctx context.Context, node *undoNode, isDryRun bool) error {
	_, err := Run(ctx, p.client, Request{
		Path: node.Path, Caller: p.Caller, Time: time.Unix(0, node.pastTime), OnOverwrite: p.request.OnOverwrite,
		DryRun: isDryRun, ignoresLostContent: !p.request.DryRun,
	})
	if err == nil && !isDryRun {
		p.countCompletedChange()
	}
	return err
}

func (p *undoPlan) prepareTree(ctx context.Context, node *undoNode) error {
	if !node.isDirectory() {
		return nil
	}
	entries, err := p.ListChildren(ctx, node.Entry, "")
	for _, entry := range entries {
		if err == nil && (core.IsDirectory(entry.Live) || p.isUndeleted(entry)) {
			if err = p.addChild(ctx, node, entry); core.IsNotFound(err) {
				err = nil // The version that it held is no longer retained.
			}
		}
	}
	if err != nil {
		return err
	}
	return visitConcurrently(ctx, p.workers, node.children, p.prepareTree)
}

func (p *undoPlan) isUndeleted(entry *Entry) bool {
	removalTime := entry.Deleted.GetChangeTime()
	if held := entry.findRemovedHardLink(); held != nil {
		removalTime = held.endTime
	}
	isRecent := p.request.MaxAge == 0 || time.Since(time.Unix(0, removalTime)) <= p.request.MaxAge
	return entry.Live == nil && removalTime != 0 && isRecent && !strings.HasPrefix(path.Base(entry.Path), temporaryNamePrefix)
}

// findReplacedHolder returns what the path of the live entry e held before its version current. It returns
// nil if that version was committed under the path, or if history has nothing earlier.
func (e *Entry) findReplacedHolder(current *pb.Version) *holder {
	commitTime := current.GetCommitTime()
	for _, held := range e.holders {
		if held.inode.GetId() != e.Live.GetId() || held.endTime <= commitTime {
			return &held
		}
		if held.startTime < commitTime {
			break
		}
	}
	return nil
}

// precedesName reports whether a version of the live file was superseded before that file first had the name of e.
func (e *Entry) precedesName(version HeldVersion) bool {
	return len(e.holders) > 0 && !slices.ContainsFunc(e.holders, func(held holder) bool {
		return held.inode.GetId() == e.Live.GetId() && held.interval.GetStartTime() < version.EndTime
	})
}

// wasReplacedByRename reports whether a replacement by rename, not an overwrite in place, is the last change of a live entry.
func (e *Entry) wasReplacedByRename(current *pb.Version) bool {
	return e.Deleted != nil && !core.IsDirectory(e.Deleted) && (current.GetNumber() <= 1 || e.Deleted.GetChangeTime() >= current.GetCommitTime())
}

func (p *undoPlan) prepareContent(ctx context.Context) error {
	target, file, requestedNumber := p.target, p.target.GetLatest(), p.request.VersionNumber
	if requestedNumber != 0 && (target.pastTime != 0 || cmp.Or(target.relinked, file).GetId() != file.GetId()) {
		return core.Errorf(core.KindInvalid, "%s is a removed hard link: restore it without --version, or with --at", target.Path)
	}
	versions, err := p.listInodeVersions(ctx, target.Entry, file)
	if err != nil {
		return err
	}
	current, err := p.findContentVersion(ctx, target.Entry, versions)
	if err != nil {
		return err
	}
	isReplaced := requestedNumber == 0 && target.wasReplacedByRename(current)
	if held := target.findReplacedHolder(current); held != nil && requestedNumber == 0 && target.isLastHolder(held) {
		if core.IsDirectory(held.inode) {
			return core.Errorf(core.KindInvalid, "%s has replaced a directory: restore it with --at", target.Path)
		}
		isReplaced = held.inode.GetId() == target.Deleted.GetId() && held.inode.GetVersion().GetCommitTime() <= held.endTime
		if !isReplaced {
			target.pastTime = held.endTime - 1
			p.addChange(target.Path, ActionReplace)
			return p.runTimePlan(ctx, target, true)
		}
	}
	if isReplaced {
		p.replacedFile = target.Deleted
		p.checkContentExists(ctx, target.Path, target.Deleted, presentTime-1)
		p.addChange(target.Path, ActionReplace)
		return cmp.Or(p.checkRestorable(target.Path, target.Deleted, target.Deleted), p.checkNameWritable(target.Path, target.parent, target.Live))
	}
	index := slices.IndexFunc(versions, func(held HeldVersion) bool {
		number := held.Version.GetNumber()
		return number != 0 && (number == requestedNumber || (requestedNumber == 0 && number < current.GetNumber()))
	})
	if index < 0 && requestedNumber != 0 {
		return core.Errorf(core.KindNotFound, "version %d of %s is not retained", requestedNumber, target.Path)
	} else if index < 0 {
		return nil
	}
	p.versionNumber, p.versionEndTime = versions[index].Version.GetNumber(), versions[index].EndTime
	if requestedNumber == 0 && target.precedesName(versions[index]) {
		return core.Errorf(core.KindNotFound, "%s had another name at its version %d: restore that with --version", target.Path, p.versionNumber)
	}
	p.addChange(target.Path, ActionReplace)
	p.checkContentExists(ctx, target.Path, file, p.versionEndTime-1)
	return cmp.Or(p.checkContentWritable(target.Path, file), p.checkVersionRestorable(ctx, target.Path, file, versions[index].EndTime))
}

func (p *undoPlan) execute(ctx context.Context) (uint64, error) {
	id, err := cmp.Or(p.target.GetLatest(), p.target.parent).GetId(), p.undeleteTree(ctx, p.root)
	switch {
	case err == nil && p.replacedFile != nil:
		err = p.restoreReplacedFile(ctx)
	case err == nil && p.versionNumber != 0 && !p.undeletesVersion(p.target):
		err = p.restoreVersion(ctx)
	}
	return id, err
}

func (p *undoPlan) restoreVersion(ctx context.Context) error {
	file := p.target.GetLatest()
	request := &pb.RestoreVersion{Inode: file.GetId(), VersionNumber: p.versionNumber, NewVersionId: core.NewVersionID()}
	err := p.submitMutation(ctx, p.target.Path, &pb.Mutation{Operation: &pb.Mutation_RestoreVersion{RestoreVersion: request}})
	if core.GetKind(err) == core.KindUnprotected {
		err = p.rewriteVersion(ctx, &pb.RevertEntry{Link: p.target.getLink(), VersionNumber: p.versionNumber}, file, p.versionEndTime-1, err)
	}
	if err == nil {
		p.countCompletedChange()
	}
	return err
}

func newUndeletion(link *pb.Link, inode *pb.Inode) *pb.Mutation {
	return &pb.Mutation{Operation: &pb.Mutation_RestoreEntry{RestoreEntry: &pb.RestoreEntry{Link: link, Inode: inode.GetId()}}}
}

// undeletesVersion reports whether the undeletion of node also commits p.versionNumber. The last version may be unreadable.
func (p *undoPlan) undeletesVersion(node *undoNode) bool {
	return node == p.target && node.Live == nil && p.versionNumber != 0 && p.hasHistory()
}

func (p *undoPlan) restoreNode(ctx context.Context, node *undoNode) error {
	// A RevertEntry undeletes its inode, or else links it, so the names of one file can be restored in any order.
	request := &pb.RevertEntry{Link: node.getLink(), Inode: cmp.Or(node.relinked, node.Deleted).GetId()}
	mutation, endTime := &pb.Mutation{Operation: &pb.Mutation_RevertEntry{RevertEntry: request}}, node.Deleted.GetChangeTime()
	switch {
	case node.pastTime != 0:
		return p.runTimePlan(ctx, node, false)
	case node.Live != nil:
		return nil
	case p.undeletesVersion(node):
		request.VersionNumber, request.NewVersionId = p.versionNumber, core.NewVersionID()
		endTime = min(endTime, p.versionEndTime)
	case node.relinked == nil:
		mutation = newUndeletion(node.getLink(), node.Deleted)
	default:
		endTime = node.findRemovedHardLink().endTime
	}
	refusal := p.submitChange(ctx, node.Path, mutation)
	if !isRefusedByRule(refusal) {
		return refusal
	}
	temporary := newTemporaryLink(node.parent.GetId())
	id, err := p.copyRefusedFile(ctx, node.Path, cmp.Or(node.relinked, node.Deleted), endTime, temporary, refusal)
	if err != nil {
		return err
	}
	request = &pb.RevertEntry{Link: node.getLink(), Inode: id, Source: temporary}
	return p.submitChange(ctx, node.Path, &pb.Mutation{Operation: &pb.Mutation_RevertEntry{RevertEntry: request}})
}

// copyRefusedFile is copyFile for the state of file that ended at endTime. Its error has the kind of refusal.
func (p *undoPlan) copyRefusedFile(ctx context.Context, path string, file *pb.Inode, endTime int64, destination *pb.Link, refusal error) (uint64, error) {
	if core.IsDirectory(file) || !p.hasHistory() {
		return 0, refusal
	}
	id, err := p.copyFile(ctx, path, file, endTime-1, destination)
	if err != nil {
		return 0, fmt.Errorf("%w; %s", refusal, err.Error())
	}
	return id, nil
}

func (p *undoPlan) undeleteTree(ctx context.Context, node *undoNode) error {
	err := p.restoreNode(ctx, node)
	switch kind := core.GetKind(err); {
	case err == nil:
		return visitConcurrently(ctx, p.workers, node.children, p.undeleteTree)
	case !core.IsWithin(path.Dir(node.Path), p.target.Path):
	case kind == core.KindExists || (kind == core.KindConflict && node.relinked != nil):
		return nil // The name is no longer free.
	case kind == core.KindUnprotected:
		p.addFailure(err)
		return nil
	}
	return err
}

// restoreReplacedFile goes through a temporary name, so that readers never find the name missing.
func (p *undoPlan) restoreReplacedFile(ctx context.Context) error {
	temporary := newTemporaryLink(p.target.parent.GetId())
	err := p.submitMutation(ctx, p.target.Path, newUndeletion(temporary, p.replacedFile))
	if isRefusedByRule(err) {
		_, err = p.copyRefusedFile(ctx, p.target.Path, p.replacedFile, p.replacedFile.GetChangeTime(), temporary, err)
	}
	if err != nil {
		return err
	}
	return p.submitChange(ctx, p.target.Path, newRename(temporary, p.target.getLink()))
}
