package sequence

import (
	"path"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/fsclient/pattern"
)

const (
	maxCompanionCount = 16
	// maxRecentFrameCount covers the frames that other readers of the client take while one waits for a few round trips.
	maxRecentFrameCount = 512
	// The other AOVs of a frame of at most maxSiblingSize are fetched, up to maxSiblingBytes, once two have been read.
	maxSiblingSize  = 1 << 20
	maxSiblingBytes = 2 << 20
	// siblingPageLength is the number of names in each listing that searches for other AOVs.
	siblingPageLength = 64
)

// recentFrame is a visit of a numbered file.
type recentFrame struct {
	Visit
	predictor *Predictor
	frame     Frame
}

// Companions links the sequences that a reader plays side by side, such as the AOVs of a shot, so that each
// does not spend its own round trips on proving to be a sequence. The zero value is ready for concurrent use.
type Companions struct {
	mutex  sync.Mutex
	recent []recentFrame // It ends with the most recent.
	// isPlaybackDoubted holds from a call of PredictPlayback until a reader has continued some sequence.
	isPlaybackDoubted bool
}

// listRecentFrames returns, in order, the last count frames of all directories and the last count of directory.
func (c *Companions) listRecentFrames(directory Directory, count int) (frames []recentFrame) {
	directoryCount := 0
	for index := len(c.recent) - 1; index >= 0 && directoryCount < count; index-- {
		isInDirectory := c.recent[index].predictor.directory == directory
		if isInDirectory {
			directoryCount++
		}
		if isInDirectory || index >= len(c.recent)-count {
			frames = append(frames, c.recent[index])
		}
	}
	slices.Reverse(frames)
	return frames
}

// listCompanions returns the whole frames among candidates that have the number and extension of target, in other sequences.
func listCompanions(candidates []recentFrame, target recentFrame) (companions []recentFrame) {
	for _, candidate := range candidates {
		isSameFrame := candidate.frame.Number == target.frame.Number && path.Ext(candidate.Name) == path.Ext(target.Name)
		isListed := slices.ContainsFunc(companions, func(other recentFrame) bool { return other.predictor == candidate.predictor })
		if isSameFrame && !isListed && candidate.predictor != target.predictor && len(companions) < maxCompanionCount && candidate.isWhole() {
			companions = append(companions, candidate)
		}
	}
	return companions
}

// BeginFrame calls predictor.BeginFile. If that starts a prediction, so do the companions that were read since the previous frame.
func (c *Companions) BeginFrame(predictor *Predictor, visit Visit) Expectation {
	expected := predictor.BeginFile(visit)
	if !predictor.isNumbered {
		return expected
	}
	current := recentFrame{Visit: visit, predictor: predictor}
	current.frame, _ = ParseFrame(visit.Name)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer func() { c.recent = pattern.AppendBounded(c.recent, current, maxRecentFrameCount) }()
	if expected.newStep != 0 && expected.IsWhole {
		c.isPlaybackDoubted = false
		c.predictCompanions(current, expected.newStep)
	}
	if expected.isPrefetched || expected.Parts != nil {
		return expected
	}
	companions := listCompanions(c.listRecentFrames(predictor.directory, maxCompanionCount), current)
	expected.IsWhole = expected.IsWhole || len(companions) > 0
	siblings := slices.DeleteFunc(companions, func(other recentFrame) bool { return other.predictor.directory != predictor.directory })
	if len(siblings) == 1 && visit.GetSize() <= maxSiblingSize {
		go fetchSiblings(predictor, current.frame, visit.Name, siblings[0].Name)
	}
	return expected
}

func (c *Companions) predictCompanions(current recentFrame, step int) {
	recent := c.listRecentFrames(current.predictor.directory, maxReaderCount*maxCompanionCount)
	for index, previous := range slices.Backward(recent) {
		if previous.predictor == current.predictor && previous.frame.Number == current.frame.Number-step {
			companions := listCompanions(recent[index+1:], previous)
			current.predictor.shareWindow(len(companions) + 1)
			for _, companion := range companions {
				companion.predictor.predictFrames(companion.Name, step, len(companions)+1, false)
			}
			return
		}
	}
}

// fetchSiblings fetches the files of other sequences in the directory of predictor that have the number and suffix of frame.
// Each listing skips the rest of the last sequence in the previous one.
func fetchSiblings(predictor *Predictor, frame Frame, readNames ...string) {
	var names []string
	for afterName, pageCount := "", 0; pageCount < maxCompanionCount; pageCount++ {
		page := predictor.directory.ListNames(predictor.lifetime, afterName, siblingPageLength)
		for _, name := range page {
			other, isFrame := ParseFrame(name)
			if afterName = name; !isFrame {
				continue
			}
			afterName = max(name, other.Prefix+":") // The colon follows the digits.
			sibling := other.Prefix + frame.FormatName(frame.Number)[len(frame.Prefix):]
			if len(names) < maxCompanionCount && !slices.Contains(names, sibling) && !slices.Contains(readNames, sibling) {
				names = append(names, sibling)
			}
		}
		if len(page) < siblingPageLength {
			break
		}
	}
	if len(names) > 0 {
		predictor.directory.FetchFiles(predictor.lifetime, FetchRequest{Names: names, MaxBytes: maxSiblingBytes})
	}
}

// minShotLength frames, a second of film, tell a shot from the tiles of a texture.
const minShotLength = 24

// PredictPlayback fetches ahead of a file that is being read from its start, if it is the first frame of a shot. Waiting
// for the second frame would leave the link idle for two round trips. A wrong guess is not repeated before the next playback.
func (c *Companions) PredictPlayback(predictor *Predictor, name string) {
	frame, isFrame := ParseFrame(name)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isFrame || !predictor.isNumbered || c.isPlaybackDoubted {
		return
	}
	go func() {
		neighbors := []string{frame.FormatName(frame.Number - 1), frame.FormatName(frame.Number + minShotLength - 1)}
		if versionIDs := predictor.directory.LookUpVersions(predictor.lifetime, neighbors); len(versionIDs) == 0 || versionIDs[0] != 0 || versionIDs[1] == 0 {
			return
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if !c.isPlaybackDoubted {
			c.isPlaybackDoubted = true
			predictor.predictFrames(name, 1, 1, true)
		}
	}()
}
