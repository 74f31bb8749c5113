package fsclient

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// CreateInode creates anything but a regular file.
func (c *Client) CreateInode(ctx context.Context, link Link, fileType pb.FileType, attributes *pb.AttributeChange, symlinkTarget string) (*Entry, error) {
	create := &pb.CreateInode{Link: link.encode(), Type: fileType, Attributes: attributes, SymlinkTarget: []byte(symlinkTarget)}
	return c.createName(ctx, link, &pb.Mutation{Operation: &pb.Mutation_CreateInode{CreateInode: create}})
}

// CreateLink commits this client's writes to a file and gives it another name.
func (c *Client) CreateLink(ctx context.Context, id core.InodeID, link Link) (*Entry, error) {
	drafts := c.drafts.findByInode(id)
	if err := syncFiles(ctx, drafts); err != nil {
		return nil, err
	}
	if len(drafts) > 0 {
		id = drafts[0].GetEntry().ID() // The commit may have joined an existing file.
	}
	if err := c.checkLinkSource(ctx, id); err != nil {
		return nil, err
	}
	destinationPath, err := c.GetPath(ctx, link)
	if err != nil {
		return nil, err
	}
	objective, err := c.evaluatePolicy([]string{destinationPath}, 0)
	if err != nil {
		return nil, err
	}
	operation := &pb.Mutation_LinkEntry{LinkEntry: &pb.LinkEntry{Inode: uint64(id), Link: link.encode()}}
	mutation := &pb.Mutation{Durable: !objective.SiteDurability, Operation: operation}
	entry, err := c.createName(ctx, link, mutation)
	if core.GetKind(err) == core.KindUnprotected {
		if err := c.upgradeForLink(ctx, id, link, destinationPath); err != nil {
			return nil, err
		}
		entry, err = c.createName(ctx, link, mutation)
	}
	if err != nil {
		return nil, err
	}
	for _, file := range drafts {
		file.refreshAttributes(entry.Inode)
	}
	return overlayDrafts(drafts, entry), nil
}

// checkLinkSource is CheckRename for each name of a file.
func (c *Client) checkLinkSource(ctx context.Context, id core.InodeID) error {
	blocking := c.failedSaves.ListSaves((*pb.PendingSave).GetBlocksRename)
	if len(blocking) == 0 {
		return nil
	}
	answer, err := c.meta.QueryOne(ctx, metaclient.NewPathsQuery(id))
	if err != nil {
		return err
	}
	for _, failed := range blocking {
		link := decodeLink(failed.GetState().GetLink())
		if !slices.ContainsFunc(answer.GetPaths(), func(sourcePath []byte) bool { return bytes.HasSuffix(sourcePath, []byte("/"+link.Name)) }) {
			continue
		}
		if entry, err := c.queryEntry(ctx, link, link.newLookupQuery()); err == nil && entry.ID() == id {
			return c.failedSaves.CheckRename(core.Link(link))
		} else if err != nil && !core.IsNotFound(err) {
			return err
		}
	}
	return nil
}

// upgradeForLink gives a file the durability that the path of its new name link promises.
func (c *Client) upgradeForLink(ctx context.Context, id core.InodeID, link Link, destinationPath string) error {
	entry, err := c.queryEntry(ctx, link, metaclient.NewInodeQuery(id))
	if err != nil {
		return err
	}
	return c.upgradeFile(ctx, entry.Inode, destinationPath)
}

func (c *Client) createName(ctx context.Context, link Link, mutation *pb.Mutation) (*Entry, error) {
	unlockNames, err := c.nameLocks.lockNames(ctx, link)
	if err != nil {
		return nil, err
	}
	defer unlockNames()
	if len(c.drafts.findUnnamed(link)) > 0 {
		return nil, newExistsError(link)
	}
	result, err := c.submitMutation(ctx, mutation)
	if err != nil {
		return nil, err
	}
	c.failedSaves.MarkSuperseded(core.Link(link), math.MaxUint64, math.MaxUint64)
	return &Entry{Link: link, Inode: result.GetInode()}, nil
}

