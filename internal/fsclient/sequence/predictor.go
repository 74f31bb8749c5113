package sequence

import (
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/fsclient/pattern"
)

const (
	// minAscendingCount is how many names must ascend before the directory is listed to test for its order.
	minAscendingCount = 2
	// maxSkipCount is how many entries a reader in directory order may skip.
	maxSkipCount = 4
	// maxUnfinishedCount is how many files may be begun, by the threads of one reader, before one of them is finished.
	maxUnfinishedCount = 32
	// minPartialCount files that were closed unfinished end the prediction of whole files.
	minPartialCount = 2
	// maxReaderCount is the number of readers that may interleave their reads of one sequence.
	maxReaderCount = 4
	// frameStepCount equal steps make a sequence. For whole frames in ascending order one suffices.
	frameStepCount = 2
)

// FetchRequest names the files to fetch.
type FetchRequest struct {
	Names []string
	Parts pattern.Parts // Nil selects whole files.
	// MaxBytes, unless it is zero, skips each file that would take the total above it.
	MaxBytes int64
}

// Directory is the directory that a Predictor reads ahead in. Failures give empty results.
type Directory interface {
	// ListNames returns up to limit names that follow afterName in bytewise order.
	ListNames(ctx context.Context, afterName string, limit int) []string
	// LookUpVersions returns the version ID of each file, or zero if it does not exist.
	LookUpVersions(ctx context.Context, names []string) []uint64
	// FetchFiles is LookUpVersions that also starts fetching the files. The fetches end with ctx.
	FetchFiles(ctx context.Context, request FetchRequest) []uint64
}

// Visit is one open of a file that has been read.
type Visit struct {
	Name      string
	VersionID uint64
	*pattern.Footprint
}

func (v Visit) isWhole() bool {
	isWhole, _ := v.GetState()
	return isWhole
}

// Expectation is how a file is likely to be read. It is zero if that is unknown.
type Expectation struct {
	IsWhole bool
	Parts   pattern.Parts

	isPrefetched bool // The file's version was predicted.
	// newStep is the difference of frame numbers, if this file is the first to confirm a prediction.
	newStep int
}

// IsKnown reports whether e expects anything.
func (e Expectation) IsKnown() bool { return e.IsWhole || e.Parts != nil }

// Predictor follows the readers of one sequence, and fetches ahead of them.
// It is safe for concurrent use, and its methods never block.
type Predictor struct {
	lifetime   context.Context
	directory  Directory
	windows    Windows
	isNumbered bool // It follows frame numbers rather than directory order.

	mutex          sync.Mutex
	visits         []Visit // Both lists end with the most recent.
	predictions    []*prediction
	ascendingCount int
}

// NewPredictor returns a predictor of the frames of one pattern if isNumbered,
// and otherwise of the whole directory. Its fetches end with lifetime.
func NewPredictor(lifetime context.Context, directory Directory, windows Windows, isNumbered bool) *Predictor {
	return &Predictor{lifetime: lifetime, directory: directory, windows: windows, isNumbered: isNumbered}
}

// Stop cancels the fetches of all predictions.
func (p *Predictor) Stop() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cancelPredictions(func(*prediction) bool { return true })
}

// RecordFile is BeginFile for a file that another predictor expects.
func (p *Predictor) RecordFile(visit Visit) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.recordVisit(visit)
}

// recordVisit counts a file once if a reader opens it again, as many do after its header.
func (p *Predictor) recordVisit(visit Visit) {
	if index := p.findRecentVisit(visit); index < 0 {
		p.visits = pattern.AppendBounded(p.visits, visit, maxUnfinishedCount)
	} else if !p.visits[index].isWhole() {
		p.visits[index] = visit
	}
}

func (p *Predictor) findRecentVisit(visit Visit) int {
	for index := max(len(p.visits)-maxReaderCount, 0); index < len(p.visits); index++ {
		if p.visits[index].Name == visit.Name && p.visits[index].VersionID == visit.VersionID {
			return index
		}
	}
	return -1
}

