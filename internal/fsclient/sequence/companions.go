package sequence

import (
	"maps"
	"path"
	"sync"
)

const maxCompanionCount = 16

// Companions links the sequences that a reader plays side by side, such as the AOVs of a shot, so that each
// does not spend its own round trips on proving to be a sequence. The zero value is ready for concurrent use.
type Companions struct {
	mutex                 sync.Mutex
	number                int // Of the frame that was finished last.
	extension             string
	maxWindowsByPredictor map[*Predictor]int // Those that have finished that frame.
}

// FinishFrame follows predictor.FinishFile(name).
func (c *Companions) FinishFrame(predictor *Predictor, name string, maxWindow int) {
	if !predictor.isNumbered {
		return
	}
	frame, _ := ParseFrame(name)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.maxWindowsByPredictor == nil || frame.Number != c.number || path.Ext(name) != c.extension {
		c.number, c.extension, c.maxWindowsByPredictor = frame.Number, path.Ext(name), map[*Predictor]int{}
	}
	if len(c.maxWindowsByPredictor) < maxCompanionCount {
		c.maxWindowsByPredictor[predictor] = maxWindow
	}
}

// BeginFrame calls predictor.BeginFile. If the file continues its sequence, the companions of the previous
// frame are fetched ahead too. It returns whether the file is likely to be read whole.
func (c *Companions) BeginFrame(predictor *Predictor, name string, maxWindow int) bool {
	continuesSequence := predictor.BeginFile(name, maxWindow)
	if !predictor.isNumbered {
		return continuesSequence
	}
	frame, _ := ParseFrame(name)
	c.mutex.Lock()
	number, extension, companions := c.number, c.extension, maps.Clone(c.maxWindowsByPredictor)
	c.mutex.Unlock()
	_, isCompanion := companions[predictor]
	if continuesSequence && isCompanion && frame.Number == number+1 {
		for companion, companionWindow := range companions {
			companion.predictNextFrames(min(companionWindow, maxWindow))
		}
	}
	return continuesSequence || len(companions) > 0 && frame.Number == number && path.Ext(name) == extension
}