func syncFiles(ctx context.Context, files []*File) error {
	for _, file := range files {
		if err := file.SyncUnlessCutOff(ctx); err != nil {
			return err
		}
	}
	return nil
}

// lockFiles keeps files from committing until the returned function is called.
func lockFiles(ctx context.Context, files []*File) (unlock func(), err error) {
	var locked []*File
	unlock = func() {
		for _, file := range locked {
			file.publishAndUnlock()
		}
	}
	for _, file := range sortFiles(slices.Clone(files)) {
		if err := file.lockUnlessCutOff(ctx); err != nil {
			unlock()
			return nil, err
		}
		locked = append(locked, file)
	}
	return unlock, nil
}

// nameState is what a name refers to, for other clients and for this one.
type nameState struct {
	link      Link
	path      string
	committed *Entry // Nil if other clients see no such name.
	drafts    []*File
}

func (c *Client) readNameStates(ctx context.Context, links ...Link) ([]nameState, error) {
	states := make([]nameState, len(links))
	var queries []*pb.Query
	for position, link := range links {
		states[position] = nameState{link: link, drafts: c.drafts.findUnnamed(link)}
		queries = append(queries, link.newLookupQuery(), metaclient.NewPathsQuery(link.Parent))
	}
	answers, index, err := c.meta.Query(ctx, queries...)
	if err != nil {
		return nil, err
	}
	for position, link := range links {
		state := &states[position]
		state.committed, err = decodeEntry(link, answers[2*position], index)
		if err == nil {
			state.drafts = sortFiles(slices.Concat(state.drafts, c.drafts.findByInode(state.committed.ID())))
		} else if !core.IsNotFound(err) {
			return nil, err
		}
		state.path, err = link.joinPath(answers[2*position+1])
		if err != nil {
			return nil, err
		}
	}
	return states, nil
}

// checkNoUnnamedChildren fails for a directory that only other clients see as empty.
func (c *Client) checkNoUnnamedChildren(state nameState) error {
	if state.committed != nil && len(c.drafts.listUnnamed(state.committed.ID())) > 0 {
		return core.Errorf(core.KindNotEmpty, "%q contains files that are being written", state.path)
	}
	return nil
}

// Remove implements unlink or, with isDirectory, rmdir.
func (c *Client) Remove(ctx context.Context, link Link, isDirectory bool) error {
	return c.RemoveExpectedInode(ctx, link, isDirectory, 0)
}

// RemoveExpectedInode is Remove that fails with core.KindConflict if expectedInode is nonzero and link names another.
// Below cluster version 4 it is Remove.
func (c *Client) RemoveExpectedInode(ctx context.Context, link Link, isDirectory bool, expectedInode core.InodeID) error {
	unlockNames, err := c.nameLocks.lockNames(ctx, link)
	if err != nil {
		return err
	}
	defer unlockNames()
	state := nameState{link: link}
	if !c.drafts.isEmpty() {
		states, err := c.readNameStates(ctx, link)
		if err != nil {
			return err
		}
		state = states[0]
	}
	if err := c.checkNoUnnamedChildren(state); err != nil && isDirectory {
		return err
	}
	if isDirectory && len(state.drafts) > 0 {
		return core.Errorf(core.KindNotDirectory, "%q is not a directory", state.path)
	}
	unlock, err := lockFiles(ctx, state.drafts)
	if err != nil {
		return err
	}
	defer unlock()
	isLocalName := state.committed == nil && len(state.drafts) > 0 && !slices.ContainsFunc(state.drafts, func(file *File) bool { return file.base != nil })
	if !isLocalName {
		operation := &pb.Mutation_RemoveEntry{RemoveEntry: &pb.RemoveEntry{Link: link.encode(), Directory: isDirectory, ExpectedInode: uint64(expectedInode)}}
		finishRemoval := c.nameChanges.startRemoval(link, nil)
		_, err := c.submitMutation(ctx, &pb.Mutation{Caller: getCredentials(ctx), Operation: operation})
		if finishRemoval(err); err != nil {
			return err
		}
	}
	c.markUnlinked(ctx, state)
	return nil
}

