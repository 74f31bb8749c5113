package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// One publish in remotePublishPeriod goes to a directory that another site owns.
const remotePublishPeriod = 4

// chooseRemoteOwner returns the first site other than publisher.
func chooseRemoteOwner(publisher int) int {
	if publisher == 0 {
		return 1
	}
	return 0
}

func (r *deliverRun) getManifestDirectory(publisher, owner int) string {
	return filepath.Join(r.directory, fmt.Sprintf("manifests-%d-owner-%d", publisher, owner))
}

// computePublishFloor returns the least latency that the round trips allow: N + F/2 in
// the publisher's own directory and 1.5 O + F/2 in another's, where N is the round trip
// to the nearest site, O to the owner, and F from the owner to the farthest reader.
func (t Target) computePublishFloor(publisher, owner int) time.Duration {
	var fromPublisher, fromOwner []time.Duration
	for index, reader := range t.Sites {
		if index != publisher {
			fromPublisher = append(fromPublisher, t.Sites[publisher].RoundTrips[reader.Name])
			fromOwner = append(fromOwner, t.Sites[owner].RoundTrips[reader.Name])
		}
	}
	if owner == publisher {
		return slices.Min(fromPublisher) + slices.Max(fromOwner)/2
	}
	return t.Sites[publisher].RoundTrips[t.Sites[owner].Name]*3/2 + slices.Max(fromOwner)/2
}

// slowestResult combines the results of all sites.
type slowestResult struct {
	mutex   sync.Mutex
	latency time.Duration
	err     error
}

func (s *slowestResult) addResult(latency time.Duration, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.latency, s.err = max(s.latency, latency), cmp.Or(s.err, err)
}

// publishManifest publishes from the sites in turn. Every other site polls for the
// manifest once the one-way delay has passed, and then reads the frames that it names.
func (r *deliverRun) publishManifest(ctx context.Context, index int, scheduledTime time.Time) {
	publisher, round := r.sites[index%len(r.sites)], index/len(r.sites)
	owner := publisher.index
	if round%remotePublishPeriod == remotePublishPeriod-1 {
		owner = chooseRemoteOwner(publisher.index)
	}
	path := filepath.Join(r.getManifestDirectory(publisher.index, owner), fmt.Sprintf("manifest-%d.json", index))
	frames, isShot := publisher.chooseManifestFrames(scheduledTime, r.options.DeliveryInterval)
	manifest, readerIndex := encodeManifest(path, frames), round
	if isShot {
		readerIndex = 0 // One client of each site plays all shots, so a re-render meets its caches.
	}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var published, delivered slowestResult
	var readers sync.WaitGroup
	for _, site := range slices.Delete(slices.Clone(r.sites), publisher.index, publisher.index+1) {
		readers.Go(func() {
			earliestTime := scheduledTime.Add(publisher.RoundTrips[site.Name] / 2)
			err := r.wrongReads.recordResult(waitForManifest(ctx, site.GetPath(readerIndex, path), manifest, earliestTime))
			published.addResult(time.Since(scheduledTime), err)
			if err == nil {
				err = r.readFrames(ctx, site, readerIndex, frames)
			}
			delivered.addResult(time.Since(scheduledTime), err)
		})
	}
	if err := writeManifest(publisher.GetPath(round, path), manifest); err != nil {
		published.addResult(0, err)
		cancel()
	}
	readers.Wait()

	r.publish.recordSample(published.latency, published.err)
	if publisher.RoundTrips != nil {
		r.publishOverFloor.recordSample(published.latency-r.target.computePublishFloor(publisher.index, owner), published.err)
	}
	r.recordDelivery(frames, isShot, &delivered)
}

// recordDelivery also requests a re-render of a new shot, which every other site has now cached.
func (r *deliverRun) recordDelivery(frames frameRange, isShot bool, delivered *slowestResult) {
	switch {
	case frames.Count == 0:
	case !isShot:
		r.frameDelivery.recordSample(delivered.latency, delivered.err)
	case frames.Generation > 1:
		r.rerenderDelivery.recordSample(delivered.latency, delivered.err)
	default:
		r.shotDelivery.recordSample(delivered.latency, delivered.err)
		r.sequences[frames.First.Sequence].requestRerender(frames)
	}
}

// encodeManifest includes path so that no two manifests have the same content.
func encodeManifest(path string, frames frameRange) []byte {
	encoded, _ := json.Marshal(map[string]any{"path": path, "frames": frames}) // These types always encode.
	return encoded
}

func writeManifest(path string, manifest []byte) error {
	temporaryPath := path + ".tmp"
	if err := os.WriteFile(temporaryPath, manifest, fileMode); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

func waitForManifest(ctx context.Context, path string, expected []byte, earliestTime time.Time) error {
	if err := sleepUntil(ctx, earliestTime); err != nil {
		return err
	}
	return retryWhile(ctx, isNotExist, func() error {
		actual, err := os.ReadFile(path)
		if err == nil && !bytes.Equal(actual, expected) {
			return fmt.Errorf("%w: manifest %s has %d bytes that differ from the %d published", errTorn, path, len(actual), len(expected))
		}
		return err
	})
}
