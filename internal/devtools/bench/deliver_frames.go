package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// auditConcurrency is the number of frames that the final verification reads at once.
	auditConcurrency = 256
	// One client verifies auditRangeLength consecutive frames, so that little of its read-ahead is wasted.
	auditRangeLength = 2048
)

// frameID identifies a frame by the index of its sequence and its number there.
type frameID struct {
	Sequence int `json:"sequence"`
	Number   int `json:"number"`
}

// frameRange is one generation of consecutive frames.
type frameRange struct {
	First      frameID `json:"first"`
	Count      int     `json:"count"`
	Generation uint64  `json:"generation"`
}

func (f frameRange) getFrame(offset int) frameID {
	return frameID{Sequence: f.First.Sequence, Number: f.First.Number + offset}
}

// shotRender is the rendering of one generation of a shot.
type shotRender struct {
	frameRange
	startedCount int // Guarded by sequence.mutex.
	savedCount   int // Guarded by siteState.mutex.
}

// sequence is a directory into which one site renders shot after shot.
type sequence struct {
	site      *siteState
	owner     int // Index of the site that owns directory.
	directory string

	mutex      sync.Mutex
	current    *shotRender
	nextNumber int
	rerenders  []frameRange // Shots that all other sites have cached, with their next generation.
}

// startFrame returns the next frame to render. Re-renders come before new shots.
func (s *sequence) startFrame(sequenceIndex, shotFrameCount int) (*shotRender, frameID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.current != nil && s.current.startedCount < s.current.Count:
	case len(s.rerenders) > 0:
		s.current, s.rerenders = &shotRender{frameRange: s.rerenders[0]}, s.rerenders[1:]
	default:
		s.current = &shotRender{frameRange: frameRange{First: frameID{sequenceIndex, s.nextNumber}, Count: shotFrameCount, Generation: 1}}
		s.nextNumber += shotFrameCount
	}
	s.current.startedCount++
	return s.current, s.current.getFrame(s.current.startedCount - 1)
}

func (s *sequence) requestRerender(shot frameRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shot.Generation++
	s.rerenders = append(s.rerenders, shot)
}

func (r *deliverRun) getFramePath(frame frameID) string {
	passName, number := "layer", frame.Number
	if r.isStudioMix() {
		passName, number = passNames[number%len(passNames)], number/len(passNames)
	}
	return filepath.Join(r.sequences[frame.Sequence].directory, fmt.Sprintf("%s%d.%07d.exr", passName, r.nameIndex, number))
}

func (r *deliverRun) getFileID(frame frameID) uint64 {
	return uint64(r.nameIndex)<<40 | uint64(frame.Sequence)<<32 | uint64(frame.Number)
}

func (r *deliverRun) newFrameHeader(frame frameID, generation uint64) contentHeader {
	header := contentHeader{RunID: r.id, FileID: r.getFileID(frame), Generation: generation, Size: r.getFrameSize(frame)}
	if r.farm != nil && generation >= rerenderGeneration {
		header.Size++ // So a stat tells the generation.
	}
	return header
}

// saveFrame renders every fourth frame into the sites' own sequences, in turn, and the rest into the last sequence.
func (r *deliverRun) saveFrame(ctx context.Context, index int, scheduledTime time.Time) {
	sequenceIndex := len(r.sites)
	if index%4 == 0 {
		sequenceIndex = index / 4 % len(r.sites)
	}
	sequence := r.sequences[sequenceIndex]
	if !sequence.site.isLocal() {
		return
	}
	if err := ctx.Err(); err != nil {
		r.frameSave.recordSample(time.Since(scheduledTime), err)
		return
	}
	shot, frame := sequence.startFrame(sequenceIndex, r.options.ShotFrameCount)
	release, err := sequence.site.claimFrame(ctx, frame)
	if err != nil {
		r.frameSave.recordSample(time.Since(scheduledTime), err)
		return
	}
	defer release()
	if r.writeFrame(frame, shot.Generation, scheduledTime) == nil {
		sequence.site.recordSavedFrame(shot, frame)
	}
	r.reportProgress(index, int(r.options.FramesPerMinute*r.options.Duration.Minutes()), "rendering")
}

// computeCloseFloor returns one round trip to the nearest site for the record and,
// unless the file is small enough to travel inside it, one before that for the bytes.
func (s Site) computeCloseFloor(size int64) time.Duration {
	if size <= core.MaxInlineSize {
		return s.GetNearestRoundTrip()
	}
	return 2 * s.GetNearestRoundTrip()
}

// writeFrame saves one frame at the site of its sequence, with its task's log if it has one.
func (r *deliverRun) writeFrame(frame frameID, generation uint64, scheduledTime time.Time) (err error) {
	// The first frames of tasks would otherwise all fall on one client.
	site, clientIndex := r.sequences[frame.Sequence].site, frame.Number
	logPath := r.getTaskLogPath(frame, generation)
	if logPath != "" {
		clientIndex /= framesPerTask
	}
	render := func() {
		var closeLatency time.Duration
		closeLatency, err = r.runSaveMethod(site.GetPath(clientIndex, r.getFramePath(frame)), frame, generation)
		r.recordSave(frame, time.Since(scheduledTime), closeLatency, err)
	}
	if logPath == "" {
		r.writers.runWriter(render)
		return err
	}
	r.writers.runWriter(func() {
		logErr := runTask(site.GetPath(clientIndex, logPath), render)
		r.task.recordSample(time.Since(scheduledTime), logErr)
	})
	return err
}

