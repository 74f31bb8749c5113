package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// Under overload, the slowest worker's load ends up to barrierTimeoutFactor timeouts after another's.
	barrierTimeoutFactor = 5
	barrierPollInterval  = 250 * time.Millisecond
	// auditShotConcurrency is the number of shots that one client verifies at once.
	auditShotConcurrency = 2
	// reportNameFormat has a worker's index and the number of its site's workers, which other sites do not know.
	reportNameFormat = "%d-of-%d.json"
)

// getReportDirectory returns the directory in which each worker of site lists the saves that failed, once its load has ended.
func (f *farmRun) getReportDirectory(site *siteState) string {
	return filepath.Join(f.getManifestDirectory(site.index, site.index), "failed-saves")
}

// auditShots waits until the load has ended on every worker. It then verifies this worker's share
// of the shots, each at a site other than its writer's. Every acknowledged save must be there.
func (f *farmRun) auditShots(ctx context.Context) {
	failedSaves, err := f.exchangeFailedSaves(ctx)
	f.result.AuditStart = time.Since(f.startTime)
	if err != nil {
		f.audit.recordSample(0, fmt.Errorf("wait for the other workers: %w", err))
		return
	}
	var shots errgroup.Group
	shots.SetLimit(auditShotConcurrency * f.target.ClientCount)
	for _, plan := range f.plans {
		generations, renders := map[frameID]uint64{}, []frameRange{}
		for index := range plan.countRenders() {
			render := plan.getRender(index)
			if render.Generation == 1 {
				renders = append(renders, render)
			}
			for offset := range render.Count {
				if frame := render.getFrame(offset); !failedSaves[frameRange{First: frame, Count: 1, Generation: render.Generation}] {
					generations[frame] = render.Generation
				}
			}
		}
		for index := 0; index < len(renders); index += plan.AuditPeriod {
			siteIndex, turn := plan.chooseReader(index/plan.AuditPeriod, len(f.sites))
			if site := f.sites[siteIndex]; f.isOwnTurn(site, turn) {
				shots.Go(func() error { return f.auditShot(ctx, site, turn/f.worker.Count, renders[index], generations) })
				f.reportProgress(index, len(renders), "verifying")
			}
		}
	}
	_ = shots.Wait() // auditShot records its errors.
}

func (f *farmRun) auditShot(ctx context.Context, site *siteState, clientIndex int, shot frameRange, generations map[frameID]uint64) error {
	return visitFrames(shot, func(frame frameID) error {
		if generations[frame] == 0 || ctx.Err() != nil {
			return nil
		}
		startTime := time.Now()
		err := f.wrongReads.recordResult(f.readFrame(site, clientIndex, frame, generations[frame]))
		f.audit.recordSample(time.Since(startTime), err)
		f.updateResult(func(result *farmResult) {
			result.Machine.Verifying.addOperation(time.Since(f.startTime), f.getFrameSize(frame), err)
		})
		return err
	})
}

// exchangeFailedSaves returns those of all workers. Each worker's report follows its saves, as a manifest does.
func (f *farmRun) exchangeFailedSaves(ctx context.Context) (map[frameRange]bool, error) {
	failedSaves, ownFailures := map[frameRange]bool{}, []frameRange{}
	for key, save := range f.saves {
		if save.err != nil {
			failedSaves[key], ownFailures = true, append(ownFailures, key)
		}
	}
	if f.worker.Site == "" {
		return failedSaves, nil
	}
	ctx, cancel := context.WithTimeout(ctx, barrierTimeoutFactor*f.options.Timeout)
	defer cancel()
	root := f.getWorkerSite().GetPath(0, "")
	ownPath := filepath.Join(f.getReportDirectory(f.getWorkerSite()), fmt.Sprintf(reportNameFormat, f.worker.Index, f.worker.Count))
	if err := writeManifest(filepath.Join(root, ownPath), encodeManifest(ownPath, ownFailures...)); err != nil {
		return nil, err
	}
	for _, site := range f.sites {
		workerCount, err := waitForReports(ctx, filepath.Join(root, f.getReportDirectory(site)))
		for index := 0; index < workerCount && err == nil; index++ {
			var failures []frameRange
			failures, err = readManifest(ctx, root, filepath.Join(f.getReportDirectory(site), fmt.Sprintf(reportNameFormat, index, workerCount)))
			for _, key := range failures {
				failedSaves[key] = true
			}
		}
		if err != nil {
			return nil, f.wrongReads.recordResult(err)
		}
	}
	return failedSaves, nil
}

// waitForReports returns the number of a site's workers, once directory has a report of each.
func waitForReports(ctx context.Context, directory string) (workerCount int, err error) {
	for {
		entries, err := os.ReadDir(directory)
		if err != nil {
			return 0, err
		}
		reportCount := 0
		for _, entry := range entries {
			if _, err := fmt.Sscanf(entry.Name(), reportNameFormat, new(int), &workerCount); err == nil && filepath.Ext(entry.Name()) == ".json" {
				reportCount++
			}
		}
		if reportCount > 0 && reportCount >= workerCount {
			return workerCount, nil
		}
		if err := sleepUntil(ctx, time.Now().Add(barrierPollInterval)); err != nil {
			return 0, fmt.Errorf("%s has %d reports: %w", directory, reportCount, err)
		}
	}
}
