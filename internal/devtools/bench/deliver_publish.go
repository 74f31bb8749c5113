package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// A site's workstation publishes and reads one manifest in each of these periods, so that it is
// idle for seconds in between. They are coprime to the number of methods.
const (
	workstationPublishPeriod = 17
	workstationReadPeriod    = 97
)

// chooseRemoteOwner returns the first site other than publisher.
func chooseRemoteOwner(publisher int) int {
	if publisher == 0 {
		return 1
	}
	return 0
}

func (r *deliverRun) getManifestDirectory(publisher, owner int) string {
	return filepath.Join(r.publishDirectory, fmt.Sprintf("manifests-%d-owner-%d", publisher, owner))
}

// GetNearestRoundTrip returns the round trip to the nearest other site, or zero if none is known.
func (s Site) GetNearestRoundTrip() time.Duration {
	if len(s.RoundTrips) == 0 {
		return 0
	}
	return slices.Min(slices.Collect(maps.Values(s.RoundTrips)))
}

// computeArrivalFloor returns the least time in which a publish reaches reader: N + R/2 in
// the publisher's own directory and 1.5 O + R/2 in another's, where N is the round trip
// to the nearest site, O to the owner, and R from the owner to reader.
func (t Target) computeArrivalFloor(publisher, owner, reader int) time.Duration {
	lastLeg := t.Sites[owner].RoundTrips[t.Sites[reader].Name] / 2
	if owner == publisher {
		return t.Sites[publisher].GetNearestRoundTrip() + lastLeg
	}
	return t.Sites[publisher].RoundTrips[t.Sites[owner].Name]*3/2 + lastLeg
}

// computePublishFloor returns the arrival floor of the farthest reader.
func (t Target) computePublishFloor(publisher, owner int) (floor time.Duration) {
	for reader := range t.Sites {
		if reader != publisher {
			floor = max(floor, t.computeArrivalFloor(publisher, owner, reader))
		}
	}
	return floor
}

// manifestKind says what a manifest names.
type manifestKind int

const (
	manifestOfNothing manifestKind = iota
	manifestOfFrame
	manifestOfShot
	manifestOfRerender
)

// publishManifest publishes from the sites in turn. Every other site polls for the
// manifest once it can have arrived, and then reads the frames that it names.
func (r *deliverRun) publishManifest(ctx context.Context, index int, scheduledTime time.Time) {
	publisher, round := r.sites[index%len(r.sites)], index/len(r.sites)
	script := r.newPublishScript(index)
	owner, path := script.owner, script.manifestPath

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var readers sync.WaitGroup
	defer readers.Wait()
	for _, site := range r.sites {
		if site != publisher && r.isResponsible(site, index) {
			readers.Go(func() {
				_ = sleepUntil(ctx, scheduledTime.Add(r.getPollDelay(publisher.index, owner, site.index))) // receiveManifest reports an ended ctx.
				r.publishes.addOutcome(filepath.Base(path), r.receiveManifest(ctx, site, chooseClient(round, index, workstationReadPeriod), script, scheduledTime))
			})
		}
	}
	if r.options.Watch != nil && r.isResponsible(r.sites[owner], index) {
		readers.Go(func() { r.watcher.measureEvent(ctx, owner, path, scheduledTime) })
	}
	if !r.isResponsible(publisher, index) {
		return
	}
	frames, kind := publisher.getLastFrame(), manifestOfNothing // The readers of MixFarm only look the frame up.
	if r.farm == nil {
		frames, kind = publisher.chooseManifestFrames(scheduledTime, r.options.DeliveryInterval)
	}
	root, preparationStartTime := publisher.GetPath(chooseClient(round+round/len(studioPublishMethods), round, workstationPublishPeriod), ""), time.Now()
	err := r.prepareVersion(ctx, script, root, frames)
	preparation := time.Since(preparationStartTime)
	if err == nil {
		err = script.publishVersion(root, frames)
	}
	r.publishes.addOutcome(filepath.Base(path), publishOutcome{
		Kind: kind, Floor: r.target.computePublishFloor(publisher.index, owner), Preparation: preparation,
		Published: newSlowestResult(0, err), Script: newSlowestResult(time.Since(scheduledTime), err), ScheduledTime: scheduledTime,
		publishRoute: publishRoute{Publisher: publisher.Name, Owner: r.sites[owner].Name},
	})
	publisher.requestSpans(script, root)
	if err != nil {
		cancel()
	} else if kind == manifestOfShot {
		// The re-render starts once the other sites have cached the shot. A worker cannot observe that.
		readers.Wait()
		if r.worker.Site == "" || sleepUntil(ctx, scheduledTime.Add(r.options.DeliveryInterval)) == nil {
			r.sequences[frames.First.Sequence].requestRerender(frames)
		}
	}
}

