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

// newBackgroundRead returns an operation that runs check on the path of a frame that
// a site has already read. It does nothing until that site has read one.
func (r *deliverRun) newBackgroundRead(recorder *latencyRecorder, check func(framePath string) error) func(context.Context, int, time.Time) {
	return func(ctx context.Context, index int, scheduledTime time.Time) {
		site := r.sites[index%len(r.sites)]
		frame, found := site.chooseSeenFrame(rand.New(rand.NewPCG(r.id, uint64(index))))
		if !found {
			return
		}
		err := ctx.Err()
		if err == nil {
			err = check(site.GetPath(index/len(r.sites), r.getFramePath(frame)))
		}
		recorder.recordSample(time.Since(scheduledTime), r.wrongReads.recordResult(err))
	}
}

func (r *deliverRun) checkLookup(framePath string) error {
	info, err := os.Stat(framePath)
	if err == nil && info.Size() != r.options.FrameSize {
		return fmt.Errorf("%w: %s has size %d, expected %d", errTorn, framePath, info.Size(), r.options.FrameSize)
	}
	return convertToDangling(err)
}

func checkListing(framePath string) error {
	directory, name := filepath.Split(framePath)
	entries, err := os.ReadDir(directory)
	if err == nil && !slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == name }) {
		return fmt.Errorf("%w: the listing of %s lacks %s", errStale, directory, name)
	}
	return convertToDangling(err)
}
