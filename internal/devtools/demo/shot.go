package demo

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	shotDirectory        = "/shows/kestrel/shots/010"
	manifestPath         = shotDirectory + "/manifest.json"
	firstFrameNumber     = 1001
	frameCount           = 48
	rerenderedFrameCount = 12
	frameSize            = 1 << 20
	renderNodeCount      = 12
	manifestPollInterval = 2 * time.Millisecond
	deliveryTimeout      = 2 * time.Minute
)

// DeliveryReport has the timings of one version of the shot.
type DeliveryReport struct {
	Version            int            `json:"version"`
	Site               string         `json:"site"`
	RenderedFrameCount int            `json:"rendered_frame_count"`
	RenderedBytes      int            `json:"rendered_bytes"`
	SaveSeconds        float64        `json:"save_seconds"`
	Readers            []ReaderReport `json:"readers"`
}

// ReaderReport has the timings of one reading site, from the start of the publish.
type ReaderReport struct {
	Site               string  `json:"site"`
	RoundTripSeconds   float64 `json:"round_trip_seconds"`
	PublishSeconds     float64 `json:"publish_seconds"`
	DeliverySeconds    float64 `json:"delivery_seconds"`
	VerifiedFrameCount int     `json:"verified_frame_count"`
}

type site struct {
	name      string
	files     fileSystem
	roundTrip time.Duration // To the rendering site.
}

type manifest struct {
	Version        int               `json:"version"`
	ChecksumByPath map[string]string `json:"frames"`
}

// shot is rendered at the first of its sites and read at all others.
type shot struct {
	observer       Observer
	sites          []site
	checksumByPath map[string]string
}

// deliverVersion renders the first renderCount frames, publishes the manifest, and verifies every frame at every other site.
func (s *shot) deliverVersion(ctx context.Context, version, renderCount int) error {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	farm, readers := s.sites[0], s.sites[1:]
	renderTime := time.Now()
	if err := s.renderFrames(ctx, farm, renderCount); err != nil {
		return err
	}
	report := DeliveryReport{
		Version: version, Site: farm.name, RenderedFrameCount: renderCount, RenderedBytes: renderCount * frameSize,
		SaveSeconds: time.Since(renderTime).Seconds(), Readers: make([]ReaderReport, len(readers)),
	}

	countFrame := s.startStep("Publishing, and reading at the other sites", len(readers)*frameCount)
	group, ctx := errgroup.WithContext(ctx)
	publishTime := time.Now()
	group.Go(func() error { return farm.publishManifest(ctx, manifest{version, s.checksumByPath}) })
	for index, reader := range readers {
		group.Go(func() (err error) {
			report.Readers[index], err = reader.verifyVersion(ctx, version, publishTime, countFrame)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	s.observer.ReportDelivery(report)
	return nil
}

func (s *shot) startStep(description string, totalFrameCount int) (countFrame func()) {
	reportProgress := s.observer.StartStep(description)
	var completed atomic.Int64
	return func() { reportProgress(int(completed.Add(1)), totalFrameCount) }
}

func (s *shot) renderFrames(ctx context.Context, farm site, count int) error {
	countFrame := s.startStep("Saving frames at "+farm.name, count)
	if err := farm.files.MkdirAll(ctx, shotDirectory, 0o755); err != nil {
		return err
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(renderNodeCount)
	for index := range count {
		group.Go(func() error {
			defer countFrame()
			path, frame := fmt.Sprintf("%s/beauty.%d.exr", shotDirectory, firstFrameNumber+index), make([]byte, frameSize)
			_, _ = rand.Read(frame) // crypto/rand.Read never returns an error.
			checksum := computeChecksum(frame)
			mutex.Lock()
			s.checksumByPath[path] = checksum
			mutex.Unlock()
			return farm.files.WriteFile(ctx, path, frame, 0o644)
		})
	}
	return group.Wait()
}

func (s site) publishManifest(ctx context.Context, published manifest) error {
	content, err := json.Marshal(published)
	if err != nil {
		return err
	}
	if err := s.files.WriteFile(ctx, manifestPath+".tmp", content, 0o644); err != nil {
		return err
	}
	return s.files.Rename(ctx, manifestPath+".tmp", manifestPath)
}

// verifyVersion reads each frame once, without a retry: whoever sees the manifest must see its frames.
func (s site) verifyVersion(ctx context.Context, version int, publishTime time.Time, countFrame func()) (ReaderReport, error) {
	received, err := s.waitForManifest(ctx, version)
	if err != nil {
		return ReaderReport{}, fmt.Errorf("wait for manifest version %d at %s: %w", version, s.name, err)
	}
	report := ReaderReport{Site: s.name, RoundTripSeconds: s.roundTrip.Seconds(), PublishSeconds: time.Since(publishTime).Seconds()}
	for _, path := range slices.Sorted(maps.Keys(received.ChecksumByPath)) {
		frame, err := s.files.ReadFile(ctx, path)
		if err != nil {
			return ReaderReport{}, err
		}
		if actual, expected := computeChecksum(frame), received.ChecksumByPath[path]; actual != expected {
			return ReaderReport{}, fmt.Errorf("%s has checksum %s at %s, expected %s", path, actual, s.name, expected)
		}
		report.VerifiedFrameCount++
		countFrame()
	}
	report.DeliverySeconds = time.Since(publishTime).Seconds()
	return report, nil
}

func (s site) waitForManifest(ctx context.Context, version int) (manifest, error) {
	var received manifest
	for received.Version != version {
		if err := core.Sleep(ctx, manifestPollInterval); err != nil {
			return manifest{}, err
		}
		content, err := s.files.ReadFile(ctx, manifestPath)
		if err == nil {
			err = json.Unmarshal(content, &received)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return manifest{}, err
		}
	}
	return received, nil
}

func computeChecksum(frame []byte) string { return fmt.Sprintf("%x", sha256.Sum256(frame)) }
