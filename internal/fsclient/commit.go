package fsclient

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// reissueDelay separates the reissues of a commit while this site has not yet
// applied the change that made the owner refuse it.
const reissueDelay = 10 * time.Millisecond

const pathQueryTimeout = 500 * time.Millisecond

// maxOpenObservationAge is how long what an open saw can stand in for the barrier of a commit.
const maxOpenObservationAge = 250 * time.Millisecond

// The methods in this file need File.operations, and either File.mutex or a backlog.

// takeOpenObservation returns what a recent open saw, at most once, or nil. If the file or
// the policy has changed since, the owner refuses the commit, which then observes again.
func (f *File) takeOpenObservation() *observation {
	age := time.Since(f.openTime)
	if f.openTime = (time.Time{}); f.options.Path == "" || age > maxOpenObservationAge || f.isUnlinked || f.content.ReusesChunks() {
		return nil
	}
	objective, err := f.client.evaluatePolicy([]string{f.options.Path}, f.content.Size())
	if err != nil || objective.SiteDurability {
		return nil
	}
	return &observation{current: f.base, path: f.options.Path, objective: objective}
}

func (f *File) observeTarget(ctx context.Context) (*observation, error) {
	if observed := f.takeOpenObservation(); observed != nil {
		return observed, nil
	}
	if f.base == nil {
		return f.client.observeName(ctx, f.link, f.content.Size(), f.content.ReusesChunks())
	}
	return f.client.observeInode(ctx, f.base.ID(), f.link, f.content.Size(), f.content.ReusesChunks())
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
	if f.needsCommit() {
		if failed := f.attemptCommit(ctx); failed != nil {
			f.keepFailedSave(context.WithoutCancel(ctx), failed)
		}
	}
	return f.getCommitError()
}

// attemptCommit returns nil on success. Otherwise it sets commitError, and returns the argument of keepFailedSave.
func (f *File) attemptCommit(ctx context.Context) *pb.PendingSave {
	startTime := time.Now()
	attempt := &save{store: f.store, content: f.content, request: f.buildRequest(f.contentVersionID), checkLease: f.checkLocks}
	if err := f.commitWhileWaiting(ctx, attempt); err != nil {
		if cause := context.Cause(ctx); cause != nil {
			err = core.Errorf(core.GetKind(cause), "%w: %w", cause, err)
		}
		failed := f.describeFailure(context.WithoutCancel(ctx), attempt, err)
		if attempt.requestID != nil && !f.content.IsRewritten() && f.content.IsChanged() {
			f.failedAppendCount.Add(1)
		}
		f.commitError = fmt.Errorf("save %q: %w", failed.GetPath(), err)
		return failed
	}
	f.client.failedSaves.supersedeRecords(f.failedSaveID, f.link)
	f.failedSaveID = ""
	commitDuration.Observe(time.Since(startTime).Seconds())
	return nil
}

// commitWhileWaiting commits against the version that is current now. A conflict
// is reissued only here, while the caller waits: a commit that is delayed past
// the caller's timeout can therefore never replace a later save.
func (f *File) commitWhileWaiting(ctx context.Context, attempt *save) error {
	for err := f.writeError; ; err = core.Sleep(ctx, reissueDelay) {
		if err != nil {
			return err
		}
		observed, err := f.store.refreshObservation(ctx)
		if core.GetKind(err) == core.KindTimeout && ctx.Err() == nil {
			continue // The site's meta nodes may return within save_timeout.
		}
		if core.IsNotFound(err) && f.isUnlinked {
			return nil // As in POSIX, writes to a file that this client deleted are lost with it.
		}
		if core.IsNotFound(err) {
			observed, err = f.observeAsNewFile(ctx)
		}
		if err != nil {
			return err
		}
		if f.base == nil && observed.current != nil && uint64(observed.current.ID()) == f.inode.GetId() {
			f.base = observed.current // Another draft, or a commit in doubt, created it.
		}
		attempt.request = f.buildRequest(observed.getVersion().GetId())
		result, err := attempt.commitContent(ctx)
		if err == nil {
			f.adoptCommit(attempt.request, result)
			return nil
		}
		if core.GetKind(err) != core.KindConflict && !core.IsNotFound(err) {
			return err
		}
	}
}

// observeAsNewFile handles a file that another client deleted or replaced while
// it was open. An overwrite or an append then saves a new file under the name
// that was opened; a partial change has lost its meaning, and fails.
func (f *File) observeAsNewFile(ctx context.Context) (*observation, error) {
	deletedError := core.Errorf(core.KindConflict, "the file or its directory was deleted by another client while it was open")
	if f.base == nil || f.link.Parent == 0 || (f.content.IsRewritten() && !f.options.Truncate) {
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
	f.adoptName(result)
	f.pendingAttributes = nil
}

// adoptName makes the inode in the result of a commit the file's base.
func (f *File) adoptName(result *pb.MutationResult) {
	f.setBase(&Entry{Link: f.link, Inode: result.GetInode(), allowed: f.store.allowed})
	f.initialAttributes, f.hasReservation = nil, false
	pin := metaclient.Pin{Inode: f.base.ID(), VersionNumber: cmp.Or(result.GetVersionNumber(), result.GetInode().GetVersion().GetNumber())}
	f.client.pins.Add(pin)
	f.setPin(pin)
}

// describePath returns the file's path or, if that cannot be read promptly, its name.
func (f *File) describePath(ctx context.Context) string {
	if f.store.observed != nil {
		return f.store.observed.path
	}
	ctx, cancel := context.WithTimeout(ctx, pathQueryTimeout)
	defer cancel()
	path, _ := f.client.GetPath(ctx, f.link)
	return cmp.Or(path, f.link.Name)
}

func (f *File) describeFailure(ctx context.Context, attempt *save, cause error) *pb.PendingSave {
	record := &pb.PendingSave{
		Path: []byte(f.describePath(ctx)), Link: f.link.encode(), Error: core.EncodeError(cause), Time: time.Now().UnixNano(),
		Commit: attempt.request, RequestId: attempt.requestID, BlocksRename: true,
	}
	if core.GetKind(cause) == core.KindLeaseEnded && attempt.requestID == nil {
		record.Commit.BaseVersionId = f.contentVersionID // A retry must not undo the work of the lock's next holder.
	}
	if f.writeError != nil {
		record.Commit = nil // The content is incomplete.
	}
	return record
}

// keepFailedSave stores record with the bytes of the commit that failed.
func (f *File) keepFailedSave(ctx context.Context, record *pb.PendingSave) {
	failedSaveCount.Inc()
	id := f.client.failedSaves.addRecord(ctx, record, f.content, f.failedSaveID)
	if f.failedSaveID = id; record.GetRequestId() != nil {
		f.isCreationInDoubt = true
		if f.content.MarkInDoubt(); !f.content.IsRewritten() {
			f.failedSaveID = "" // Only its retry can append this suffix exactly once.
		}
	}
}