func (r *deliverRun) recordSave(frame frameID, saveLatency, closeLatency time.Duration, err error) {
	r.frameSave.recordSample(saveLatency, err)
	r.frameClose.recordSample(closeLatency, err)
	if floor := r.sequences[frame.Sequence].site.computeCloseFloor(r.getFrameSize(frame)); floor > 0 {
		r.closeOverFloor.recordSample(closeLatency-floor, err)
	}
}

// readUntilCorrect counts a wrong read and then waits for the right bytes, so that weaker systems get a delivery time too.
func (r *deliverRun) readUntilCorrect(ctx context.Context, read func() error) error {
	err := r.wrongReads.recordResult(read())
	if isWrongRead(err) {
		err = retryWhile(ctx, isWrongRead, read)
	}
	return cmp.Or(err, ctx.Err())
}

// readFrame verifies a frame at site. It must be at least as new as minGeneration,
// and as whatever any client of that site saw before.
func (r *deliverRun) readFrame(site *siteState, clientIndex int, frame frameID, minGeneration uint64) error {
	newHeader := func(generation uint64) contentHeader { return r.newFrameHeader(frame, generation) }
	generation, err := verifyGeneration(site.GetPath(clientIndex, r.getFramePath(frame)), max(minGeneration, site.getSeenGeneration(frame)), newHeader)
	if err == nil {
		site.recordSeenFrame(frame, generation)
	}
	return err
}

// readFrames reads frames in order on one thread, as a player does.
func (r *deliverRun) readFrames(ctx context.Context, site *siteState, clientIndex int, frames frameRange, trace *DeliveryTrace) error {
	for offset := range frames.Count {
		startTime := time.Now()
		readFrame := func() error { return r.readFrame(site, clientIndex, frames.getFrame(offset), frames.Generation) }
		if err := r.readUntilCorrect(ctx, readFrame); err != nil {
			return err
		}
		trace.recordFrame(offset, time.Since(startTime))
	}
	return nil
}

// auditFrames verifies the last saved generation of every frame, each at one site other
// than its writer's. No manifest names these frames, so they have until the timeout to arrive.
func (r *deliverRun) auditFrames(ctx context.Context) {
	arrivalContext, cancel := context.WithTimeout(ctx, r.options.Timeout)
	defer cancel()
	generations := r.collectSavedGenerations(arrivalContext)
	var readers errgroup.Group
	readers.SetLimit(auditConcurrency)
	frames := slices.SortedFunc(maps.Keys(generations), func(a, b frameID) int { return cmp.Compare(a.Number, b.Number) })
	for index, frame := range frames {
		if ctx.Err() != nil {
			break
		}
		rangeIndex := frame.Number/auditRangeLength + r.worker.Index
		site := r.sites[(r.sequences[frame.Sequence].site.index+1+rangeIndex%max(len(r.sites)-1, 1))%len(r.sites)]
		if !site.isLocal() {
			continue
		}
		readers.Go(func() error {
			startTime := time.Now()
			err := retryWhile(arrivalContext, isDelayed, func() error { return r.auditFrame(site, rangeIndex, frame, generations[frame]) })
			r.audit.recordSample(time.Since(startTime), r.wrongReads.recordResult(err))
			return nil
		})
		r.reportProgress(index, len(frames), "verifying")
	}
	_ = readers.Wait() // The readers record their errors.
}

func (r *deliverRun) auditFrame(site *siteState, clientIndex int, frame frameID, generation uint64) error {
	if logPath := r.getTaskLogPath(frame, generation); logPath != "" {
		if err := verifyTaskLog(site.GetPath(clientIndex, logPath)); err != nil {
			return err
		}
	}
	return r.readFrame(site, clientIndex, frame, generation)
}

func (r *deliverRun) getSavedListPath(site *siteState) string {
	return filepath.Join(r.getManifestDirectory(site.index, site.index), fmt.Sprintf("saved-%d.json", r.worker.Index))
}

func (r *deliverRun) getWorkerSite() *siteState {
	return r.sites[slices.IndexFunc(r.target.Sites, Site.isLocal)]
}

// publishSavedGenerations tells the workers of other sites what to verify. A failure counts as a miss of the audit.
func (r *deliverRun) publishSavedGenerations() {
	if r.worker.Site == "" {
		return
	}
	local := r.getWorkerSite()
	var saved []frameRange
	for frame, generation := range local.savedGenerations {
		saved = append(saved, frameRange{First: frame, Count: 1, Generation: generation})
	}
	path := r.getSavedListPath(local)
	if err := writeManifest(local.GetPath(0, path), encodeManifest(path, saved...)); err != nil {
		r.audit.recordSample(0, err)
	}
}

// collectSavedGenerations returns the last saved generation of every frame. A missing list counts as a miss of the audit.
func (r *deliverRun) collectSavedGenerations(ctx context.Context) map[frameID]uint64 {
	generations := map[frameID]uint64{}
	for _, site := range r.sites {
		maps.Copy(generations, site.savedGenerations)
	}
	if r.worker.Site == "" {
		return generations
	}
	var err error
	for _, site := range r.sites {
		ranges, readError := readManifest(ctx, r.getWorkerSite().GetPath(0, ""), r.getSavedListPath(site))
		err = cmp.Or(err, r.wrongReads.recordResult(readError))
		for _, frames := range ranges {
			generations[frames.First] = frames.Generation
		}
	}
	if err != nil {
		r.audit.recordSample(0, err)
	}
	return generations
}

func isDelayed(err error) bool { return errors.Is(err, errStale) || errors.Is(err, errDangling) }
