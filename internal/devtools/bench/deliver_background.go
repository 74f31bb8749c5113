package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// One listing in longListingPeriod of MixStudio also reads the attributes of each entry, as `ls -l` does.
const longListingPeriod = 5

// lookUpFrame checks the size of a frame that a site has already read. It does nothing until that site has read one.
func (r *deliverRun) lookUpFrame(ctx context.Context, index int, scheduledTime time.Time) {
	site := r.sites[index%len(r.sites)]
	if frame, found := site.chooseSeenFrame(rand.New(rand.NewPCG(r.id, uint64(index)))); found {
		r.recordRead(ctx, &r.lookup, scheduledTime, func() error {
			return r.checkFrameSize(site.GetPath(index/len(r.sites), ""), frame, site.getSeenGeneration(frame))
		})
	}
}

// listFrames lists the directory of a frame that a site has read or, in every second round of MixStudio, has just saved.
func (r *deliverRun) listFrames(ctx context.Context, index int, scheduledTime time.Time) {
	site, round := r.sites[index%len(r.sites)], index/len(r.sites)
	frame, found := site.chooseSeenFrame(rand.New(rand.NewPCG(r.id, uint64(index))))
	if saved := site.getLastFrame(); r.isStudioMix() && round%2 == 0 {
		frame, found = saved.First, saved.Count > 0
	}
	recorder, isLong := &r.listing, r.isStudioMix() && index%longListingPeriod == 0
	if isLong {
		recorder = &r.longListing
	}
	if found {
		r.recordRead(ctx, recorder, scheduledTime, func() error { return checkListing(ctx, site.GetPath(round/2, r.getFramePath(frame)), isLong) })
	}
}

func (r *deliverRun) recordRead(ctx context.Context, recorder *latencyRecorder, scheduledTime time.Time, read func() error) {
	err := ctx.Err()
	if err == nil {
		err = read()
	}
	recorder.recordSample(time.Since(scheduledTime), r.wrongReads.recordResult(err))
}

// checkFrameSize expects the size of minGeneration, or of a later one, at the client whose directory is root.
func (r *deliverRun) checkFrameSize(root string, frame frameID, minGeneration uint64) error {
	path, expectedSize := filepath.Join(root, r.getFramePath(frame)), r.newFrameHeader(frame, minGeneration).Size
	info, err := os.Stat(path)
	if err != nil || info.Size() == expectedSize || info.Size() == r.newFrameHeader(frame, rerenderGeneration).Size {
		return convertToDangling(err)
	}
	kind := errTorn
	if info.Size() == r.newFrameHeader(frame, 1).Size {
		kind = errStale
	}
	return fmt.Errorf("%w: %s has size %d, expected %d", kind, path, info.Size(), expectedSize)
}

func checkListing(ctx context.Context, framePath string, readsAttributes bool) error {
	directory, name := filepath.Split(framePath)
	entries, err := os.ReadDir(directory)
	if err == nil && !slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == name }) {
		return fmt.Errorf("%w: the listing of %s lacks %s", errStale, directory, name)
	}
	if err != nil || !readsAttributes {
		return convertToDangling(err)
	}
	for index, entry := range entries {
		if ctx.Err() != nil {
			return fmt.Errorf("%w after %d of %d entries of %s", ctx.Err(), index, len(entries), directory)
		}
		if _, err := entry.Info(); err != nil && (filepath.Ext(entry.Name()) != ".tmp" || !isNotExist(err)) {
			return convertToDangling(err)
		}
	}
	return nil
}
