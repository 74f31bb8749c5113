package fsclient

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A live file is saved periodically while it is open. Such an intermediate version is not retained,
// so the file stays dirty, and its close or fsync saves a version that is.

const (
	// siteLiveSaveRate is a site's budget of intermediate saves per second. It gives
	// maxLiveSaveInterval at 3,000 open files: a site's share of 18,000 tasks.
	siteLiveSaveRate = 50
	// MinLiveSaveInterval is the interval while few live files are open.
	MinLiveSaveInterval = 2 * time.Second
	maxLiveSaveInterval = time.Minute

	// compactionInterval is the number of intermediate appends, each of which adds a chunk, between two compactions.
	compactionInterval = 64
)

// liveState is guarded like File.content.
type liveState struct {
	expectsGrowth atomic.Bool
	savedCount    atomic.Uint64 // The GetChangeCount of the latest intermediate save.
	isSaved       bool          // The content has not changed since an intermediate save.
	endsWithWrite bool          // The latest change was neither an append nor a truncation.
	appendCount   int           // Since the last compaction.
}

func computeLiveSaveInterval(siteFileCount uint64) time.Duration {
	return min(max(time.Duration(min(siteFileCount, 1<<32))*time.Second/siteLiveSaveRate, MinLiveSaveInterval), maxLiveSaveInterval)
}

// ReportLiveFiles tells the site how many live files the client has open, and returns the interval of their saves.
func (c *Client) ReportLiveFiles(count int) time.Duration {
	return computeLiveSaveInterval(c.lease.Load().ExchangeLiveFileCount(uint32(count)))
}

// ListPaths returns every path of a file whose name is committed.
func (f *File) ListPaths(ctx context.Context) ([]string, error) {
	entry := f.GetEntry()
	observed, err := f.client.readTargetByInode(ctx, entry.ID(), entry.Link, 0, false)
	if err != nil {
		return nil, err
	}
	return append(observed.otherPaths, observed.path), nil
}

// ExpectGrowth makes writes at the end of the file start a new chunk after each commit, so that they need no volume.
func (f *File) ExpectGrowth() { f.live.expectsGrowth.Store(true) }

// trackLiveChange precedes each change of the content. An append does not repeat an overwrite that an intermediate save has committed.
func (f *File) trackLiveChange(change content.Change) {
	if change.Kind == content.KindAppend && f.live.isSaved {
		f.content.MarkAppended()
	}
	if change.Kind != content.KindAppend {
		f.repeatUnkeptContent()
	}
	f.live.endsWithWrite = change.Kind != content.KindAppend && change.Kind != content.KindTruncate
}

// repeatUnkeptContent keeps a rewritten file so, even if its save in doubt turns out to be committed.
func (f *File) repeatUnkeptContent() {
	if f.unkeptSave != nil {
		f.unkeptSave.precedesOnlyAppends = false
	}
}

// prepareGrowth precedes each change of the content.
func (f *File) prepareGrowth(change content.Change) {
	if f.live.expectsGrowth.Load() && change.Kind == content.KindWrite && change.Offset >= f.content.Size() {
		f.content.ExpectGrowth()
	}
}

// canCompact is false during a doubt, after which the appended suffix may be committed alone.
func (f *File) canCompact() bool { return !f.canMerge() && f.unkeptSave == nil }

// compactGrownContent precedes a commit. After a failure the content merely has more chunks.
func (f *File) compactGrownContent(ctx context.Context) {
	if f.live.expectsGrowth.Load() && f.content.IsRewritten() && f.canCompact() {
		_ = f.content.CompactSegments(ctx)
	}
}

// markIntermediate also keeps the bytes out of the inline budget, which manifests need.
func (s *save) markIntermediate() {
	s.state.Commit.Version.Intermediate, s.isInlineRefused = true, true
}

// SaveIntermediate commits the changes since its last call as an intermediate version. It does nothing
// below cluster version 3. A failure is no failed save: the changes remain for the next commit.
func (f *File) SaveIntermediate(ctx context.Context) error {
	if f.client.meta.GetClusterVersion() < core.ClusterVersion3 {
		return nil
	}
	ctx, cancel := f.withOutageProbe(ctx)
	defer cancel()
	if err := f.lockWithContext(ctx); err != nil {
		return err
	}
	f.adoptRetriedSaves()
	if !f.needsCommit() || f.live.isSaved || len(f.failedSaves) > 0 {
		f.publishAndUnlock()
		return nil
	}
	f.content.ExpectGrowth()
	f.backlog = f.content.NewBacklog()
	f.mutex.Unlock()
	defer f.applyBacklogAndUnlock(context.WithoutCancel(ctx))
	if f.content.IsRewritten() {
		return f.saveIntermediateContent(ctx)
	}
	return f.saveIntermediateSuffix(ctx)
}

func (f *File) saveIntermediateContent(ctx context.Context) error {
	if f.canMerge() {
		return f.commitIntermediate(ctx)
	}
	if f.canCompact() {
		if err := f.content.CompactSegments(ctx); err != nil {
			return err
		}
	}
	earlier := f.unkeptSave
	err := f.commitIntermediate(ctx)
	if f.unkeptSave != nil && f.unkeptSave != earlier {
		f.unkeptSave.precedesOnlyAppends = !f.live.endsWithWrite
	}
	// An overwriter's last close wins, whole, also if it adds nothing. That of an appender must keep other clients' appends.
	if f.live.endsWithWrite {
		f.content.MarkRewritten()
	}
	return err
}

func (f *File) saveIntermediateSuffix(ctx context.Context) error {
	if err := f.commitIntermediate(ctx); err != nil {
		return err
	}
	f.live.appendCount++
	// Without a contentVersionID the version has the appends of another client, whose open file names these chunks.
	if f.live.appendCount < compactionInterval || f.contentVersionID == 0 || f.content.IsChanged() {
		return nil
	}
	f.live.appendCount = 0
	return f.compactChunks(ctx)
}

func (f *File) commitIntermediate(ctx context.Context) error {
	attempt := f.sealDraft()
	attempt.markIntermediate()
	if err := f.runSave(ctx, attempt); err != nil {
		f.rememberUnkeptSave(attempt.state)
		return err
	}
	f.live.isSaved, f.pendingAttributes = true, &pb.AttributeChange{}
	return nil
}

// compactChunks commits the content, which is the current version, again in fewer chunks.
func (f *File) compactChunks(ctx context.Context) error {
	attempt := f.client.sealRewrite(f.store, f.base.Inode)
	defer attempt.content.Close()
	attempt.markIntermediate()
	if err := attempt.content.CompactSegments(ctx); err != nil {
		return err
	}
	result := attempt.runMachine(ctx, pendingsave.FixedBase)
	if result.Outcome == pendingsave.Committed {
		f.content.AdoptChunks(attempt.content)
		f.adoptCommit(attempt.state.GetCommit(), result.Commit)
	}
	return result.Err
}
