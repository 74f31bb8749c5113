package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
)

const (
	// Writers keep about coldBytesInFlight in flight, so that small frames also fill the links.
	coldBytesInFlight  = 200e6
	maxColdWriterCount = 256
	coldTimeout        = 10 * time.Minute // Of saving, placing or reading one shot.
)

// ColdShot is a frame sequence whose bytes depend only on its fields, so that one
// machine can save it and another can verify it.
type ColdShot struct {
	Directory  string      `json:"directory"` // Relative to each client's directory.
	FrameCount int         `json:"frame_count"`
	FrameSize  config.Size `json:"frame_size"`
	Bandwidth  config.Rate `json:"bandwidth_bytes_per_second"` // Of one link.
}

// NewColdShot returns ten seconds of frames of the mean size.
func NewColdShot() ColdShot {
	return ColdShot{Directory: "cold", FrameCount: 240, FrameSize: MeanFrameSize, Bandwidth: config.DefaultBandwidth}
}

// Validate returns an error of core.KindInvalid if a field is out of range.
func (s ColdShot) Validate() error {
	options := NewDeliverOptions()
	options.FrameSize, options.ShotFrameCount = int64(s.FrameSize), s.FrameCount
	return options.Validate()
}

func (s ColdShot) getFramePath(index int) string {
	return filepath.Join(s.Directory, fmt.Sprintf("beauty.%07d.exr", index))
}

func (s ColdShot) newFrameHeader(index int) contentHeader {
	return contentHeader{RunID: xxhash.Sum64String(s.Directory), FileID: uint64(index), Generation: 1, Size: int64(s.FrameSize)}
}

func (s ColdShot) countBytes() int64 { return int64(s.FrameCount) * int64(s.FrameSize) }

// SaveFrames saves the shot at the first site of target. Its directory must not exist.
func (s ColdShot) SaveFrames(ctx context.Context, target Target) error {
	ctx, cancel := context.WithTimeout(ctx, coldTimeout)
	defer cancel()
	if err := target.createDirectories(ctx, map[string]int{s.Directory: 0}); err != nil {
		return err
	}
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(int(min(1+coldBytesInFlight/s.FrameSize, maxColdWriterCount)))
	for index := range s.FrameCount {
		writers.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			if _, err := writeContent(target.Sites[0].GetPath(index, s.getFramePath(index)), s.newFrameHeader(index)); err != nil {
				return err
			}
			return target.waitUntilVisible(ctx, s.getFramePath(index))
		})
	}
	return writers.Wait()
}

// ColdReport is the result of one read of a shot.
type ColdReport struct {
	ColdShot
	Reader  string   `json:"reader"`
	Holders []string `json:"holders,omitempty"` // Known only on a dev cluster.
	Seconds float64  `json:"seconds"`
	// LinkTimeRatio is Seconds over the time that one link needs for the bytes.
	LinkTimeRatio float64        `json:"link_time_ratio"`
	FrameRead     LatencySummary `json:"frame_read"`
	Usage         ResourceUsage  `json:"usage"`
}

// ReadFrames reads and verifies the frames in order, on one thread, at the last site of target.
func (s ColdShot) ReadFrames(ctx context.Context, target Target) (report ColdReport, err error) {
	ctx, cancel := context.WithTimeout(ctx, coldTimeout)
	defer cancel()
	reader, frameRead := target.Sites[len(target.Sites)-1], latencyRecorder{timeout: coldTimeout}
	report = ColdReport{ColdShot: s, Reader: reader.Name}
	report.Usage = target.measureUsage(func() {
		startTime := time.Now()
		for index := 0; index < s.FrameCount && err == nil; index++ {
			openTime := time.Now()
			_, err = verifyContent(reader.GetPath(0, s.getFramePath(index)), s.newFrameHeader(index))
			frameRead.recordSample(time.Since(openTime), err)
			err = cmp.Or(err, ctx.Err())
		}
		report.Seconds = time.Since(startTime).Seconds()
	})
	report.FrameRead, report.LinkTimeRatio = frameRead.buildSummary(), report.Seconds*float64(s.Bandwidth)/float64(s.countBytes())
	return report, err
}

// WriteText prints the report, with tab-separated columns.
func (r ColdReport) WriteText(writer io.Writer) {
	fmt.Fprintf(writer, "%d frames of %d bytes in %s, read at %s", r.FrameCount, r.FrameSize, r.Directory, r.Reader)
	if r.Holders != nil {
		fmt.Fprintf(writer, " from %v", r.Holders)
	}
	fmt.Fprintf(writer, "\n%.2f s: %.3f x bytes / %v\n\n", r.Seconds, r.LinkTimeRatio, r.Bandwidth)
	writeLatencyTable(writer, []latencyRow{{"frame read", r.FrameRead}})
	r.Usage.writeTable(writer, r.countBytes())
}
