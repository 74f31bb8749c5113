package sequence

import (
	"context"
	"slices"

	"github.com/tallowmere/shotfs/internal/fsclient/pattern"
)

const (
	// The initial window is Windows.InitialBytes, within these numbers of files.
	minInitialFileCount = 4
	maxInitialFileCount = 32
)

// Windows bound how far a Predictor fetches ahead. A window starts at InitialBytes, and beyond that never
// exceeds the number of files read, so that the reader of a short shot does not fetch many shots beyond its end.
type Windows struct {
	InitialBytes, MaxBytes int64
	MaxFileCount           int
}

type predictedFile struct {
	name                string
	versionID           uint64
	isLookedUp, isBegun bool
}

// prediction is a run of files that one reader is expected to open. The mutex of its Predictor guards it.
type prediction struct {
	ctx           context.Context
	cancel        context.CancelFunc
	step          int           // Between frame numbers, or zero for directory order.
	parts         pattern.Parts // Nil for whole files.
	sequenceCount int           // The sequences that the reader plays side by side.

	files         []*predictedFile // The last one is the frontier.
	nextIndex     int              // The index in files after the farthest file that was begun.
	window        int
	hitCount      int
	isUnconfirmed bool
	isExtending   bool
	isExhausted   bool
}

func (n *prediction) findUnreadFile(name string) int {
	return slices.IndexFunc(n.files, func(file *predictedFile) bool { return file.name == name && !file.isBegun })
}

func (p *Predictor) cancelPredictions(isCanceled func(*prediction) bool) {
	p.predictions = slices.DeleteFunc(p.predictions, func(current *prediction) bool {
		if !isCanceled(current) {
			return false
		}
		current.cancel()
		return true
	})
}

// startPrediction predicts the files after name. It replaces the least recently used prediction if there are too many.
func (p *Predictor) startPrediction(name string, step int, parts pattern.Parts, sequenceCount int) *prediction {
	if len(p.predictions) == maxReaderCount {
		oldest := p.predictions[0]
		p.cancelPredictions(func(other *prediction) bool { return other == oldest })
	}
	started := &prediction{step: step, parts: parts, sequenceCount: sequenceCount, files: []*predictedFile{{name: name, isBegun: true}}}
	started.ctx, started.cancel = context.WithCancel(p.lifetime)
	p.predictions = append(p.predictions, started)
	p.advanceWindow(started, 0)
	return started
}

// computeWindow returns how many files like those of the recent visits current may fetch ahead.
func (p *Predictor) computeWindow(current *prediction) int {
	if len(p.visits) == 0 { // The client has replaced the predictor of an open file.
		return 0
	}
	var totalSize int64
	for _, visit := range p.visits {
		totalSize += visit.GetSize()
	}
	byteCount := totalSize / int64(len(p.visits))
	if current.parts != nil {
		byteCount = pattern.CountBytes(current.parts.ListRanges(byteCount))
	}
	byteCount = max(byteCount, 1) * int64(current.sequenceCount)
	initialCount := max(min(p.windows.InitialBytes/byteCount+1, int64(maxInitialFileCount/min(current.sequenceCount, 2))), minInitialFileCount)
	return int(min(max(initialCount, int64(current.hitCount)), p.windows.MaxBytes/byteCount, int64(p.windows.MaxFileCount)))
}

// advanceWindow records that the reader began the predicted file at index. Files just
// behind it are kept, because the threads of a reader begin files out of order.
func (p *Predictor) advanceWindow(current *prediction, index int) {
	current.hitCount++
	if index < current.nextIndex {
		return
	}
	dropCount := max(index-maxUnfinishedCount, 0)
	current.files, current.nextIndex = current.files[dropCount:], index+1-dropCount
	current.window = p.computeWindow(current)
	if !current.isExtending && current.getShortfall() > 0 {
		current.isExtending = true
		go p.extendPrediction(current)
	}
}

// getShortfall returns how many files to add. It is zero until an eighth of the
// window is missing, so that lookups are batched.
func (n *prediction) getShortfall() int {
	shortfall := n.window - (len(n.files) - n.nextIndex)
	if n.isExhausted || n.ctx.Err() != nil || shortfall <= n.window/8 {
		return 0
	}
	return shortfall
}

// listSuccessors returns up to count names that follow afterName in current.
func (p *Predictor) listSuccessors(current *prediction, afterName string, count int) (names []string) {
	if current.step == 0 {
		return p.directory.ListNames(current.ctx, afterName, count)
	}
	frame, _ := ParseFrame(afterName)
	for number := frame.Number + current.step; number >= 0 && len(names) < count; number += current.step {
		names = append(names, frame.FormatName(number))
	}
	return names
}

func (p *Predictor) extendPrediction(current *prediction) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for count := current.getShortfall(); count > 0; count = current.getShortfall() {
		frontier := current.files[len(current.files)-1].name
		p.mutex.Unlock()
		names := p.listSuccessors(current, frontier, count)
		added := make([]*predictedFile, len(names))
		for index, name := range names {
			added[index] = &predictedFile{name: name}
		}
		p.mutex.Lock()
		current.files, current.isExhausted = append(current.files, added...), len(names) < count
		if len(names) == 0 {
			break
		}
		p.mutex.Unlock()
		versionIDs := p.directory.FetchFiles(current.ctx, FetchRequest{Names: names, Parts: current.parts})
		p.mutex.Lock()
		for index, versionID := range versionIDs {
			added[index].versionID, added[index].isLookedUp = versionID, true
		}
	}
	current.isExtending = false
}
