package bench

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// farmRun is the part of a deliverRun that is particular to MixFarm.
type farmRun struct {
	*deliverRun

	plans     []renderPlan // One for each site.
	startTime time.Time

	mutex  sync.Mutex
	saves  map[frameRange]*localSave // Of single frames.
	result farmResult
}

// localSave is this worker's save of one generation of a frame.
type localSave struct {
	finished chan struct{}
	err      error // Valid once finished is closed.
}

func newFarmRun(run *deliverRun) *farmRun {
	f := &farmRun{deliverRun: run, plans: run.listRenderPlans(), saves: map[frameRange]*localSave{}}
	f.result.Machine.Site, f.result.Machine.Index, f.result.Shots = run.worker.Site, run.worker.Index, map[string]shotOutcome{}
	return f
}

// isOwnTurn gives consecutive turns at a site to its workers in rotation.
func (f *farmRun) isOwnTurn(site *siteState, turn int) bool {
	return site.isLocal() && turn%f.worker.Count == f.worker.Index
}

func (f *farmRun) updateResult(update func(*farmResult)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	update(&f.result)
}

// getResult returns nil if f is nil.
func (f *farmRun) getResult() *farmResult {
	if f == nil {
		return nil
	}
	return &f.result
}

// renderShots saves, publishes and reads this worker's share. It returns the time from the start until its last save.
func (f *farmRun) renderShots(ctx context.Context, load schedule) time.Duration {
	f.startTime, f.result.StartTime = load.startTime, load.startTime
	var tasks sync.WaitGroup
	for _, plan := range f.plans {
		if plan.site.isLocal() {
			tasks.Go(func() {
				load.runOperations(ctx, plan.framesPerSecond, func(ctx context.Context, index int, scheduledTime time.Time) {
					f.renderFrame(ctx, plan, index, scheduledTime)
				})
			})
		}
		tasks.Go(func() { f.deliverShots(ctx, plan) })
	}
	tasks.Wait()
	return max(f.result.Machine.Saving.End, load.duration)
}

func (f *farmRun) getLocalSave(frame frameID, generation uint64) *localSave {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	key := frameRange{First: frame, Count: 1, Generation: generation}
	if f.saves[key] == nil {
		f.saves[key] = &localSave{finished: make(chan struct{})}
	}
	return f.saves[key]
}

