package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/devtools/history"
)

const (
	oldFrameSize          = 4 << 20
	maxConcurrentOldSaves = 4
)

func newOldFrameOperation(kind history.Kind, host, index int) history.Operation {
	return newOperation(kind, host, framesDirectory, fmt.Sprint("old-", index))
}

// SaveOldFrames records the saves of options.OldFrameCount frames, which Record then reads and never changes.
func SaveOldFrames(ctx context.Context, options Options) error {
	if err := createDirectories(options); err != nil {
		return err
	}
	recorder, err := options.newRecorder(options.getOutputPath("old"))
	if err != nil {
		return err
	}
	var saves errgroup.Group
	saves.SetLimit(maxConcurrentOldSaves)
	for index := 0; index < options.OldFrameCount && ctx.Err() == nil; index++ {
		saves.Go(func() error {
			save := newOldFrameOperation(history.KindSave, options.Index, index)
			save.Version, save.Size = recorder.newVersion(), oldFrameSize
			recorder.recordOperation(save, writeFile)
			return nil
		})
	}
	return errors.Join(saves.Wait(), ctx.Err(), recorder.closeHistory())
}

func (c *client) readOldFrame() {
	c.recordRead(newOldFrameOperation(history.KindRead, c.chooseHost(), rand.N(c.options.OldFrameCount)))
}
