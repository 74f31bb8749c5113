package history

import (
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// linearizationTimeout bounds the search for one file. An undecided search counts as a violation.
const linearizationTimeout = time.Minute

// checkLog checks that each append took effect at most once, exactly once if it was
// acknowledged, and in real-time order, and that each read is a prefix of the final log.
func (c *checker) checkLog(operations, finals []*Operation) {
	if len(finals) == 0 {
		return
	}
	final, isPresent := finals[0], map[Version]bool{}
	var latest Version
	for _, entry := range final.Entries {
		c.checkOrigin(final, entry)
		if isPresent[entry] {
			c.report.addViolation(PromiseAppend, final, "has %v twice", entry)
		} else if write := c.writeByVersion[entry]; write != nil && write.isOK() && c.isBefore(write.End, latest.Time) {
			c.report.addViolation(PromiseAppend, write, "follows the later %v in the log", latest)
		}
		isPresent[entry] = true
		if entry.Time > latest.Time {
			latest = entry
		}
	}
	for _, operation := range operations {
		write := c.writeByVersion[operation.Version] // For a retry, the append that it repeats.
		if !operation.Kind.isRead() && write != nil && write.Kind == KindAppend && operation.isOK() && !isPresent[operation.Version] {
			c.report.addViolation(PromiseDurable, operation, "is missing from the final log")
		}
		entries := operation.Entries
		for len(entries) > 0 && (!c.survivingVersions[entries[len(entries)-1]] || c.mayBeUncommitted(operation, entries[len(entries)-1])) {
			entries = entries[:len(entries)-1]
		}
		if operation.Kind == KindRead && !slices.Equal(entries, final.Entries[:min(len(entries), len(final.Entries))]) {
			c.report.addViolation(PromiseAppend, operation, "is not a prefix of the final log")
		}
	}
}

// updateModel is a compare-and-swap register. Its inputs are operations.
var updateModel = porcupine.Model{
	Init: func() any { return Version{} },
	Step: func(state, input, _ any) (bool, any) {
		operation, _ := input.(*Operation)
		if operation.Kind == KindFinal {
			return state == operation.Version, state
		}
		return state == operation.Previous, operation.Version
	},
}

// checkUpdates checks that the locked updates of one file are linearizable. Versions are
// unique and each update reads its predecessor, so an indeterminate update took effect
// exactly if something saw its version. It may have done so at any time after its start.
func (c *checker) checkUpdates(updates, finals []*Operation) {
	if len(updates) == 0 {
		return
	}
	applied := selectOperations(updates, func(update *Operation) bool { return !update.Version.IsZero() && c.survivingVersions[update.Version] })
	successors := map[Version]*Operation{}
	for _, update := range applied {
		if other := successors[update.Previous]; other != nil {
			c.report.addViolation(PromiseLock, update, "replaced %v, but so did %v", update.Previous, other)
			return
		}
		successors[update.Previous] = update
	}
	if !c.hasEveryHistory {
		return // The chain of updates has gaps.
	}
	var events []porcupine.Operation
	for _, operation := range slices.Concat(applied, finals) {
		event := porcupine.Operation{Input: operation, Call: int64(operation.Start), Return: int64(operation.End.add(c.uncertainty))}
		if operation.isIndeterminate() {
			event.Return = math.MaxInt64
		}
		events = append(events, event)
	}
	if result := porcupine.CheckOperationsTimeout(updateModel, events, linearizationTimeout); result != porcupine.Ok {
		c.report.addViolation(PromiseLock, updates[0], "begins %d updates whose linearizability is %s", len(applied), result)
	}
}