// BeginFile reports the first read of a file. If the file continues the sequence, its successors are fetched.
func (p *Predictor) BeginFile(visit Visit) Expectation {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer p.recordVisit(visit)
	expected := p.inferExpectation()
	if p.findRecentVisit(visit) >= 0 {
		return Expectation{}
	}
	for _, current := range slices.Backward(p.predictions) {
		if index := current.findUnreadFile(visit.Name); index >= 0 {
			return p.confirmPrediction(current, index, visit, expected)
		}
	}
	if !expected.IsKnown() {
		return Expectation{}
	}
	if !p.isNumbered {
		p.detectAscendingNames(visit.Name, expected.Parts)
		return Expectation{}
	}
	if expected.newStep = p.detectFrameStep(visit.Name, expected.IsWhole); expected.newStep == 0 {
		return Expectation{}
	}
	p.startPrediction(visit.Name, expected.newStep, expected.Parts, 1)
	return expected
}

// inferExpectation expects the next file to be read as the last ones were.
func (p *Predictor) inferExpectation() Expectation {
	partialCount := 0
	for _, visit := range slices.Backward(p.visits) {
		isWhole, isClosed := visit.GetState()
		if isWhole {
			return Expectation{IsWhole: true}
		}
		if isClosed {
			partialCount++
		}
		if partialCount == minPartialCount {
			break
		}
	}
	// Files that are all still open may be those of several threads, which will read them whole.
	if count := len(p.visits); count >= 2 && partialCount > 0 {
		return Expectation{Parts: pattern.FindCommonParts(p.visits[count-2].Footprint, p.visits[count-1].Footprint)}
	}
	return Expectation{}
}

// confirmPrediction advances current, whose file at index is that of visit. If it has fetched another version of
// that file, or other parts than expected, its other files are probably wrong too, and it starts again.
func (p *Predictor) confirmPrediction(current *prediction, index int, visit Visit, expected Expectation) Expectation {
	file := current.files[index]
	file.isBegun = true
	if current.isUnconfirmed && !expected.IsKnown() {
		return expected // Another thread may still be reading the first frame.
	}
	isOutdated := file.isLookedUp && file.versionID != visit.VersionID
	hasOtherParts := (current.parts == nil) != expected.IsWhole || !current.parts.ResemblesParts(expected.Parts, visit.GetSize())
	if isOutdated || hasOtherParts {
		p.cancelPredictions(func(other *prediction) bool { return other == current })
		if expected.IsKnown() {
			p.startPrediction(visit.Name, current.step, expected.Parts, 1)
			expected.newStep = current.step
		}
		return expected
	}
	if current.isUnconfirmed {
		current.isUnconfirmed, expected.newStep = false, current.step
	}
	p.predictions = append(slices.DeleteFunc(p.predictions, func(other *prediction) bool { return other == current }), current)
	p.advanceWindow(current, index)
	expected.isPrefetched = true
	return expected
}

// detectFrameStep returns the step of the progression of frame numbers that name continues, or zero.
func (p *Predictor) detectFrameStep(name string, isWhole bool) int {
	var numbers []int64
	for _, visit := range p.visits[max(len(p.visits)-pattern.HistoryLength, 0):] {
		frame, _ := ParseFrame(visit.Name)
		numbers = append(numbers, int64(frame.Number))
	}
	frame, _ := ParseFrame(name)
	if isWhole && slices.Contains(numbers[max(len(numbers)-maxReaderCount, 0):], int64(frame.Number-1)) {
		return 1
	}
	step, _, _ := pattern.FindStride(append(numbers, int64(frame.Number)), frameStepCount, 0)
	return int(step)
}

func (p *Predictor) detectAscendingNames(name string, parts pattern.Parts) {
	previousName := p.visits[len(p.visits)-1].Name
	p.ascendingCount++
	if name <= previousName {
		p.ascendingCount = 0
	}
	if p.ascendingCount < minAscendingCount {
		return
	}
	p.ascendingCount = 0
	go func() {
		if slices.Contains(p.directory.ListNames(p.lifetime, previousName, maxSkipCount), name) {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.startPrediction(name, 0, parts, 1)
		}
	}()
}

// predictFrames starts a prediction of whole frames after name, on other evidence than this sequence's reads.
func (p *Predictor) predictFrames(name string, step, sequenceCount int, isUnconfirmed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.startPrediction(name, step, nil, sequenceCount).isUnconfirmed = isUnconfirmed
}

// shareWindow divides the window of the latest prediction between sequenceCount sequences.
func (p *Predictor) shareWindow(sequenceCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if count := len(p.predictions); count > 0 {
		latest := p.predictions[count-1]
		latest.sequenceCount = sequenceCount
		latest.window = p.computeWindow(latest)
	}
}
