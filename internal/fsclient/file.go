package fsclient

import (
	"context"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/failedsave"
	"github.com/tallowmere/shotfs/internal/fsclient/locks"
	"github.com/tallowmere/shotfs/internal/fsclient/readahead"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// File is an open regular file, safe for concurrent use. Its content starts as
// one version, which stays pinned, and changes only by its own writes and by SetLock.
type File struct {
	client    *Client
	options   OpenOptions
	draftID   uint64 // Zero for a read-only file.
	store     *chunkStore
	state     atomic.Pointer[draftState]
	readAhead readahead.Reader
	ranges    lockedRanges
	guard     locks.Guard

	openedInode   uint64
	writers       writerList
	failedAppends failedsave.AppendList
	truncation    truncationState
	observedInode atomic.Pointer[pb.Inode] // See observeAttributes.
	rebaseCount   atomic.Uint64
	grantSequence atomic.Uint64 // Orders the files by their latest exclusive lock. Zero before the first.
	retainedPins  sync.Map      // The IDs of the chunks that only each *metaclient.Pin protects, or nil. See retainPin.
	savedCount    atomic.Uint64
	backlogEnded  core.Signal

	earlierVersion earlierVersion
	possibleAppend atomic.Pointer[possibleAppend]

	// operations serializes everything but reads and writes, in the order of arrival.
	// It is taken before mutex, and a commit holds it throughout.
	operations *semaphore.Weighted

	// mutex guards the fields below. Reads share it.
	mutex sync.RWMutex
	// isAppendInProgress is nil unless the last change was an AppendPart whose call may not have ended.
	isAppendInProgress func(waitTime time.Duration) bool
	// backlog is set while a commit runs without mutex. That commit then owns the
	// fields after backlogAttributes, but changes neither isClosed nor the bytes of content.
	backlog           *content.Backlog
	backlogAttributes *pb.AttributeChange

	content *content.Buffer
	stale   *staleContent // Nil except between a rebase and FinishRebase.
	live    liveState
	link    Link
	inode   *pb.Inode // The attributes as this client shows them; no version.
	// committedChangeTime is that of the committed attributes on which inode is based.
	committedChangeTime int64
	// base is the last version that was opened or committed; nil while the name is uncommitted.
	base             *Entry
	pin              metaclient.Pin
	sourcePins       []metaclient.Pin // Of the chunks that content has borrowed.
	contentVersionID uint64
	appliedCount     uint64 // The GetChangeCount of the last change in content.
	// openTime is zero once the file may differ from the lookup result of the open.
	openTime time.Time
	tableKey draftKey

	initialAttributes *pb.AttributeChange
	pendingAttributes *pb.AttributeChange // Nil if there are none.
	hasReservation    bool
	isRecreated       bool         // Another client has deleted or replaced the file, so it is saved by name.
	isCreationInDoubt bool         // A commit with an unknown outcome may have used the inode ID.
	concurrentRemoval *nameRemoval // That of the opened name at the time of the open, or nil.

	isUnlinked, isAbandoned, isClosed bool
	// isFinished means that the file is only read from now on. See FinishWriting.
	isFinished bool
	// writeError means that the content lacks bytes that the application wrote.
	writeError error
	// commitError is the result of every commit until the next write, or until a retry succeeds.
	commitError error
	// failedSaves and unkeptSave are the saves of this File that precede its next one.
	failedSaves []*failedsave.Save
	unkeptSave  *unkeptSave
	// wasLockHeld means that this client held a lock, on any file, during an uncommitted write.
	wasLockHeld bool
}

func (c *Client) newFile(link Link, options OpenOptions) *File {
	file := &File{client: c, options: options, link: link, openTime: time.Now(), operations: semaphore.NewWeighted(1)}
	file.readAhead = c.readAhead.NewReader()
	file.store = newChunkStore(c, file.readTarget)
	file.store.isUncached, file.store.loadSource = options.Uncached, newLoadSource(link, options)
	if options.Write {
		file.draftID = c.drafts.lastDraftID.Add(1)
	}
	return file
}

// adoptVersion replaces the content with the version of entry, and takes over its pin.
func (f *File) adoptVersion(entry *Entry) {
	if f.content != nil {
		f.content.Close()
	}
	f.content = f.client.buffers.NewBuffer(f.store, entry.Inode.GetVersion())
	f.contentVersionID = entry.Inode.GetVersion().GetId()
	f.pendingAttributes, f.writeError, f.commitError, f.failedSaves, f.unkeptSave = nil, nil, nil, nil, nil
	f.setBase(entry)
	f.setPin(getPin(entry.Inode))
	f.releaseRetainedPins()
	if !f.options.Write && entry.allowed.Contains(f.client.options.Site.Location()) {
		f.store.rememberChunks(entry.Inode.GetVersion().GetChunks()...)
	}
}

func (f *File) setBase(entry *Entry) {
	f.base, f.inode, f.committedChangeTime = entry, copyAttributes(entry.Inode), entry.Inode.GetChangeTime()
	f.store.inode.Store(uint64(entry.ID()))
	f.store.allowed.Store(uint64(entry.allowed))
}

func (f *File) setPin(pin metaclient.Pin) {
	if f.pin.Inode != 0 {
		f.client.pins.Remove(f.pin)
	}
	f.pin = pin
}

func (f *File) isDirty() bool {
	return !f.isAbandoned && !f.isClosed && !f.truncation.isTruncated() && (f.base == nil || f.pendingAttributes != nil || f.content.IsChanged())
}

// isDeleted reports whether this client has removed the last name of the file.
func (f *File) isDeleted() bool {
	return f.isUnlinked && (f.base == nil || f.inode.GetLinkCount() == 0)
}

// resizeVersion describes uncommitted content of the given size that is based on version.
func resizeVersion(version *pb.Version, size int64) *pb.Version {
	return &pb.Version{Id: version.GetId(), Number: version.GetNumber(), Size: uint64(size)}
}

// publishState makes the changes made under the exclusive lock visible to lookups.
func (f *File) publishState() {
	entry := &Entry{Link: f.link, Inode: copyAttributes(f.inode), DraftID: f.draftID}
	if f.base != nil {
		entry.Inode.Version, entry.allowed, entry.index = f.base.Inode.GetVersion(), f.base.allowed, f.base.index
	}
	if version := entry.Inode.GetVersion(); f.base == nil || f.content.IsChanged() || version.GetId() != f.contentVersionID || int64(version.GetSize()) != f.content.Size() {
		entry.Inode.Version = resizeVersion(version, f.content.Size())
	}
	var key draftKey
	if f.options.Write {
		entry.Committed = f.base
		if !f.options.Hidden && !f.isFinished && !f.isAbandoned && !f.isClosed {
			key.inode = entry.ID()
			if f.base == nil && !f.isUnlinked {
				key.unnamedLink = f.link
			}
		}
	}
	f.state.Store(&draftState{
		entry: entry, isNamed: f.base != nil, isDirty: f.isDirty(), replacesContent: f.content.IsChanged(), contentVersionID: f.contentVersionID,
		isRewritten: f.content.IsRewritten(), canMerge: f.canMerge(),
		committedChangeTime: f.committedChangeTime, pendingAttributes: proto.CloneOf(f.pendingAttributes), failedSave: f.getWholeFailedSave(),
	})
	f.updateSavedCount()
	if key != f.tableKey {
		if link := f.tableKey.unnamedLink; link.Parent != 0 {
			f.client.nameChanges.recordChange(link)
		}
		f.client.drafts.moveDraft(f, f.tableKey, key)
		f.tableKey = key
	}
}

// GetEntry returns the file as its own writes have left it, without a round trip.
func (f *File) GetEntry() *Entry { return f.getEntry(f.state.Load()) }

func (f *File) getEntry(state *draftState) *Entry {
	observed := f.observedInode.Load()
	if observed == nil || !state.isOlderThan(observed) {
		return state.entry
	}
	entry := *state.entry
	entry.Inode = state.mergeAttributes(observed)
	return &entry
}

// getWholeFailedSave returns the failed save that has all uncommitted changes, or nil.
func (f *File) getWholeFailedSave() *failedsave.Save {
	if f.commitError == nil || len(f.failedSaves) == 0 {
		return nil
	}
	return f.failedSaves[len(f.failedSaves)-1]
}

// IsDirty reports whether Sync has anything to commit.
func (f *File) IsDirty() bool { return f.state.Load().isDirty && !f.truncation.isTruncated() }

// IsRewritten reports whether the file has an uncommitted change other than an append.
func (f *File) IsRewritten() bool { return f.state.Load().isRewritten }

// ReadAt returns fewer bytes than len(buffer) only at the end of the file, with a nil error.
func (f *File) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.isClosed {
		return 0, fs.ErrClosed
	}
	if f.backlog != nil {
		return f.backlog.ReadAt(ctx, buffer, offset)
	}
	total := 0
	for piece := range slices.Chunk(buffer, core.MaxChunkSize) { // Read-ahead overlaps the pieces of a large read.
		if f.base != nil && !f.options.Uncached && !f.content.IsRewritten() && offset >= 0 {
			f.readAhead.RecordRead(f.base.toReadAheadFile(), offset+int64(total), int64(len(piece)))
		}
		count, err := f.content.ReadAt(ctx, piece, offset+int64(total))
		if err != nil {
			return 0, err
		}
		total += count
	}
	return total, nil
}

