package restore

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// undoPlan restores without a time: it undoes a file's last change, or the deletions in a tree.
// It needs no history, so it also reaches what was retained at cluster version 2.
type undoPlan struct {
	*restorer
	root, target *undoNode
	// At most one of these is set: the version of the target to commit again, or the file that the target replaced.
	versionNumber uint64
	replacedFile  *pb.Inode
}

// undoNode is an entry that is undeleted, unless it is live.
type undoNode struct {
	*Entry
	parent   *pb.Inode
	children []*undoNode
}

func (n *undoNode) getLink() *pb.Link {
	return &pb.Link{Parent: n.parent.GetId(), Name: []byte(path.Base(n.Path))}
}

func (p *undoPlan) prepare(ctx context.Context) error {
	entries, err := p.resolveEntries(ctx, p.request.Path)
	if err != nil {
		return err
	}
	p.root = &undoNode{Entry: entries[0]}
	p.target = p.root
	for _, entry := range entries[1:] {
		if entry.GetLatest() == nil || !core.IsDirectory(p.target.GetLatest()) {
			return core.Errorf(core.KindNotFound, "%s was renamed, or its directory was replaced: restore it with --at", entry.Path)
		}
		if err := p.addChild(p.target, entry); err != nil {
			return err
		}
		p.target = p.target.children[0]
	}
	switch {
	case core.IsDirectory(p.target.GetLatest()) && p.request.VersionNumber == 0:
		err = p.prepareTree(ctx, p.target)
	case p.target.Live != nil || p.request.VersionNumber != 0:
		err = p.prepareContent(ctx)
	}
	if err == nil && len(p.report.Changes) == 0 {
		return core.Errorf(core.KindNotFound, "%s has no retained version or deleted entry to restore", p.request.Path)
	}
	return err
}

func (p *undoPlan) addChild(parent *undoNode, entry *Entry) error {
	parent.children = append(parent.children, &undoNode{Entry: entry, parent: parent.GetLatest()})
	if entry.Live != nil {
		return nil
	}
	p.addChange(entry.Path, ActionCreate)
	return cmp.Or(p.checkRestorable(entry.Path, entry.Deleted, entry.Deleted), p.checkNameWritable(entry.Path, parent.GetLatest(), nil))
}

func (p *undoPlan) prepareTree(ctx context.Context, node *undoNode) error {
	if !core.IsDirectory(node.GetLatest()) {
		return nil
	}
	entries, err := p.ListChildren(ctx, node.Entry, "")
	for _, entry := range entries {
		if err == nil && (core.IsDirectory(entry.Live) || p.isUndeleted(entry)) {
			err = p.addChild(node, entry)
		}
	}
	if err != nil {
		return err
	}
	return visitConcurrently(ctx, p.workers, node.children, p.prepareTree)
}

func (p *undoPlan) isUndeleted(entry *Entry) bool {
	isRecent := p.request.MaxAge == 0 || time.Since(time.Unix(0, entry.Deleted.GetChangeTime())) <= p.request.MaxAge
	return entry.Live == nil && entry.Deleted != nil && isRecent && !strings.HasPrefix(path.Base(entry.Path), temporaryNamePrefix)
}

// wasReplacedByRename reports whether a replacement by rename, not an overwrite in place, is the last change of a live entry.
func (e *Entry) wasReplacedByRename() bool {
	current := e.Live.GetVersion()
	return e.Deleted != nil && !core.IsDirectory(e.Deleted) && (current.GetNumber() <= 1 || e.Deleted.GetChangeTime() >= current.GetCommitTime())
}

func (p *undoPlan) prepareContent(ctx context.Context) error {
	target, file, requestedNumber := p.target, p.target.GetLatest(), p.request.VersionNumber
	if requestedNumber == 0 && target.wasReplacedByRename() {
		p.replacedFile = target.Deleted
		p.addChange(target.Path, ActionReplace)
		return cmp.Or(p.checkRestorable(target.Path, target.Deleted, target.Deleted), p.checkNameWritable(target.Path, target.parent, target.Live))
	}
	versions, err := p.listInodeVersions(ctx, target.Entry, file)
	index := slices.IndexFunc(versions, func(held HeldVersion) bool {
		number := held.Version.GetNumber()
		return number != 0 && (number == requestedNumber || (requestedNumber == 0 && held.EndTime != presentTime))
	})
	if index < 0 && requestedNumber != 0 {
		return cmp.Or(err, core.Errorf(core.KindNotFound, "version %d of %s is not retained", requestedNumber, target.Path))
	} else if index < 0 {
		return err
	}
	p.versionNumber = versions[index].Version.GetNumber()
	p.addChange(target.Path, ActionReplace)
	return cmp.Or(p.checkContentWritable(target.Path, file), p.checkVersionRestorable(ctx, target.Path, file, versions[index].EndTime))
}

func (p *undoPlan) execute(ctx context.Context) (uint64, error) {
	id, err := p.target.GetLatest().GetId(), p.undeleteTree(ctx, p.root)
	switch {
	case err == nil && p.replacedFile != nil:
		err = p.restoreReplacedFile(ctx)
	case err == nil && p.versionNumber != 0:
		request := &pb.RestoreVersion{Inode: id, VersionNumber: p.versionNumber, NewVersionId: core.NewVersionID()}
		err = p.submitChange(ctx, p.target.Path, &pb.Mutation{Operation: &pb.Mutation_RestoreVersion{RestoreVersion: request}})
	}
	return id, err
}

func newUndeletion(link *pb.Link, inode *pb.Inode) *pb.Mutation {
	return &pb.Mutation{Operation: &pb.Mutation_RestoreEntry{RestoreEntry: &pb.RestoreEntry{Link: link, Inode: inode.GetId()}}}
}

func (p *undoPlan) undeleteTree(ctx context.Context, node *undoNode) error {
	if node.Live == nil {
		if err := p.submitChange(ctx, node.Path, newUndeletion(node.getLink(), node.Deleted)); err != nil {
			if core.GetKind(err) == core.KindExists && core.IsWithin(path.Dir(node.Path), p.target.Path) {
				return nil // The name is no longer free.
			}
			return err
		}
	}
	return visitConcurrently(ctx, p.workers, node.children, p.undeleteTree)
}

// restoreReplacedFile goes through a temporary name, so that readers never find the name missing.
func (p *undoPlan) restoreReplacedFile(ctx context.Context) error {
	temporary := newTemporaryLink(p.target.parent.GetId())
	if err := p.submitMutation(ctx, p.target.Path, newUndeletion(temporary, p.replacedFile)); err != nil {
		return err
	}
	return p.submitChange(ctx, p.target.Path, newRename(temporary, p.target.getLink()))
}