// isResponsible reports whether this worker does site's part in the operation with the given index.
// In MixFarm all workers follow one schedule, and one worker of each site is drawn.
func (r *deliverRun) isResponsible(site *siteState, index int) bool {
	return site.isLocal() && (r.farm == nil || rand.New(rand.NewPCG(uint64(index), uint64(site.index))).IntN(r.worker.Count) == r.worker.Index)
}

// chooseClient returns workstationIndex for one sequenceNumber in each period, and otherwise clientIndex.
func chooseClient(clientIndex, sequenceNumber, period int) int {
	if sequenceNumber%period == period-1 {
		return workstationIndex
	}
	return clientIndex
}

// getPollDelay returns when reader starts to poll for a manifest. Earlier polls would only
// add load. Plain directories may belong to a system whose close waits for no other site.
func (r *deliverRun) getPollDelay(publisher, owner, reader int) time.Duration {
	if r.target.DevCluster == nil && r.worker.Site == "" {
		return r.sites[publisher].RoundTrips[r.sites[reader].Name] / 2
	}
	return r.target.computeArrivalFloor(publisher, owner, reader)
}

func (r *deliverRun) receiveManifest(ctx context.Context, site *siteState, clientIndex int, script publishScript, scheduledTime time.Time) (outcome publishOutcome) {
	root := site.GetPath(clientIndex, "")
	ranges, err := readManifest(ctx, root, script.manifestPath)
	outcome.Published = newSlowestResult(time.Since(scheduledTime), r.wrongReads.recordResult(err))
	outcome.Reader = site.Name
	defer site.requestSpans(script, root)
	for _, frames := range ranges {
		if r.farm != nil {
			r.farm.lookUpNamedFrame(ctx, site, root, frames)
			continue
		}
		trace := &DeliveryTrace{Route: site.Name, Manifest: outcome.Published.Latency}
		if frames.Count > 1 {
			outcome.Trace = trace
			clientIndex = 0 // One client of each site plays all shots, so a re-render meets its caches.
		}
		err = cmp.Or(err, r.readFrames(ctx, site, clientIndex, frames, trace))
		versionStartTime := time.Now()
		err = cmp.Or(err, r.verifyVersion(ctx, script, root, frames))
		trace.Version = time.Since(versionStartTime)
	}
	outcome.Delivered = newSlowestResult(time.Since(scheduledTime), err)
	return outcome
}

// manifestContent has its own path and a checksum, so that a reader on another machine can verify it.
type manifestContent struct {
	Path     string       `json:"path"`
	Frames   []frameRange `json:"frames"`
	Checksum uint32       `json:"checksum"`
}

func encodeManifest(path string, frames ...frameRange) []byte {
	content := manifestContent{Path: path, Frames: frames, Checksum: crc32.ChecksumIEEE(fmt.Append(nil, frames))}
	encoded, _ := json.Marshal(content) // These types always encode.
	return encoded
}

// readManifest polls until path exists at the client whose directory is root, and returns the frames that it names.
func readManifest(ctx context.Context, root, path string) ([]frameRange, error) {
	var encoded []byte
	if err := retryWhile(ctx, isNotExist, func() (err error) {
		encoded, err = os.ReadFile(filepath.Join(root, path))
		return err
	}); err != nil {
		return nil, err
	}
	var content manifestContent
	if json.Unmarshal(encoded, &content) != nil || !bytes.Equal(encoded, encodeManifest(path, content.Frames...)) {
		return nil, fmt.Errorf("%w: manifest %s has %d bytes in %s that were not published", errTorn, path, len(encoded), root)
	}
	return content.Frames, nil
}

func writeManifest(path string, manifest []byte) error {
	temporaryPath := path + ".tmp"
	if err := os.WriteFile(temporaryPath, manifest, fileMode); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}
