package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

// Values of DeliverOptions.Mix.
const (
	// MixFarm renders each shot on many machines, in real frames that are written as OpenEXR writes them.
	MixFarm = "farm"
	// MixStudio saves and publishes as real pipelines do, in deep trees, with frames of many sizes.
	MixStudio = "studio"
	// MixPlain overwrites frames of one size in place, and renames manifests in directories of their own.
	MixPlain = "plain"
)

// The frames of MixStudio.
const (
	// StudioFrameSize is the default mean size.
	StudioFrameSize = 250_000
	// One frame in largeFramePeriod is large: 13 MB at the default mean.
	largeFramePeriod = 128
	largeFrameSize   = 13_000_000
	// One frame in saveMethodPeriod uses each method other than an overwrite in place.
	saveMethodPeriod = 8
	framesPerTask    = 8
	studioShowPath   = "shows/kestrel/seq010"
)

// Methods of saving a frame, other than in place.
const (
	saveByRename = iota
	saveAfterPlaceholder
	saveWithAttributes
)

var passNames = []string{"beauty", "diffuse", "specular", "depth"}

func (r *deliverRun) isStudioMix() bool { return r.options.Mix == MixStudio }

// applyStudioLayout puts frames 9 deep and manifests 8 to 9. Every second site renders into a
// directory of the site before it.
func (r *deliverRun) applyStudioLayout() {
	r.publishDirectory = filepath.Join(r.directory, studioShowPath, "publish/lighting")
	for _, sequence := range r.sequences {
		sequence.directory = filepath.Join(r.directory, studioShowPath, filepath.Base(sequence.directory), "lighting/render/v003")
		sequence.owner -= sequence.owner % 2
	}
}

// reserveWorkstations leaves the last client of a site with several idle.
func (r *deliverRun) reserveWorkstations() {
	for _, site := range r.sites {
		if count := len(site.Directories); count > 2 {
			site.Directories, site.workstation = site.Directories[:count-1], site.Directories[count-1]
		}
	}
}

// newFrameRandom returns the same numbers for a frame at every worker and in every run.
func (r *deliverRun) newFrameRandom(frame frameID, purpose uint64) *rand.Rand {
	return rand.New(rand.NewPCG(r.getFileID(frame), purpose))
}

// getFrameSize draws with a mean of FrameSize: in MixStudio, from an exponential distribution with a tail of large frames.
func (r *deliverRun) getFrameSize(frame frameID) int64 {
	mean := r.options.FrameSize
	if r.farm != nil {
		return drawFrameSize(r.newFrameRandom(frame, 1), mean)
	}
	if !r.isStudioMix() {
		return mean
	}
	random, largeSize := r.newFrameRandom(frame, 1), min(mean*(largeFrameSize/StudioFrameSize), max(largeFrameSize, 4*mean))
	if random.IntN(largeFramePeriod) == 0 {
		return largeSize
	}
	otherMean := float64(mean*largeFramePeriod-largeSize) / (largeFramePeriod - 1)
	return max(contentHeaderSize, int64(otherMean*(1+random.ExpFloat64())/2))
}

// runSaveMethod returns the duration of the close that saved the frame's content.
func (r *deliverRun) runSaveMethod(path string, frame frameID, generation uint64) (closeLatency time.Duration, err error) {
	header, method := r.newFrameHeader(frame, generation), r.newFrameRandom(frame, 2).IntN(saveMethodPeriod)
	switch {
	case !r.isStudioMix():
	case method == saveByRename:
		closeLatency, err = writeContent(path+".tmp", header)
		if err != nil {
			return closeLatency, err
		}
		return closeLatency, os.Rename(path+".tmp", path)
	case method == saveWithAttributes:
		closeLatency, err = writeContent(path, header)
		return closeLatency, errors.Join(err, os.Chmod(path, 0o664), os.Chtimes(path, time.Now(), time.Now()))
	case method == saveAfterPlaceholder && generation == 1:
		placeholder, err := createUnpolledFile(path)
		if err == nil {
			err = placeholder.Close()
		}
		if err != nil {
			return 0, err
		}
	}
	return writeContent(path, header)
}

// getTaskLogPath returns "" unless frame is the first of a task.
func (r *deliverRun) getTaskLogPath(frame frameID, generation uint64) string {
	if !r.isStudioMix() || frame.Number%framesPerTask != 0 {
		return ""
	}
	return filepath.Join(r.sequences[frame.Sequence].getLogDirectory(), fmt.Sprintf("task%d.%d.%d.log", r.worker.Index, generation, frame.Number/framesPerTask))
}

func (s *sequence) getLogDirectory() string { return filepath.Join(filepath.Dir(s.directory), "logs") }

func formatLogLines(logPath string) []byte {
	return bytes.Repeat([]byte(filepath.Base(logPath)+": progress\n"), 16)
}

// runTask calls render between two writes to the log at logPath.
func runTask(logPath string, render func()) error {
	log, err := createUnpolledFile(logPath)
	if err != nil {
		render()
		return err
	}
	_, startErr := log.Write(formatLogLines(logPath))
	render()
	_, endErr := log.Write(formatLogLines(logPath))
	return errors.Join(startErr, endErr, log.Close())
}

func verifyTaskLog(logPath string) error {
	content, err := os.ReadFile(logPath)
	if err == nil && !bytes.Equal(content, bytes.Repeat(formatLogLines(logPath), 2)) {
		return fmt.Errorf("%w: %s has only %d bytes", errStale, logPath, len(content))
	}
	return convertToDangling(err)
}

var errFrameInUse = errors.New("the frame is being rendered or copied")

// claimFrame keeps a re-render and a copy of one frame apart, since a mount sees its own unsaved writes.
func (s *siteState) claimFrame(ctx context.Context, frame frameID) (release func(), err error) {
	err = retryWhile(ctx, func(error) bool { return true }, func() error {
		if _, isInUse := s.claimedFrames.LoadOrStore(frame, nil); isInUse {
			return errFrameInUse
		}
		return nil
	})
	return func() { s.claimedFrames.Delete(frame) }, err
}
