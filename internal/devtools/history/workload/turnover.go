package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devtools/history"
)

const (
	// TurnoverPrefix starts the names of the directories of a Turnover.
	TurnoverPrefix = "turnover-"
	// The sizes of its frames, without and with a stripe.
	SmallFrameSize, StripedFrameSize = inlineSize, oneChunkSize

	// turnoverDirectoryCount spreads a mount's creates, which the kernel serializes in each directory.
	turnoverDirectoryCount = 8
	// The frame of one slot in temporarySlotDivisor gets a new name, and its predecessor is unlinked. The others are overwritten.
	temporarySlotDivisor = 4
	savesPerRead         = 8
)

// Turnover is an open-loop load that releases one frame for each that it saves. The zero value is off.
type Turnover struct {
	Rate         int // Frames a minute on each mount.
	SlotCount    int // Current frames of each mount.
	StripedShare float64
}

// IsTurnoverPath reports whether the path of a history.Operation belongs to a Turnover.
func IsTurnoverPath(path string) bool { return strings.Contains(path, "/"+TurnoverPrefix) }

func (t Turnover) listDirectories() []string {
	var names []string
	for index := 0; t.Rate > 0 && index < turnoverDirectoryCount; index++ {
		names = append(names, fmt.Sprint(TurnoverPrefix, index))
	}
	return names
}

// newOperation returns an operation on the file that the save with sequence number sequence of host writes.
func (t Turnover) newOperation(kind history.Kind, host, sequence int) history.Operation {
	slot := sequence % t.SlotCount
	name, isTemporary := fmt.Sprint(slot), slot%temporarySlotDivisor == 0
	if isTemporary {
		name = fmt.Sprint("temporary-", sequence)
	}
	operation := newOperation(kind, host, fmt.Sprint(TurnoverPrefix, slot/temporarySlotDivisor%turnoverDirectoryCount), name)
	operation.IsTemporary = isTemporary
	return operation
}

// runTurnover skips the operations that are due while maxBurstConcurrency are in progress, so that none starts late.
func (c *client) runTurnover(ctx context.Context) {
	turnover := c.options.Turnover
	var saves, reads errgroup.Group
	saves.SetLimit(maxBurstConcurrency)
	reads.SetLimit(maxBurstConcurrency)
	interval := time.Minute / time.Duration(turnover.Rate)
	temporaryFiles := make([]chan history.Operation, turnover.SlotCount) // The saved ones that are not yet unlinked.
	for slot := 0; slot < turnover.SlotCount; slot += temporarySlotDivisor {
		temporaryFiles[slot] = make(chan history.Operation, 1)
	}
	for sequence := max(0, int(time.Since(c.options.StartTime)/interval)); ctx.Err() == nil; sequence++ {
		if core.Sleep(ctx, time.Until(c.options.StartTime.Add(time.Duration(sequence)*interval))) != nil {
			break
		}
		saves.TryGo(func() error {
			c.pathLocks.tryRun(fmt.Sprint(TurnoverPrefix, sequence%turnover.SlotCount), func() {
				c.replaceFrame(sequence, temporaryFiles[sequence%turnover.SlotCount])
			})
			return nil
		})
		if sequence%savesPerRead == 0 {
			reads.TryGo(func() error {
				c.readTurnoverFrame(sequence)
				return nil
			})
		}
	}
	_, _ = saves.Wait(), reads.Wait() // The operations record their errors.
}

// replaceFrame needs the lock of the slot of sequence. predecessor is nil for a slot that is overwritten.
func (c *client) replaceFrame(sequence int, predecessor chan history.Operation) {
	save := c.options.Turnover.newOperation(history.KindSave, c.index, sequence)
	save.Version, save.Size = c.newVersion(), SmallFrameSize
	if rand.Float64() < c.options.Turnover.StripedShare {
		save.Size = StripedFrameSize
	}
	outcome := c.recordOperation(save, func(c call) error {
		return c.saveContentBy(writeDirectly, c.getPath(), os.O_TRUNC, content{Version: c.Version, Size: c.Size})
	}).Outcome
	if predecessor == nil || outcome != history.OutcomeOK {
		return
	}
	if len(predecessor) > 0 {
		earlier := <-predecessor
		c.recordUnlink(history.Operation{Kind: history.KindUnlink, Host: c.index, Path: earlier.Path, IsTemporary: true})
	}
	predecessor <- save
}

// readTurnoverFrame reads a current or recently unlinked frame of another client.
func (c *client) readTurnoverFrame(sequence int) {
	turnover := c.options.Turnover
	if host := c.chooseHost(); host != c.index {
		c.recordRead(turnover.newOperation(history.KindRead, host, max(0, sequence-rand.N(turnover.SlotCount+turnover.SlotCount/4))))
	}
}
