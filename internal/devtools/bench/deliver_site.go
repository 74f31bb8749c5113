package bench

import (
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"
)

const zipfExponent = 1.1

// siteState is what the clients of one site have saved and seen.
type siteState struct {
	Site
	index int
	// workstation is the directory of a client that neither renders nor lists, or "". Directories lacks it.
	workstation   string
	claimedFrames sync.Map
	spans         spanCollector

	mutex            sync.Mutex
	savedGenerations map[frameID]uint64
	lastFrame        frameRange   // The frame saved last.
	lastShot         frameRange   // The new shot completed last, until it is published.
	rerenderedShots  []frameRange // Completed and not yet published.
	nextDeliveryTime time.Time
	nextNewShotTime  time.Time
	newShotInterval  time.Duration
	seenGenerations  map[frameID]uint64
	seenFrames       []frameID // In the order of their first read.
}

// workstationIndex is the client index of a site's workstation, or of its first client if it has none.
const workstationIndex = -1

// GetPath is Site.GetPath that also accepts workstationIndex.
func (s *siteState) GetPath(clientIndex int, relativePath string) string {
	if clientIndex == workstationIndex && s.workstation != "" {
		return filepath.Join(s.workstation, relativePath)
	}
	return s.Site.GetPath(max(clientIndex, 0), relativePath)
}

func (s *siteState) getLastFrame() frameRange {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastFrame
}

func (s *siteState) setLastFrame(frame frameRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastFrame = frame
}

func (s *siteState) recordSavedFrame(shot *shotRender, frame frameID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.savedGenerations[frame] = shot.Generation
	s.lastFrame = frameRange{First: frame, Count: 1, Generation: shot.Generation}
	switch shot.savedCount++; {
	case shot.savedCount < shot.Count:
	case shot.Generation == 1:
		s.lastShot = shot.frameRange
	default:
		s.rerenderedShots = append(s.rerenderedShots, shot.frameRange)
	}
}

// chooseManifestFrames returns what the site's next manifest names: a whole shot if
// one is complete and due, or else the last saved frame, if there is one.
func (s *siteState) chooseManifestFrames(now time.Time, deliveryInterval time.Duration) (frames frameRange, kind manifestKind) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch isDue := !now.Before(s.nextDeliveryTime); {
	case isDue && len(s.rerenderedShots) > 0:
		frames, kind, s.rerenderedShots = s.rerenderedShots[0], manifestOfRerender, s.rerenderedShots[1:]
	case isDue && s.lastShot.Count > 0 && !now.Before(s.nextNewShotTime):
		s.nextNewShotTime = now.Add(s.newShotInterval)
		frames, kind, s.lastShot = s.lastShot, manifestOfShot, frameRange{}
	case s.lastFrame.Count == 0:
		return frameRange{}, manifestOfNothing
	default:
		return s.lastFrame, manifestOfFrame
	}
	s.nextDeliveryTime = now.Add(deliveryInterval)
	return frames, kind
}

func (s *siteState) getSeenGeneration(frame frameID) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.seenGenerations[frame]
}

func (s *siteState) recordSeenFrame(frame frameID, generation uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.seenGenerations[frame] == 0 {
		s.seenFrames = append(s.seenFrames, frame)
	}
	s.seenGenerations[frame] = max(s.seenGenerations[frame], generation)
}

// chooseSeenFrame draws a frame that the site has read, with Zipf popularity by recency.
func (s *siteState) chooseSeenFrame(random *rand.Rand) (frame frameID, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.seenFrames) == 0 {
		return frameID{}, false
	}
	lastIndex := uint64(len(s.seenFrames) - 1)
	return s.seenFrames[lastIndex-rand.NewZipf(random, zipfExponent, 1, lastIndex).Uint64()], true
}
