package protocol

import "time"

const (
	maxImportsInFlight = 32
	// minImportWindow is in bytes.
	minImportWindow = 32 << 10
	// maxImportWork is how long the imports in flight may take to apply. Every lookup and local commit of the site queues behind them.
	maxImportWork = 100 * time.Millisecond
)

// importWindow bounds the imports in the Raft log that have not been applied. The time to apply a byte depends on the kind
// of record and on the load, so it is measured. An import's latency would also count the disk and local commits. See journal/soak.md.
type importWindow struct {
	importCount, byteCount int
	measuredLimit          int // In bytes.
	// Decaying sums over the applied imports.
	appliedByteCount, applySeconds float64
}

func (w *importWindow) getByteLimit() int { return max(w.measuredLimit, minImportWindow) }

// getImportSize lets some imports be committed while others are applied.
func (w *importWindow) getImportSize() int { return min(w.getByteLimit()/4, segmentSize) }

func (w *importWindow) hasRoom() bool {
	return w.importCount < maxImportsInFlight && w.byteCount < w.getByteLimit()
}

// addImport returns a function that takes namespace.Result.ApplyDuration, or zero if the import has failed.
func (w *importWindow) addImport(size int) (removeImport func(applyDuration time.Duration)) {
	w.importCount++
	w.byteCount += size
	queuedByteCount := w.byteCount
	return func(applyDuration time.Duration) {
		w.importCount--
		w.byteCount -= size
		const decayFactor = 0.75
		w.appliedByteCount = w.appliedByteCount*decayFactor + float64(size)
		w.applySeconds = w.applySeconds*decayFactor + max(applyDuration, time.Nanosecond).Seconds()
		// The limit at most doubles per round, because the rate of a few records says little of the backlog that follows.
		w.measuredLimit = int(min(w.appliedByteCount/w.applySeconds*maxImportWork.Seconds(), 2*float64(queuedByteCount)))
	}
}