// FindData implements SEEK_DATA. It returns false if no data is at or after offset.
func (f *File) FindData(offset int64) (int64, bool) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if !f.backlog.IsEmpty() { // Holes may be reported as data.
		return offset, offset >= 0 && offset < f.backlog.Size()
	}
	return f.content.FindData(offset)
}

// FindHole implements SEEK_HOLE. It returns false if offset is outside the file.
func (f *File) FindHole(offset int64) (int64, bool) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if !f.backlog.IsEmpty() {
		return f.backlog.Size(), offset >= 0 && offset < f.backlog.Size()
	}
	return f.content.FindHole(offset)
}

// WriteAt writes data at offset. It blocks while uploads lag behind.
func (f *File) WriteAt(ctx context.Context, data []byte, offset int64) error {
	return f.changeContent(ctx, content.Change{Kind: content.KindWrite, Offset: offset, Data: data})
}

// WriteMappedPages is WriteAt for whole pages of a shared mapping.
func (f *File) WriteMappedPages(ctx context.Context, data []byte, offset int64) error {
	return f.changeContent(ctx, content.Change{Kind: content.KindWrite, Offset: offset, Data: data, IsMapped: true})
}

// Append writes data at the end of the file. If appends are the only writes since
// the last commit, the owner appends them to whichever version is current then.
func (f *File) Append(ctx context.Context, data []byte) error {
	return f.changeContent(ctx, content.Change{Kind: content.KindAppend, Data: data})
}