// waitForEnd returns an error only if ctx ends first.
func (s *localSave) waitForEnd(ctx context.Context) error {
	select {
	case <-s.finished:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// renderFrame saves the site's frame with the given index, if that is this worker's. One worker
// renders all generations of a frame, so that it can keep them in order under overload.
func (f *farmRun) renderFrame(ctx context.Context, plan renderPlan, index int, scheduledTime time.Time) {
	render := plan.getRender(index / plan.shotFrameCount)
	frame := render.getFrame(index % plan.shotFrameCount)
	if !f.isOwnTurn(plan.site, frame.Number) {
		return
	}
	save, header := f.getLocalSave(frame, render.Generation), f.newFrameHeader(frame, render.Generation)
	defer close(save.finished)
	if render.Generation > 1 {
		_ = f.getLocalSave(frame, render.Generation-1).waitForEnd(ctx) // The next line tests ctx.
	}
	var times saveTimes
	if save.err = ctx.Err(); save.err == nil {
		pattern, path := drawEXRPattern(f.newFrameRandom(frame, 2), header.Size), plan.site.GetPath(frame.Number/f.worker.Count, f.getFramePath(frame))
		f.writers.runWriter(func() { times, save.err = pattern.writeFile(path, header) })
	}
	latency, end := time.Since(scheduledTime), time.Since(f.startTime)
	f.recordSave(frame, latency, times.close, save.err)
	if save.err == nil {
		plan.site.setLastFrame(frameRange{First: frame, Count: 1, Generation: render.Generation})
	}
	f.updateResult(func(result *farmResult) {
		result.Machine.Saving.addOperation(end, header.Size, save.err)
		result.Machine.SaveSteps.addSave(latency, times)
		if plan.isDelivered(index / plan.shotFrameCount) {
			result.addShotOutcome(formatShotName(render), shotOutcome{LastSave: end})
		}
	})
	f.reportProgress(index, plan.frameCount, "rendering")
}

func formatShotName(render frameRange) string {
	return fmt.Sprintf("shot-%d-%d-%d.json", render.First.Sequence, render.First.Number, render.Generation)
}

// deliverShots starts this worker's parts in each delivery when the render's last frame is due, and waits for them.
func (f *farmRun) deliverShots(ctx context.Context, plan renderPlan) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for index := range plan.countRenders() {
		if !plan.isDelivered(index) {
			continue
		}
		render, lastStart := plan.getRender(index), plan.getLastStart(index)
		if sleepUntil(ctx, f.startTime.Add(lastStart+max(minPollInterval, plan.site.GetNearestRoundTrip()))) != nil {
			return
		}
		manifestPath := filepath.Join(f.getManifestDirectory(plan.site.index, plan.site.index), formatShotName(render))
		startTask := func(task func(context.Context) shotOutcome) {
			tasks.Go(func() {
				ctx, cancel := context.WithDeadline(ctx, f.startTime.Add(lastStart+f.options.Timeout))
				defer cancel()
				outcome := task(ctx)
				outcome.LastStart, outcome.Generation = lastStart, render.Generation
				f.updateResult(func(result *farmResult) { result.addShotOutcome(formatShotName(render), outcome) })
			})
		}
		turn := plan.getDeliveryTurn(render)
		readerIndex, siteTurn := plan.chooseReader(turn, len(f.sites))
		if f.isOwnTurn(plan.site, turn) {
			startTask(func(ctx context.Context) shotOutcome {
				return shotOutcome{Verified: newSlowestResult(0, f.publishShot(ctx, plan.site, render, manifestPath))}
			})
		}
		for _, site := range f.sites {
			isReader, readerTurn := site.index == readerIndex, siteTurn
			if plan.ReadsEverywhere {
				isReader, readerTurn = site != plan.site, turn+plan.site.index
			}
			if isReader && f.isOwnTurn(site, readerTurn) {
				startTask(func(ctx context.Context) shotOutcome {
					return f.receiveShot(ctx, site, readerTurn/f.worker.Count, manifestPath)
				})
			}
		}
	}
}

// visitFrames calls visit for each frame in order, on readerCountPerMount threads, and returns the first error.
func visitFrames(frames frameRange, visit func(frameID) error) error {
	var threads errgroup.Group
	threads.SetLimit(readerCountPerMount)
	for offset := range frames.Count {
		threads.Go(func() error { return visit(frames.getFrame(offset)) })
	}
	return threads.Wait()
}

// publishShot writes the render's manifest once all its frames are saved, as a farm's manager does.
func (f *farmRun) publishShot(ctx context.Context, site *siteState, render frameRange, manifestPath string) error {
	if err := visitFrames(render, func(frame frameID) error {
		if !f.isOwnTurn(site, frame.Number) {
			return retryWhile(ctx, isWrongRead, func() error { return f.checkFrameSize(site.GetPath(0, ""), frame, render.Generation) })
		}
		save := f.getLocalSave(frame, render.Generation) // A stat would show this mount's unsaved writes.
		if err := save.waitForEnd(ctx); err != nil {
			return err
		}
		return save.err
	}); err != nil {
		return fmt.Errorf("wait for the frames of %s: %w", filepath.Base(manifestPath), err)
	}
	return writeManifest(site.GetPath(0, manifestPath), encodeManifest(manifestPath, render))
}

// receiveShot waits for a manifest, and verifies the frames that it names.
func (f *farmRun) receiveShot(ctx context.Context, site *siteState, clientIndex int, manifestPath string) shotOutcome {
	renders, err := readManifest(ctx, site.GetPath(clientIndex, ""), manifestPath)
	err = f.wrongReads.recordResult(err)
	readStartTime := time.Now()
	var byteCount int64
	for _, render := range renders {
		err = cmp.Or(err, visitFrames(render, func(frame frameID) error {
			return f.verifyFrame(ctx, site, clientIndex, frame, render.Generation)
		}))
		for offset := range render.Count {
			byteCount += f.getFrameSize(render.getFrame(offset))
		}
	}
	end := time.Since(f.startTime)
	f.updateResult(func(result *farmResult) { result.Machine.Delivering.addOperation(end, byteCount, err) })
	return shotOutcome{Verified: newSlowestResult(end, err), ReadDuration: time.Since(readStartTime)}
}

// verifyFrame reads nothing if ctx has ended. It abandons a read when ctx ends, because every worker's result waits for
// the slowest worker's load, and an overloaded mount can block a call for minutes. A wrong read is recorded even then.
func (f *farmRun) verifyFrame(ctx context.Context, site *siteState, clientIndex int, frame frameID, minGeneration uint64) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() {
		result <- f.readUntilCorrect(ctx, func() error { return f.readFrame(site, clientIndex, frame, minGeneration) })
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// lookUpNamedFrame checks that the frame which a manifest names has arrived, at the client whose directory is root.
func (f *farmRun) lookUpNamedFrame(ctx context.Context, site *siteState, root string, frames frameRange) {
	if frames.Count == 0 {
		return
	}
	f.recordRead(ctx, &f.lookup, time.Now(), func() error {
		err := f.checkFrameSize(root, frames.First, frames.Generation)
		if err == nil {
			site.recordSeenFrame(frames.First, frames.Generation)
		}
		return err
	})
}
