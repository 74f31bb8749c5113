package mount

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
)

// liveTickInterval is the resolution of the schedule of intermediate saves.
const liveTickInterval = fsclient.MinLiveSaveInterval / 4

// liveSchedule is the state of one draft in saveLiveFiles.
type liveSchedule struct {
	isLive              bool
	checkTime, saveTime time.Time // Of the last evaluation of isLive, and the last save.
	isSaving            atomic.Bool
}

// isLiveLocked reports whether the file of n is saved while it grows, and when its writer is killed.
// A hard-linked file matches by any name.
func (fs *fileSystem) isLiveLocked(n *node) bool {
	paths := []string{n.getPath()}
	if draft := n.getDraft(); draft != nil {
		paths = append(paths, draft.otherPaths...)
	}
	return slices.ContainsFunc(paths, fs.client.IsLivePath)
}

// mayHaveOtherPaths reports whether the file has several names, or the kernel has reached it by a path that otherPaths lacks.
func (o *openFile) mayHaveOtherPaths() bool {
	return o.file.GetEntry().Inode.GetLinkCount() > 1 || !slices.Contains(o.otherPaths, o.node.getPath())
}

// refreshOtherPaths keeps the earlier paths if the site does not answer.
func (fs *fileSystem) refreshOtherPaths(ctx context.Context, open *openFile) {
	ctx, cancel := context.WithTimeout(ctx, fsclient.MinLiveSaveInterval)
	defer cancel()
	if paths, err := open.file.ListPaths(ctx); err == nil {
		fs.runLocked(func() { open.otherPaths = paths })
	}
}

// saveLiveFiles saves each live file once per interval of the site, until ctx ends.
func (fs *fileSystem) saveLiveFiles(ctx context.Context) {
	schedules := map[*openFile]*liveSchedule{}
	for core.Sleep(ctx, liveTickInterval) == nil {
		now := time.Now()
		interval := fs.client.ReportLiveFiles(fs.updateLiveSchedules(schedules, now))
		liveSaveInterval.Set(interval.Seconds())
		for open, schedule := range schedules {
			if schedule.isLive && now.Sub(schedule.saveTime) >= interval && !schedule.isSaving.Swap(true) {
				schedule.saveTime = now
				go func() {
					defer schedule.isSaving.Store(false)
					fs.saveLiveFile(ctx, open)
				}()
			}
		}
	}
}

// updateLiveSchedules gives schedules the current drafts, and returns how many are live.
// It evaluates no rule for a file that is closed within the shortest interval, such as a frame.
func (fs *fileSystem) updateLiveSchedules(schedules map[*openFile]*liveSchedule, now time.Time) (liveCount int) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	maps.DeleteFunc(schedules, func(open *openFile, _ *liveSchedule) bool { return open.node.open != open })
	for open := range fs.drafts {
		if schedules[open] == nil {
			schedules[open] = &liveSchedule{checkTime: now, saveTime: now}
		}
		schedule := schedules[open]
		if now.Sub(schedule.checkTime) >= fsclient.MinLiveSaveInterval { // A rename or a new policy may have changed it.
			schedule.isLive, schedule.checkTime = fs.isLiveLocked(open.node), now
			if open.mayHaveOtherPaths() {
				go fs.refreshOtherPaths(fs.ctx, open)
			}
		}
		if schedule.isLive {
			liveCount++
		}
	}
	return liveCount
}

func (fs *fileSystem) saveLiveFile(ctx context.Context, open *openFile) {
	fs.getPages(open.node).WriteDirty()
	ctx = fs.withLockCheckOfProcesses(ctx, func() []uint32 { return fs.listAuthors(open) })
	if err := open.file.SaveIntermediate(ctx); err != nil && ctx.Err() == nil {
		failedLiveSaves.Inc()
		slog.Warn("cannot save a live file; its next save covers these bytes", "name", open.file.GetEntry().Link.Name, "error", err)
	}
}

// prepareLiveWrite precedes a write other than an append. One that extends a live file after a save must not need a volume.
func (fs *fileSystem) prepareLiveWrite(open *openFile) {
	open.liveCheck.Do(func() {
		fs.mutex.Lock()
		defer fs.mutex.Unlock()
		if fs.isLiveLocked(open.node) {
			open.file.ExpectGrowth()
		}
	})
}