// AppendPart is Append for data that may be followed by more of the same call. No commit starts
// while isInProgress returns true, so no other client's append can split that call. It gets the age of data, and how long the commit has waited.
func (f *File) AppendPart(ctx context.Context, data []byte, isInProgress func(age, waitTime time.Duration) bool) error {
	change := f.saveBeforeMixing(ctx, content.Change{Kind: content.KindAppend, Data: data})
	f.mutex.Lock()
	defer f.mutex.Unlock()
	err := f.applyOrDeferChange(ctx, change)
	if appendTime := time.Now(); err == nil {
		f.isAppendInProgress = func(waitTime time.Duration) bool { return isInProgress(time.Since(appendTime), waitTime) }
	}
	return err
}

// Truncate sets the size of the file.
func (f *File) Truncate(ctx context.Context, size int64) error {
	return f.changeContent(ctx, content.Change{Kind: content.KindTruncate, Offset: size})
}

// PunchHole zeroes a range without changing the size.
func (f *File) PunchHole(ctx context.Context, offset, length int64) error {
	return f.changeContent(ctx, content.Change{Kind: content.KindPunchHole, Offset: offset, Length: length})
}

// changeContent applies change. A failure other than a refusal of its arguments also fails every later commit, as does
// a write past the size limit: applications ignore write errors, and their incomplete file must not replace a complete one.
func (f *File) changeContent(ctx context.Context, change content.Change) error {
	change = f.saveBeforeMixing(ctx, change)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.applyOrDeferChange(ctx, change)
}

