package sequence

import (
	"context"
	"slices"
	"sync"
)

const (
	// The window starts at initialWindow files, or an eighth of its maximum, and doubles with
	// each correct prediction. Past slowStartLimit it never exceeds the number of files read,
	// so that the reader of a short shot does not fetch many shots beyond its end.
	initialWindow  = 4
	slowStartLimit = 64
	// maxFrameStep is the largest difference of frame numbers that forms a sequence.
	maxFrameStep = 16
	// minAscendingCount is how many names must ascend before the directory is listed to test for its order.
	minAscendingCount = 2
	// maxSkipCount is how many entries a reader in directory order may skip.
	maxSkipCount = 4
	// maxUnfinishedCount is how many files may be begun, by the threads of one
	// reader, before one of them is finished. Readers of headers exceed it.
	maxUnfinishedCount = 32
)

// Directory is the directory that a Predictor reads ahead in. Failures give empty results.
type Directory interface {
	// ListNames returns up to limit names that follow afterName in bytewise order.
	ListNames(ctx context.Context, afterName string, limit int) []string
	// FetchFiles starts fetching those of the named files that exist. The fetches end with ctx.
	FetchFiles(ctx context.Context, names []string)
}

// Predictor follows one reader that reads whole files in order, and fetches ahead
// of it. It is safe for concurrent use, and its methods never block.
type Predictor struct {
	lifetime   context.Context
	directory  Directory
	isNumbered bool // It follows frame numbers rather than directory order.

	mutex           sync.Mutex
	lastName        string // The file that was finished last.
	lastStep        int
	ascendingCount  int
	unfinishedCount int
	current         *prediction
}

// prediction is a run of names that the reader is expected to open.
type prediction struct {
	ctx    context.Context
	cancel context.CancelFunc
	// listNext returns count names that follow afterName.
	listNext func(afterName string, count int) []string

	names       []string // The last one is the frontier.
	nextIndex   int      // The index in names after the farthest file that was begun.
	window      int
	hitCount    int
	isExtending bool
	isExhausted bool
}

// NewPredictor returns a predictor of the frames of one pattern if isNumbered,
// and otherwise of the whole directory. Its fetches end with lifetime.
func NewPredictor(lifetime context.Context, directory Directory, isNumbered bool) *Predictor {
	return &Predictor{lifetime: lifetime, directory: directory, isNumbered: isNumbered}
}

// Stop cancels the fetches of the current prediction.
func (p *Predictor) Stop() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cancelPrediction()
}

// FinishFile reports that most of a file has been read.
func (p *Predictor) FinishFile(name string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastName, p.unfinishedCount = name, 0
}

// BeginFile reports the first read of a file, and returns whether the file
// continues the sequence. If so, up to maxWindow of its successors are fetched.
func (p *Predictor) BeginFile(name string, maxWindow int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unfinishedCount++
	if p.lastName == "" || p.unfinishedCount > maxUnfinishedCount {
		return false
	}
	if p.current != nil {
		if index := slices.Index(p.current.names, name); index >= 0 {
			p.advanceWindow(index, maxWindow)
			return true
		}
	}
	if p.isNumbered {
		return p.detectFrameStep(name, maxWindow)
	}
	p.ascendingCount++
	if name <= p.lastName {
		p.ascendingCount = 0
	}
	if p.ascendingCount >= minAscendingCount {
		p.ascendingCount = 0
		go p.detectDirectoryOrder(p.lastName, name, maxWindow)
	}
	return false
}

// detectFrameStep accepts the next frame at once, and any other step when it repeats.
func (p *Predictor) detectFrameStep(name string, maxWindow int) bool {
	previous, _ := ParseFrame(p.lastName)
	frame, _ := ParseFrame(name)
	step, lastStep := frame.Number-previous.Number, p.lastStep
	p.lastStep = step
	if step != 1 && (step != lastStep || step == 0 || max(step, -step) > maxFrameStep) {
		return false
	}
	p.startFramePrediction(name, step, maxWindow)
	return true
}

// predictNextFrames starts a prediction after the last finished frame, unless there is one.
func (p *Predictor) predictNextFrames(maxWindow int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		p.startFramePrediction(p.lastName, 1, maxWindow)
	}
}

func (p *Predictor) startFramePrediction(name string, step, maxWindow int) {
	frame, _ := ParseFrame(name)
	p.startPrediction(name, maxWindow, func(afterName string, count int) (names []string) {
		frontier, _ := ParseFrame(afterName)
		for number := frontier.Number + step; number >= 0 && len(names) < count; number += step {
			names = append(names, frame.FormatName(number))
		}
		return names
	})
}

func (p *Predictor) detectDirectoryOrder(previousName, name string, maxWindow int) {
	listNext := func(afterName string, count int) []string { return p.directory.ListNames(p.lifetime, afterName, count) }
	if slices.Contains(listNext(previousName, maxSkipCount), name) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.startPrediction(name, maxWindow, listNext)
	}
}

func (p *Predictor) cancelPrediction() {
	if p.current != nil {
		p.current.cancel()
		p.current = nil
	}
}

func (p *Predictor) startPrediction(name string, maxWindow int, listNext func(string, int) []string) {
	p.cancelPrediction()
	p.current = &prediction{listNext: listNext, names: []string{name}, window: max(initialWindow, maxWindow/8) / 2}
	p.current.ctx, p.current.cancel = context.WithCancel(p.lifetime)
	p.advanceWindow(0, maxWindow)
}

// advanceWindow records that the reader began the predicted file at index. Names just
// behind it are kept, because the threads of a reader begin files out of order.
func (p *Predictor) advanceWindow(index, maxWindow int) {
	current := p.current
	if index < current.nextIndex {
		return
	}
	dropCount := max(index-maxUnfinishedCount, 0)
	current.names, current.nextIndex = current.names[dropCount:], index+1-dropCount
	current.hitCount++
	current.window = min(max(2*current.window, 1), max(slowStartLimit, current.hitCount), maxWindow)
	if !current.isExtending && current.getShortfall() > 0 {
		current.isExtending = true
		go p.extendPrediction(current)
	}
}

// getShortfall returns how many names to add. It is zero until an eighth of the
// window is missing, so that lookups are batched.
func (n *prediction) getShortfall() int {
	shortfall := n.window - (len(n.names) - n.nextIndex)
	if n.isExhausted || n.ctx.Err() != nil || shortfall <= n.window/8 {
		return 0
	}
	return shortfall
}

func (p *Predictor) extendPrediction(current *prediction) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for count := current.getShortfall(); count > 0; count = current.getShortfall() {
		frontier := current.names[len(current.names)-1]
		p.mutex.Unlock()
		names := current.listNext(frontier, count)
		p.mutex.Lock()
		current.names, current.isExhausted = append(current.names, names...), len(names) < count
		p.mutex.Unlock()
		p.directory.FetchFiles(current.ctx, names)
		p.mutex.Lock()
	}
	current.isExtending = false
}
