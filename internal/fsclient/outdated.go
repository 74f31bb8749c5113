package fsclient

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// This file handles the drafts whose content lacks a version that was committed after they were opened.

// isBehind reports whether f, in state, has at most appends, and lacks committed. Its save will add them to that version, so it must not hide it.
func (f *File) isBehind(state *draftState, committed *Entry) bool {
	version := committed.Inode.GetVersion()
	isLookupOlder := state.isNamed && state.contentVersionID != 0 && version.GetNumber() < state.entry.Inode.GetVersion().GetNumber()
	isOwnCommit := version.GetId() == f.store.sealedVersionID.Load() && (state.contentVersionID != 0 || !state.isNamed) &&
		version.GetNumber() == state.entry.Inode.GetVersion().GetNumber()+1
	return !state.isRewritten && version.GetId() != state.contentVersionID && !isLookupOlder && !isOwnCommit
}

// recentCommits has the latest version that this client has committed of an inode, until another inode takes its slot.
type recentCommits [4096]atomic.Pointer[metaclient.Pin]

func (r *recentCommits) getSlot(inode core.InodeID) *atomic.Pointer[metaclient.Pin] {
	return &r[uint64(inode)%uint64(len(r))]
}

func (r *recentCommits) recordCommit(committed *Entry) {
	slot, version := r.getSlot(committed.ID()), new(getPin(committed.Inode))
	for previous := slot.Load(); !isNewerVersion(previous, committed) && !slot.CompareAndSwap(previous, version); {
		previous = slot.Load()
	}
}

func isNewerVersion(version *metaclient.Pin, entry *Entry) bool {
	return version != nil && version.Inode == entry.ID() && version.VersionNumber > entry.Inode.GetVersion().GetNumber()
}

// SaveHiddenAppends precedes an open of committed or, unless that is nil, of shared, whose base committed is. It saves this client's
// appends that the open would miss, as intermediate versions. After a failure they remain with their drafts.
// isOutdated means that the open lacks a save of this client, which may have followed its lookup, and needs a new lookup.
func (c *Client) SaveHiddenAppends(ctx context.Context, committed *Entry, shared *File, isWriteOpen bool) (isOutdated bool) {
	var hidden, shown []*File
	for _, file := range slices.Concat(c.drafts.findByInode(committed.ID()), c.drafts.findUnnamed(committed.Link)) {
		switch state := file.state.Load(); {
		case !state.replacesContent || state.isRewritten:
		case file.isBehind(state, committed), file != shared && (shared != nil || isWriteOpen): // Two drafts can have one version.
			hidden = append(hidden, file)
		default:
			shown = append(shown, file)
		}
	}
	saveAppends := func(files []*File) {
		for _, file := range files {
			_ = file.SaveIntermediate(ctx)
		}
	}
	saveAppends(hidden)
	isOutdated = isNewerVersion(c.drafts.commits.getSlot(committed.ID()).Load(), committed) || shared != nil && shared.state.Load().contentVersionID == 0
	if isOutdated { // The newer version hides the others.
		saveAppends(shown)
	}
	return isOutdated
}

// HasVersion reports whether the content of f is that of the committed version with the given ID.
func (f *File) HasVersion(versionID uint64) bool {
	state := f.state.Load()
	return state.contentVersionID == versionID && !state.replacesContent
}

// RebaseIfUnchanged rebases f onto the current version as a lock does, unless it has uncommitted content or was
// opened to replace the file: two overwrites must not mix. Under an exclusive lock, content that another draft has truncated
// does not count. If it reports true, the caller must call FinishRebase.
func (f *File) RebaseIfUnchanged(ctx context.Context) (hasRebased bool, err error) {
	isCanceled := func() bool {
		return f.truncation.isTruncated() && f.client.locks.GetExclusiveLocks(f.state.Load().entry.ID()).Lease != nil
	}
	if f.options.Truncate || f.state.Load().replacesContent && !isCanceled() {
		return false, nil
	}
	ctx, cancel := f.withOutageProbe(ctx)
	defer cancel()
	if err := f.lockWithContext(ctx); err != nil {
		return false, err
	}
	defer f.publishAndUnlock()
	if f.isClosed || f.isAbandoned || f.isUnlinked && f.base == nil || f.content.IsChanged() && !isCanceled() || f.commitError != nil {
		return false, nil
	}
	if err := f.commitDraft(ctx); err != nil { // An uncommitted name joins the file that has it.
		return false, err
	}
	current, err := f.client.queryEntry(ctx, f.link, setChunkListing(metaclient.NewInodeQuery(core.InodeID(f.inode.GetId())), false))
	if err != nil || current.Inode.GetVersion().GetId() == f.contentVersionID {
		return false, err
	}
	err = f.rebaseContent(ctx, current, rebaseAfterCommit, &pb.Lock{Flock: true}, nil)
	return err == nil, err
}

// retainPin precedes the move of the pin to a version that has another client's changes. If that client has replaced
// the file, the content of f still needs the earlier pin, which therefore stays until a later version is seen to have its chunks.
func (f *File) retainPin() {
	if f.client.meta.GetClusterVersion() >= core.ClusterVersion4 {
		f.pinLaterVersions()
		return
	}
	pin, chunks := new(f.pin), slices.DeleteFunc(f.content.ListCommittedChunks(), core.IsInline)
	if pin.Inode == 0 || len(chunks) == 0 {
		return
	}
	f.client.pins.Add(*pin)
	f.retainedPins.Store(pin, nil)
	chunkIDs := map[string]bool{}
	for _, chunk := range chunks {
		chunkIDs[string(chunk.GetId())] = true
	}
	go func() {
		current, err := f.client.queryEntry(f.client.lifetime, Link{}, metaclient.NewInodeQuery(pin.Inode))
		if err != nil {
			return
		}
		for _, chunk := range current.Inode.GetVersion().GetChunks() {
			delete(chunkIDs, string(chunk.GetId()))
		}
		for other, protectedIDs := range f.retainedPins.Range {
			if ids, isKnown := protectedIDs.(map[string]bool); isKnown && other != pin {
				maps.DeleteFunc(chunkIDs, func(id string, _ bool) bool { return ids[id] })
			}
		}
		if len(chunkIDs) == 0 {
			f.releaseRetainedPin(pin)
		} else {
			f.retainedPins.CompareAndSwap(pin, nil, chunkIDs)
		}
	}()
}

func (f *File) releaseRetainedPin(pin *metaclient.Pin) {
	if _, isRetained := f.retainedPins.LoadAndDelete(pin); isRetained {
		f.client.pins.Remove(*pin)
	}
}

func (f *File) releaseRetainedPins() {
	for pin := range f.retainedPins.Range {
		f.releaseRetainedPin(pin.(*metaclient.Pin))
	}
}
