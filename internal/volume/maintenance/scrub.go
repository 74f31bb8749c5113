package maintenance

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/store"
)

const (
	// scrubRate reads 10 TB in four days.
	scrubRate        = 32 << 20
	scrubPauseFactor = 3
	minScrubPause    = time.Minute

	segmentCheckPause = 15 * time.Second
)

// RunScrubs repeats ScrubDisk until ctx ends.
func (r *Repairer) RunScrubs(ctx context.Context) {
	for pause := minScrubPause; core.Sleep(ctx, pause) == nil; {
		start := time.Now()
		reportPass(ctx, "scrub", r.ScrubDisk(ctx))
		pause = max(scrubPauseFactor*time.Since(start), minScrubPause)
	}
}

// ScrubDisk reads every copy, which schedules the repair of corrupt ones. It resumes after a restart.
func (r *Repairer) ScrubDisk(ctx context.Context) error {
	cursorPath := filepath.Join(r.Node.DataDirectory, "scrub-cursor")
	cursor, err := os.ReadFile(cursorPath)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	limiter := rate.NewLimiter(scrubRate, core.MaxChunkSize)
	err = r.scanInventory(ctx, cursor, func(infos []store.Info) error {
		for _, info := range infos {
			if err := limiter.WaitN(ctx, max(info.GetDataLength(), core.BlockSize)); err != nil {
				return err
			}
			_, _ = r.restorer.ReadCopy(info.DescribeChunk(), info.Fragment)
		}
		return os.WriteFile(cursorPath, infos[len(infos)-1].ID[:], 0o600)
	})
	if err != nil {
		return err
	}
	return os.RemoveAll(cursorPath)
}

// runSegmentChecks schedules the repair of the copies whose segment file is missing, at the start and then periodically.
func (r *Repairer) runSegmentChecks(ctx context.Context) {
	for pause := time.Duration(0); core.Sleep(ctx, pause) == nil; {
		start := time.Now()
		infos, err := r.Store.ListCopiesWithoutFile(maxRepairCount)
		for _, info := range infos {
			if ctx.Err() == nil && !r.IsCorrupt(info.GetKey()) {
				_, _ = r.restorer.ReadCopy(info.DescribeChunk(), info.Fragment) // Its failure schedules the repair.
			}
		}
		reportPass(ctx, "segment_check", err)
		pause = max(scrubPauseFactor*time.Since(start), segmentCheckPause)
	}
}
