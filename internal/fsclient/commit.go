package fsclient

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/failpoint"
	"github.com/tallowmere/shotfs/internal/fsclient/failedsave"
	"github.com/tallowmere/shotfs/internal/fsclient/locks"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxOpenObservationAge is how long a commit may reuse the lookup result of the open instead of passing a barrier.
const maxOpenObservationAge = 250 * time.Millisecond

// The methods in this file need File.operations, and either File.mutex or a backlog.

// takeOpenObservation returns the lookup result of a recent open, at most once, or nil. If the file or
// the policy has changed since, the owner refuses the commit, which then reads its target again.
func (f *File) takeOpenObservation() *observation {
	age := time.Since(f.openTime)
	f.openTime = (time.Time{})
	if f.options.Path == "" || age > maxOpenObservationAge || f.isUnlinked || f.content.ReusesChunks() {
		return nil
	}
	objective, err := f.client.evaluatePolicy([]string{f.options.Path}, f.content.Size())
	if err != nil || objective.SiteDurability {
		return nil
	}
	return &observation{current: f.base, path: f.options.Path, objective: objective}
}

func (f *File) readTarget(ctx context.Context) (*observation, error) {
	if observed := f.takeOpenObservation(); observed != nil {
		return observed, nil
	}
	if f.base == nil {
		return f.client.readTargetByName(ctx, f.link, f.content.Size(), f.content.ReusesChunks())
	}
	return f.client.readTargetByInode(ctx, f.base.ID(), f.link, f.content.Size(), f.content.ReusesChunks())
}

func (f *File) needsCommit() bool {
	return f.commitError == nil && f.isDirty() && (!f.isUnlinked || f.base != nil)
}

func (f *File) getCommitError() error {
	if f.isAbandoned {
		return nil
	}
	return f.commitError
}

// commitDraft commits the file if necessary. The caller has started the save timeout.
func (f *File) commitDraft(ctx context.Context) error {
	f.adoptRetriedSaves()
	if f.needsCommit() {
		if failed := f.attemptCommit(ctx); failed != nil {
			f.keepFailedSave(context.WithoutCancel(ctx), failed)
		}
	}
	return f.getCommitError()
}

// attemptCommit returns nil on success. Otherwise it sets commitError, and returns the argument of keepFailedSave.
func (f *File) attemptCommit(ctx context.Context) *failedsave.Save {
	f.compactGrownContent(ctx)
	startTime, attempt := time.Now(), f.sealDraft()
	if err := f.runSave(ctx, attempt); err != nil {
		return f.recordFailure(context.WithoutCancel(ctx), attempt.state, err)
	}
	commitDuration.Observe(time.Since(startTime).Seconds())
	return nil
}

// sealDraft returns the save of the uncommitted changes.
func (f *File) sealDraft() *save {
	f.wasLockHeld = f.wasLockHeld || f.client.locks.HoldsAnyLock()
	attempt := f.client.sealSave(f.store, f.content, f.buildRequest(0))
	attempt.checkLease = f.checkLocks
	f.allowChunkMerge(attempt)
	attempt.targetReader = func(ctx context.Context) (*observation, error) {
		defer f.updateTarget(attempt.state.GetCommit())
		return f.readCommitTarget(ctx)
	}
	return attempt
}

// updateTarget follows a change of base: the file may have been created or deleted since request was built.
func (f *File) updateTarget(request *pb.CommitFile) {
	current := f.buildRequest(0)
	if request.GetLink() == nil || current.GetLink() == nil { // Otherwise the machine has chosen the inode ID.
		request.Inode = current.GetInode()
	}
	request.Link, request.Mode, request.InitialAttributes = current.GetLink(), current.GetMode(), current.GetInitialAttributes()
	request.Writers = current.GetWriters()
}

// runSave commits attempt after the earlier saves of its file, while the caller waits.
func (f *File) runSave(ctx context.Context, attempt *save) error {
	failpoint.Reach("before-save")
	ctx = locks.WithAuthors(ctx, f)
	unlock, err := f.settleEarlierSaves(ctx, attempt.state)
	defer unlock()
	f.updateTarget(attempt.state.GetCommit())
	if f.base != nil { // It is the base of a save that fails before it observes the file.
		attempt.state.Commit.BaseVersionId, attempt.state.BaseVersionNumber = f.base.Inode.GetVersion().GetId(), f.base.Inode.GetVersion().GetNumber()
	}
	if err := cmp.Or(f.writeError, err); err != nil {
		return err
	}
	isRewritten, replacedSize := f.content.IsRewritten(), f.getReplacedSize()
	if result := f.commitContent(ctx, attempt); result.Outcome != pendingsave.Committed && !errors.Is(result.Err, errUnlinked) {
		return result.Err
	}
	if f.base != nil {
		f.client.drafts.commits.recordCommit(f.base)
	}
	f.removeCoveredSaves(isRewritten)
	f.truncateOlderDrafts()
	f.client.failedSaves.MarkSuperseded(core.Link(f.link), attempt.state.GetSequence(), replacedSize)
	f.wasLockHeld = false
	return nil
}