func (f *File) applyOrDeferChange(ctx context.Context, change content.Change) error {
	defer func() { f.isAppendInProgress = nil }()
	if isDeferred, err := f.tryDeferChange(change); isDeferred {
		return err
	}
	if err := f.waitForCommit(context.WithoutCancel(ctx)); err != nil {
		return err
	}
	defer f.publishState()
	return f.applyChange(ctx, change)
}

func (f *File) applyChange(ctx context.Context, change content.Change) error {
	f.truncation.changeCount.Add(1)
	return f.applyCountedChange(ctx, change)
}

func (f *File) applyCountedChange(ctx context.Context, change content.Change) error {
	f.appliedCount, f.truncation.lastDraftID = f.GetChangeCount(), f.client.drafts.lastDraftID.Load()
	switch {
	case f.isClosed:
		return fs.ErrClosed
	case !f.options.Write:
		return core.Errorf(core.KindPermission, "%q is not open for writing", f.link.Name)
	case f.writeError != nil:
		return f.writeError
	}
	change, err := f.refreshStaleBytes(ctx, change)
	if err == nil {
		err = f.applyTrackedChange(ctx, change)
	}
	if err == nil {
		f.store.recordWrite(len(change.Data))
		err = f.checkWriteQuotas(ctx, len(change.Data))
	}
	if kind := core.GetKind(err); kind == core.KindInvalid || kind == core.KindTooLarge && len(change.Data) == 0 {
		return err
	}
	f.writeError, f.commitError, f.wasLockHeld = err, nil, f.wasLockHeld || f.client.locks.HoldsAnyLock()
	f.live.isSaved = false
	if f.pendingAttributes == nil {
		f.pendingAttributes = &pb.AttributeChange{}
	}
	now := time.Now().UnixNano()
	f.pendingAttributes.ModifyTime, f.inode.ModifyTime, f.inode.ChangeTime = &now, now, now
	return err
}

// Close commits the file like Sync, and frees it even if that fails.
func (f *File) Close(ctx context.Context) error {
	saveContext, cancel := f.store.withSaveTimeout(ctx)
	defer cancel()
	f.lock()
	defer f.publishAndUnlock()
	if f.isClosed {
		return fs.ErrClosed
	}
	err := f.commitDraft(saveContext)
	f.cancelReservation(ctx)
	f.releaseResources()
	return err
}

// FinishWriting is Close for a file that is still being read. Lookups no longer show it.
func (f *File) FinishWriting(ctx context.Context) {
	saveContext, cancel := f.store.withSaveTimeout(ctx)
	defer cancel()
	f.lock()
	defer f.publishAndUnlock()
	if f.isClosed {
		return
	}
	if f.commitDraft(saveContext) != nil { // The failed save has the changes.
		f.isAbandoned = true
	}
	f.isFinished, f.isUnlinked = true, f.isUnlinked || f.base == nil
	f.publishState()
	f.cancelReservation(ctx)
}

func (f *File) releaseResources() {
	f.isClosed = true
	f.readAhead.Stop()
	f.dropStaleContent()
	f.content.Close()
	f.setPin(metaclient.Pin{})
	f.releaseSourcePins()
	f.releaseRetainedPins()
}