// markUnlinked records that a name no longer refers to its drafts, which must be locked.
func (c *Client) markUnlinked(ctx context.Context, state nameState) {
	c.failedSaves.MarkUnlinked(core.Link(state.link))
	for _, file := range state.drafts {
		file.cancelReservation(ctx)
		file.isUnlinked, file.inode.LinkCount = true, max(file.inode.GetLinkCount(), 1)-1
	}
}

// RenameOptions are the flags of renameat2.
type RenameOptions struct {
	NoReplace, Exchange bool
	// ExpectedDestination is the expectedInode of RemoveExpectedInode.
	ExpectedDestination core.InodeID
}

// Rename commits this client's writes to source, moves it atomically, and returns
// once that is durable. It fails if the last save of source failed.
func (c *Client) Rename(ctx context.Context, source, destination Link, options RenameOptions) error {
	unlockNames, err := c.nameLocks.lockNames(ctx, source, destination)
	if err != nil {
		return err
	}
	defer unlockNames()
	states, err := c.readNameStates(ctx, source, destination)
	if err != nil {
		return err
	}
	from, to := states[0], states[1]
	if options.NoReplace && len(to.drafts) > 0 {
		return newExistsError(destination)
	}
	if options.Exchange {
		err = c.prepareMove(ctx, to, from.path)
	} else if source != destination {
		err = c.checkNoUnnamedChildren(to)
	}
	if err == nil {
		err = c.prepareMove(ctx, from, to.path)
	}
	if err != nil {
		return err
	}
	return c.commitRename(ctx, from, to, options)
}

// prepareMove precedes a rename of moved. It commits the open drafts, refuses if a failed save
// blocks the rename, and raises the durability to the level that the policy requires at destinationPath.
func (c *Client) prepareMove(ctx context.Context, moved nameState, destinationPath string) error {
	if err := syncFiles(ctx, moved.drafts); err != nil {
		return err
	}
	if err := c.failedSaves.CheckRename(core.Link(moved.link)); err != nil {
		return err
	}
	return c.upgradeDurability(ctx, moved, destinationPath)
}

func (c *Client) commitRename(ctx context.Context, from, to nameState, options RenameOptions) error {
	rules, err := c.getPolicy()
	if err != nil {
		return err
	}
	isDirectory := func(state nameState) bool { return state.committed != nil && core.IsDirectory(state.committed.Inode) }
	isDurable, movesDirectory := false, isDirectory(from) || isDirectory(to)
	for _, path := range []string{from.path, to.path} {
		objective, err := c.evaluatePolicy([]string{path}, 0)
		if err != nil {
			return err
		}
		isDurable = isDurable || !objective.SiteDurability || (movesDirectory && !rules.HasSiteDurabilityWithin(path))
	}
	unlock, err := lockFiles(ctx, slices.Concat(from.drafts, to.drafts))
	if err != nil {
		return err
	}
	defer unlock()
	rename := &pb.RenameEntry{Source: from.link.encode(), Destination: to.link.encode(), NoReplace: options.NoReplace, Exchange: options.Exchange}
	rename.ExpectedDestinationInode = uint64(options.ExpectedDestination)
	if !options.Exchange {
		finishRemoval := c.nameChanges.startRemoval(to.link, overlayDrafts(from.drafts, from.committed))
		defer func() { finishRemoval(err) }()
	}
	if err = c.submitRename(ctx, rename, isDurable); err != nil {
		return err
	}
	if from.link == to.link || (from.committed != nil && to.committed != nil && from.committed.ID() == to.committed.ID()) {
		return nil // A rename between two names of one file changes nothing.
	}
	if options.Exchange {
		setLinks(to.drafts, from.link)
	} else {
		c.markUnlinked(ctx, to)
	}
	setLinks(from.drafts, to.link)
	return nil
}

func setLinks(lockedFiles []*File, link Link) {
	for _, file := range lockedFiles {
		file.link, file.store.observed, file.openTime = link, nil, time.Time{}
	}
}