func (f *File) commitContent(ctx context.Context, attempt *save) pendingsave.Result {
	if f.canMerge() {
		return f.runMerge(ctx, attempt)
	}
	f.restrictReplacement(ctx, attempt)
	result := attempt.runMachine(ctx, pendingsave.WaitingCaller)
	if f.yieldReservation(ctx, result.Err) {
		attempt.state.Commit.Attributes = f.pendingAttributes
		result = attempt.runMachine(ctx, pendingsave.WaitingCaller)
	}
	if result.Outcome == pendingsave.Committed {
		f.adoptCommit(attempt.state.GetCommit(), result.Commit)
	}
	return result
}

// errUnlinked ends a save without a failure. As in POSIX, writes to a file that this client deleted are lost with it.
// So are appends that an intermediate save had committed before another client deleted it.
var errUnlinked = errors.New("this client has deleted the file")

func (f *File) readCommitTarget(ctx context.Context) (*observation, error) {
	observed, err := f.store.refreshObservation(ctx)
	if hasNothingNew := f.live.isSaved && !f.content.IsChanged(); core.IsNotFound(err) && (f.isUnlinked || f.concurrentRemoval.mayHaveSucceeded() || hasNothingNew) {
		return nil, errUnlinked
	}
	if core.IsNotFound(err) {
		observed, err = f.readTargetAsNewFile(ctx)
	}
	if err == nil && f.base == nil && observed.current != nil && uint64(observed.current.ID()) == f.inode.GetId() {
		f.base = observed.current // Another draft, or a commit in doubt, created it.
	}
	return observed, err
}

// readTargetAsNewFile handles a file that another client deleted or replaced while
// it was open. An overwrite or an append then saves a new file under the name
// that was opened; a partial change fails, because its base version is gone.
func (f *File) readTargetAsNewFile(ctx context.Context) (*observation, error) {
	deletedError := core.Errorf(core.KindConflict, "the file or its directory was deleted by another client while it was open")
	if f.base == nil || f.link.Parent == 0 || (f.content.IsRewritten() && !f.isOverwrite()) {
		return nil, deletedError
	}
	if err := f.checkLocks(f.client.lease.Load()); err != nil {
		return nil, err
	}
	id, err := f.client.allocateInode(ctx)
	if err != nil {
		return nil, err
	}
	f.initialAttributes, f.base, f.inode.Id = getCreationAttributes(f.inode), nil, uint64(id)
	f.isRecreated = true
	observed, err := f.store.refreshObservation(ctx)
	if core.IsNotFound(err) {
		return nil, deletedError
	}
	return observed, err
}

// getCreationAttributes returns the attributes that create a file like inode.
func getCreationAttributes(inode *pb.Inode) *pb.AttributeChange {
	return &pb.AttributeChange{Mode: new(inode.GetMode()), Uid: new(inode.GetUid()), Gid: new(inode.GetGid()), SetXattrs: inode.GetXattrs()}
}

func (f *File) buildRequest(baseVersionID uint64) *pb.CommitFile {
	request := &pb.CommitFile{
		Inode: f.inode.GetId(), BaseVersionId: baseVersionID, Attributes: f.pendingAttributes, Version: &pb.Version{Id: core.NewVersionID()},
	}
	request.Writers = f.listWriters()
	if f.base == nil {
		request.Link, request.InitialAttributes = f.link.encode(), f.initialAttributes
		if f.isCreationInDoubt {
			request.Inode = 0
		}
	}
	switch {
	case f.base == nil && f.hasReservation:
		request.Mode = pb.CommitMode_COMMIT_MODE_EXCLUSIVE
	case f.content.IsRewritten():
		request.Mode = pb.CommitMode_COMMIT_MODE_REPLACE
	case f.base == nil && !f.content.IsChanged():
		request.Mode = pb.CommitMode_COMMIT_MODE_CREATE_OR_JOIN
	default:
		request.Mode = pb.CommitMode_COMMIT_MODE_APPEND
	}
	return request
}

// adoptCommit makes the result of request the file's base. The content stays as
// it is, although an append or a join may have produced a version with more.
func (f *File) adoptCommit(request *pb.CommitFile, result *pb.MutationResult) {
	version, isReplacement := result.GetInode().GetVersion(), request.GetMode() == pb.CommitMode_COMMIT_MODE_REPLACE
	followsContent := result.GetVersionNumber() == f.pin.VersionNumber+1 && (f.base == nil || f.contentVersionID != 0)
	f.contentVersionID = 0
	if version.GetId() == request.GetVersion().GetId() && version.GetSize() == uint64(f.content.Size()) && (isReplacement || followsContent) {
		f.contentVersionID, version.Chunks = version.GetId(), f.content.ListCommittedChunks() // For read-ahead.
	}
	if f.contentVersionID == 0 && !isReplacement {
		f.retainPin()
	}
	f.adoptName(result)
	if f.contentVersionID != 0 && isReplacement { // The new pin covers all of the content.
		f.releaseRetainedPins()
	}
	f.pendingAttributes = nil
}

// adoptName makes the inode in the result of a commit the file's base.
func (f *File) adoptName(result *pb.MutationResult) {
	f.setBase(&Entry{Link: f.link, Inode: result.GetInode(), allowed: f.store.getAllowed()})
	f.initialAttributes, f.hasReservation = nil, false
	pin := metaclient.Pin{Inode: f.base.ID(), VersionNumber: cmp.Or(result.GetVersionNumber(), result.GetInode().GetVersion().GetNumber())}
	f.client.pins.Add(pin)
	f.setPin(pin)
}
