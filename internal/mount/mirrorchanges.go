package mount

import (
	"cmp"
	"errors"
	"math"
	"os"
	"slices"

	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
)

// A mirror without unsaved content only shows a change. Any other also saves it, so the saves of a group agree in any order.
// An append has no fixed offset, so it must be saved once: it is never copied to an unsaved mirror.

func getChangedRange(change content.Change) content.Range {
	if change.Kind == content.KindTruncate || change.Kind == content.KindAppend {
		return content.Range{Start: change.Offset, End: math.MaxInt64}
	}
	return content.Range{Start: change.Offset, End: change.Offset + change.Length + int64(len(change.Data))}
}

// changeDrafts is changeDraft for a change that can be mirrored.
func (fs *fileSystem) changeDrafts(handle *fileHandle, thread uint32, change content.Change, apply func() error) error {
	open, kind := handle.open, changeOverwrite
	if change.Kind == content.KindAppend {
		kind = changeAppend
	}
	mirrors := fs.selectMirrors(handle, thread, getChangedRange(change))
	if len(mirrors) == 0 {
		return fs.changeDraft(handle, thread, kind, apply)
	}
	if kind == changeAppend {
		defer fs.runLocked(func() { open.node.mirrorState.appendCount-- })
		if fs.startAppend(open, mirrors) {
			fs.runLocked(func() { open.node.mirrorState.pages.mayBeCached = true })
			return fs.changeDraft(handle, thread, kind, apply)
		}
	}
	defer fs.acquirePages(open, getChangedRange(change), true)()
	// An append waits for no mutex of the group while it saves, because that save waits for the end of other appends.
	if kind == changeAppend && !fs.hasReplacement(append(mirrors, open)) {
		if err := fs.saveMirrors(fs.ctx, open); err != nil {
			return err
		}
	}
	return fs.mirrorChanges(open, mirrors, func() ([]content.Change, error) {
		if kind == changeAppend && fs.hasReplacement(append(mirrors, open)) { // No other mount's append would be kept.
			change = content.Change{Offset: getFileSize(open.file), Data: change.Data}
			if open.file.GetChangeState() != fsclient.Replacing {
				kind, apply = changeOverwrite, func() error { return open.file.WriteAt(fs.ctx, change.Data, change.Offset) }
			}
		}
		if change.Kind != content.KindAppend {
			if err := fs.saveMirroredAppends(open); err != nil {
				return nil, err
			}
		}
		return []content.Change{change}, fs.changeDraft(handle, thread, kind, apply)
	})
}

// startAppend counts an append to open, and reports whether it must skip mirrors because one has an append in progress.
// Each would wait for the other's locked page. The members then differ until their next rebase, so they save only the bytes that were written.
func (fs *fileSystem) startAppend(open *openFile, mirrors []*openFile) (skipsMirrors bool) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	open.node.mirrorState.appendCount++
	members := append(slices.Clone(mirrors), open)
	if !slices.ContainsFunc(mirrors, func(mirror *openFile) bool { return mirror.node.mirrorState.appendCount > 0 }) ||
		slices.ContainsFunc(members, (*openFile).hasUnsavedOverwrite) {
		return false
	}
	for _, member := range members {
		member.file.EnableMerge()
	}
	return true
}

func (o *openFile) hasUnsavedOverwrite() bool {
	state := o.file.GetChangeState()
	return state == fsclient.Merging || state == fsclient.Replacing
}

// hasReplacement reports whether the save of one of opens will replace the file.
func (fs *fileSystem) hasReplacement(opens []*openFile) bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return slices.ContainsFunc(opens, func(open *openFile) bool { return open.file.GetChangeState() == fsclient.Replacing })
}

// saveMirroredAppends precedes an overwrite of open.
func (fs *fileSystem) saveMirroredAppends(open *openFile) (err error) {
	for _, mirror := range fs.listUnsavedMirrors(open) {
		if mirror.file.GetChangeState() == fsclient.Appended {
			err = errors.Join(err, mirror.file.Sync(fs.ctx))
		}
	}
	return err
}

// storeWithMirrors calls apply, which writes pages of a mapping to the draft of handle, and mirrors the bytes that this changes.
func (fs *fileSystem) storeWithMirrors(handle *fileHandle, pages content.Change, apply func() error) error {
	open := handle.open
	mirrors := fs.selectMirrors(handle, 0, getChangedRange(pages))
	if len(mirrors) == 0 {
		return apply()
	}
	ownership := &open.node.mirrorState.pages
	fs.runLocked(func() { ownership.requestCount++ })
	defer fs.runLocked(func() { ownership.requestCount-- })
	return fs.mirrorChanges(open, mirrors, func() ([]content.Change, error) {
		fs.runLocked(func() { ownership.addMissingBytes(pages) })
		saveError := fs.saveMirroredAppends(open) // The kernel does not write the pages again after an error.
		stores, err := open.file.RecordStores(fs.ctx, pages, apply)
		return stores, cmp.Or(saveError, err)
	})
}

// copyChange gives a change that source already has to its mirrors.
func (fs *fileSystem) copyChange(source *openFile, change content.Change) error {
	var mirrors []*openFile
	fs.runLocked(func() { mirrors = source.listMirrors() })
	defer fs.acquirePages(source, content.Range{}, true)()
	return fs.mirrorChanges(source, mirrors, func() ([]content.Change, error) { return []content.Change{change}, nil })
}

// mirrorChanges calls apply, which changes source, and gives its result to mirrors and to the kernel's cache of each.
func (fs *fileSystem) mirrorChanges(source *openFile, mirrors []*openFile, apply func() ([]content.Change, error)) error {
	updates := make([]*mirrorUpdate, len(mirrors))
	nodes := []*node{source.node}
	for index, mirror := range mirrors {
		updates[index], nodes = &mirrorUpdate{open: mirror}, append(nodes, mirror.node)
		defer fs.finishUpdate(updates[index])
	}
	slices.SortFunc(nodes, func(a, b *node) int { return cmp.Compare(a.id, b.id) })
	for _, n := range nodes {
		n.mirrorState.mutex.Lock()
		defer n.mirrorState.mutex.Unlock()
	}
	changes, err := apply()
	if err != nil {
		return err
	}
	for _, update := range updates {
		fs.startUpdate(update, changes)
		for _, change := range changes {
			if err := fs.updateMirror(update, change); err != nil && !errors.Is(err, os.ErrClosed) {
				return err
			}
		}
	}
	return nil
}

// updateMirror applies change, which another member of the group has, to the file of update.
func (fs *fileSystem) updateMirror(update *mirrorUpdate, change content.Change) error {
	target, file := update.open, update.file
	if change.IsExtension && change.Offset <= getFileSize(file) {
		return nil
	}
	fs.getPages(target.node).RecordChange()
	isShown, err := file.ShowChange(fs.ctx, change)
	var author *fileHandle
	fs.runLocked(func() {
		if target.isDraft {
			author = target.findAuthor()
		} else if target.file == file {
			target.node.adoptEntry(file.GetEntry())
			target.node.diverged = true
		}
	})
	if isShown || err != nil || author == nil || change.Kind == content.KindAppend { // Only a concurrent append finds an unsaved mirror.
		return err
	}
	return fs.countChange(target, func(count uint64) {
		author.recordChange(author.opener, changeOverwrite, count)
		target.writers.RecordOverwriteLocked(author.opener, count)
		target.isWritten.Store(true)
	}, func() error { return file.MirrorChange(fs.ctx, change) })
}
