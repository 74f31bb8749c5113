package workload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devtools/history"
)

const (
	// TurnoverPrefix starts the names of the directories of a Turnover.
	TurnoverPrefix = "turnover-"
	// SmallFrameSize is the size of most of its frames.
	SmallFrameSize = inlineSize
	// StripedFrameSize is the size of the others.
	StripedFrameSize = oneChunkSize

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
	slots := make([]turnoverSlot, turnover.SlotCount)
	for sequence := max(0, int(time.Since(c.options.StartTime)/interval)); ctx.Err() == nil; sequence++ {
		if core.Sleep(ctx, time.Until(c.options.StartTime.Add(time.Duration(sequence)*interval))) != nil {
			break
		}
		saves.TryGo(func() error {
			c.replaceFrame(sequence, &slots[sequence%turnover.SlotCount])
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

// turnoverSlot has the paths of a slot whose frames get new names.
type turnoverSlot struct {
	mutex sync.Mutex
	// failedPath is saved again before any new name, because a retry may create it.
	savedPath, failedPath string
}

// replaceFrame does nothing while an earlier call for slot is in progress.
func (c *client) replaceFrame(sequence int, slot *turnoverSlot) {
	if !slot.mutex.TryLock() {
		return
	}
	defer slot.mutex.Unlock()
	save := c.options.Turnover.newOperation(history.KindSave, c.index, sequence)
	save.Path = cmp.Or(slot.failedPath, save.Path)
	save.Version, save.Size = c.newVersion(), SmallFrameSize
	if rand.Float64() < c.options.Turnover.StripedShare {
		save.Size = StripedFrameSize
	}
	outcome := c.recordOperation(save, func(c call) error {
		return c.saveContentBy(writeDirectly, c.getPath(), os.O_TRUNC, content{Version: c.Version, Size: c.Size})
	}).Outcome
	if slot.failedPath = save.Path; outcome != history.OutcomeOK {
		return
	}
	if save.IsTemporary && slot.savedPath != "" {
		c.recordUnlink(history.Operation{Kind: history.KindUnlink, Host: c.index, Path: slot.savedPath, IsTemporary: true})
	}
	slot.savedPath, slot.failedPath = save.Path, ""
}

// readTurnoverFrame reads a current or recently unlinked frame of another client.
func (c *client) readTurnoverFrame(sequence int) {
	turnover := c.options.Turnover
	if host := c.chooseHost(); host != c.index {
		c.recordRead(turnover.newOperation(history.KindRead, host, max(0, sequence-rand.N(turnover.SlotCount+turnover.SlotCount/4))))
	}
}
