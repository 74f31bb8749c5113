package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

const stripesTimeout = 30 * time.Second

var stripesPhases = []string{"save", "tiles", "frames"}

// StripesOptions describes the stripes workload, which compares the ways in which a site stores chunks.
type StripesOptions struct {
	// Shot has the mean size. The sizes of its frames are uniform between a half and three halves of that.
	Shot            ColdShot `json:"shot"`
	FramesPerSecond float64  `json:"frames_per_second"`
	TilesPerSecond  float64  `json:"tiles_per_second"`
	Phases          []string `json:"phases"`
}

// NewStripesOptions returns phases of 20 s each.
func NewStripesOptions() StripesOptions {
	return StripesOptions{Shot: ColdShot{Directory: "stripes", FrameCount: 80, FrameSize: MeanFrameSize}, FramesPerSecond: 4, TilesPerSecond: 100, Phases: stripesPhases}
}

// Validate returns an error of core.KindInvalid if a field is out of range.
func (o StripesOptions) Validate() error {
	isUnknown := func(phase string) bool { return !slices.Contains(stripesPhases, phase) }
	if isPositive := o.FramesPerSecond > 0 && o.TilesPerSecond > 0; !isPositive || o.Shot.FrameSize < 2*core.BlockSize || slices.ContainsFunc(o.Phases, isUnknown) {
		return core.Errorf(core.KindInvalid, "got %+v, expected positive rates, frames of two tiles or more, and phases among %v", o, stripesPhases)
	}
	return o.Shot.Validate()
}

func (o StripesOptions) newFrameHeader(index int) contentHeader {
	header := o.Shot.newFrameHeader(index)
	header.Size = header.Size/2 + rand.New(rand.NewPCG(header.RunID, header.FileID)).Int64N(header.Size)
	return header
}

// StripesReport is the result of RunStripes.
type StripesReport struct {
	Options      StripesOptions `json:"options"`
	LogicalBytes int64          `json:"logical_bytes"`
	StoredBytes  int64          `json:"stored_bytes"` // The growth of the volumes of all sites.
	Save         LatencySummary `json:"save"`
	Close        LatencySummary `json:"close"`
	TileRead     LatencySummary `json:"tile_read"`
	FrameRead    LatencySummary `json:"frame_read"`
}

// RunStripes runs each phase on its own client of the first site, if that has enough. endpoint must be an administrator's.
func RunStripes(ctx context.Context, target Target, endpoint *transport.Endpoint, options StripesOptions) (*StripesReport, error) {
	report, site := &StripesReport{Options: options}, target.Sites[0]
	for client, phase := range options.Phases {
		getPath := func(index int) string { return site.GetPath(client, options.Shot.getFramePath(index)) }
		switch phase {
		case "save":
			if err := os.Mkdir(site.GetPath(client, options.Shot.Directory), directoryMode); err != nil {
				return nil, err
			}
			if err := report.measureSaves(ctx, endpoint, getPath); err != nil {
				return nil, err
			}
		case "tiles":
			report.TileRead = options.measureTiles(ctx, getPath)
		default:
			report.FrameRead = options.measurePhase(ctx, options.FramesPerSecond, func(index int) error {
				_, err := verifyContent(getPath(index), options.newFrameHeader(index))
				return err
			})
		}
	}
	return report, ctx.Err()
}

func (o StripesOptions) measurePhase(ctx context.Context, perSecond float64, operation func(index int) error) LatencySummary {
	recorder := latencyRecorder{timeout: stripesTimeout}
	load := schedule{startTime: time.Now(), duration: time.Duration(float64(o.Shot.FrameCount) / o.FramesPerSecond * float64(time.Second)), timeout: stripesTimeout}
	load.runOperations(ctx, perSecond, func(_ context.Context, index int, scheduledTime time.Time) {
		err := operation(index)
		recorder.recordSample(time.Since(scheduledTime), err)
	})
	return recorder.buildSummary()
}

func (r *StripesReport) measureSaves(ctx context.Context, endpoint *transport.Endpoint, getPath func(index int) string) error {
	var volumes []config.Node
	for _, site := range endpoint.Config().Sites {
		volumes = append(volumes, endpoint.Config().ListNodes(site.ID, config.RoleVolume)...)
	}
	readUsage := func() (siteUsage, error) { return readSiteUsage(ctx, endpoint, volumes) }
	initial, err := readUsage()
	if err != nil {
		return err
	}
	closes := latencyRecorder{timeout: stripesTimeout}
	r.Save = r.Options.measurePhase(ctx, r.Options.FramesPerSecond, func(index int) error {
		closeLatency, err := writeContent(getPath(index), r.Options.newFrameHeader(index))
		closes.recordSample(closeLatency, err)
		return err
	})
	r.Close = closes.buildSummary()
	for index := range r.Options.Shot.FrameCount {
		r.LogicalBytes += r.Options.newFrameHeader(index).Size
	}
	_, err = waitForUsage(ctx, readUsage, func(usage siteUsage) bool {
		r.StoredBytes = int64(usage.totalBytes - initial.totalBytes)
		return true
	})
	return err
}

// measureTiles reads random tiles of frames whose popularity follows Zipf's law.
func (o StripesOptions) measureTiles(ctx context.Context, getPath func(index int) string) LatencySummary {
	tables := make([]core.ChecksumTable, o.Shot.FrameCount)
	var content bytes.Buffer
	for index := range tables {
		content.Reset()
		_, _ = content.ReadFrom(o.newFrameHeader(index).newReader()) // The generator cannot fail.
		tables[index] = core.ComputeChecksumTable(content.Bytes())
	}
	return o.measurePhase(ctx, o.TilesPerSecond, func(tileIndex int) error {
		random := rand.New(rand.NewPCG(uint64(tileIndex), rand.Uint64()))
		index := int(rand.NewZipf(random, 1.1, 8, uint64(o.Shot.FrameCount-1)).Uint64())
		offset, tile := random.Int64N(o.newFrameHeader(index).Size/core.BlockSize)*core.BlockSize, make([]byte, core.BlockSize)
		file, err := os.Open(getPath(index))
		if err != nil {
			return err
		}
		_, err = file.ReadAt(tile, offset)
		return errors.Join(err, tables[index].VerifyBlocks(int(offset), tile), file.Close())
	})
}

func (r *StripesReport) listRows() []latencyRow {
	return []latencyRow{{"save", r.Save}, {"close", r.Close}, {"tile read", r.TileRead}, {"frame read", r.FrameRead}}
}

// CheckResults implements Report.
func (r *StripesReport) CheckResults() error { return checkMisses(r.listRows()) }

// WriteText implements Report.
func (r *StripesReport) WriteText(writer io.Writer) {
	writeLatencyTable(writer, r.listRows())
	if r.LogicalBytes > 0 {
		fmt.Fprintf(writer, "\nAll volumes stored %.3f bytes per byte of %.0f MB\n", float64(r.StoredBytes)/float64(r.LogicalBytes), float64(r.LogicalBytes)/1e6)
	}
}
