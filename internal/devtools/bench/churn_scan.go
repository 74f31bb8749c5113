package bench

import (
	"context"
	"fmt"
	"math"
	"path"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	churnScanInterval    = 200 * time.Millisecond
	churnScanConcurrency = 32
	// churnScanRate, in files per second, applies while latency is measured, so that the scan loads every phase alike.
	churnScanRate = 50_000
)

// alignmentScan reads the namespace like any client, and shares no code with placement.
type alignmentScan struct {
	*churnRun
	phase   churnPhase
	limiter *rate.Limiter

	mutex sync.Mutex
	// pending has the directories that have not been read yet; misaligned, those to read again.
	pending, misaligned           []scannedDirectory
	alignedCount, misalignedCount int
}

type scannedDirectory struct {
	id   core.InodeID
	path string
}

// waitForAlignment scans a tree, and then its misaligned directories until none is left. It fails if
// it sees a version in fewer than two failure domains, or if no file becomes aligned for two timeouts.
func (r *churnRun) waitForAlignment(ctx context.Context, directory string, phase churnPhase, filesPerSecond rate.Limit) error {
	root, err := r.meta.ResolvePath(ctx, directory, false)
	if err != nil {
		return err
	}
	scan := alignmentScan{churnRun: r, phase: phase, misaligned: []scannedDirectory{{core.InodeID(root.Inode.GetId()), directory}}}
	scan.limiter = rate.NewLimiter(filesPerSecond, churnDirectorySize)
	lowestCount, progressTime := math.MaxInt, time.Now()
	for err == nil {
		startTime := time.Now()
		if err := scan.runPass(ctx); err != nil || scan.misalignedCount == 0 {
			return err
		}
		r.reportProgress(scan.alignedCount, phase.name)
		if scan.misalignedCount < lowestCount {
			lowestCount, progressTime = scan.misalignedCount, time.Now()
		} else if startTime.Sub(progressTime) > 2*r.options.Load.Timeout {
			return fmt.Errorf("%d files stay misaligned, some of them in %s", scan.misalignedCount, scan.misaligned[0].path)
		}
		err = core.Sleep(ctx, churnScanInterval)
	}
	return err
}

func (s *alignmentScan) runPass(ctx context.Context) error {
	s.pending, s.misaligned, s.misalignedCount = s.misaligned, nil, 0
	for len(s.pending) > 0 {
		level := s.pending
		s.pending = nil
		scans, ctx := errgroup.WithContext(ctx)
		scans.SetLimit(churnScanConcurrency)
		for _, directory := range level {
			scans.Go(func() error { return s.scanDirectory(ctx, directory) })
		}
		if err := scans.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (s *alignmentScan) scanDirectory(ctx context.Context, directory scannedDirectory) error {
	required := core.NewLocationSet(s.meta.Site().Location())
	if core.IsWithin(directory.path, s.getPath(churnMatchedDirectory)) {
		required = s.phase.required
	}
	var subdirectories []scannedDirectory
	var alignedCount, misalignedCount int
	for entry, err := range s.meta.ListAll(ctx, directory.id, false) {
		if err != nil {
			return err
		}
		if core.IsDirectory(entry.GetInode()) {
			subdirectories = append(subdirectories, scannedDirectory{core.InodeID(entry.GetInode().GetId()), path.Join(directory.path, string(entry.GetName()))})
		}
		for _, chunk := range entry.GetInode().GetVersion().GetChunks() {
			switch locations := core.GetLocations(chunk); {
			case !locations.SurvivesSiteLoss():
				return fmt.Errorf("%s/%s is in fewer than two failure domains: locations %b", directory.path, entry.GetName(), locations)
			case locations&required == required && locations.Len() == 2 && !locations.Contains(core.LocationInline):
				alignedCount++
			default:
				misalignedCount++
			}
		}
	}
	if err := s.limiter.WaitN(ctx, min(alignedCount+misalignedCount, churnDirectorySize)); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending = append(s.pending, subdirectories...)
	s.misalignedCount += misalignedCount
	if misalignedCount > 0 {
		s.misaligned = append(s.misaligned, directory)
	} else {
		s.alignedCount += alignedCount
	}
	return nil
}
