// Package canary measures publish latency between every pair of sites.
//
// Each site's canary publishes a small file as an artist publishes a manifest,
// and reads the other sites' files as they appear. A file carries its publisher's
// start time, so the result includes the offset between the two clocks. It also
// carries the publisher's latest measurements, so any site can report all pairs.
package canary

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/client"
	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// Directory has one subdirectory per site, which that site owns.
	Directory = "/.shotfs-canary"
	// Interval is the time between two publishes of a site.
	Interval = 5 * time.Second

	probeFileName = "probe.json"
)

// Measurement is the latest publish of From that To has read.
type Measurement struct {
	From        string        `json:"from"`
	To          string        `json:"to"`
	Latency     time.Duration `json:"latency_nanoseconds"`
	ReceiveTime time.Time     `json:"receive_time"`
}

// IsStale reports whether a newer measurement is overdue.
func (m Measurement) IsStale() bool { return time.Since(m.ReceiveTime) > 6*Interval }

type probe struct {
	Site         string                 `json:"site"`
	StartTime    time.Time              `json:"start_time"`
	Measurements map[string]Measurement `json:"measurements"` // By Measurement.From.
}

type canary struct {
	client *client.Client
	site   string

	mutex        sync.Mutex
	measurements map[string]Measurement
}

// Run runs the canary of options.Site until ctx ends. It retries after every failure.
func Run(ctx context.Context, options client.Options) {
	c := &canary{site: options.Site, measurements: map[string]Measurement{}}
	c.repeatOperation(ctx, "connect", func(ctx context.Context) (err error) {
		c.client, err = client.Connect(ctx, options)
		if err != nil {
			return err
		}
		if err := c.client.MkdirAll(ctx, path.Join(Directory, c.site), 0o755); err != nil {
			return errors.Join(err, c.client.Close())
		}
		var group sync.WaitGroup
		group.Go(func() { c.repeatOperation(ctx, "watch", c.watchProbes) })
		group.Go(func() { c.repeatOperation(ctx, "publish", c.publishProbe) })
		group.Wait()
		return c.client.Close()
	})
}

func (c *canary) repeatOperation(ctx context.Context, name string, operation func(context.Context) error) {
	failures := failureCount.WithLabelValues(c.site, name)
	core.RunPeriodically(ctx, Interval, func() {
		if err := operation(ctx); err != nil && ctx.Err() == nil {
			failures.Inc()
			slog.Warn("canary operation failed", "site", c.site, "operation", name, "error", err)
		}
	})
}

func (c *canary) publishProbe(ctx context.Context) error {
	c.mutex.Lock()
	content, err := json.Marshal(probe{Site: c.site, StartTime: time.Now(), Measurements: c.measurements})
	c.mutex.Unlock()
	if err != nil {
		return err
	}
	probePath := path.Join(Directory, c.site, probeFileName)
	if err := c.client.WriteFile(ctx, probePath+".tmp", content, 0o644); err != nil {
		return err
	}
	return c.client.Rename(ctx, probePath+".tmp", probePath)
}

func (c *canary) watchProbes(ctx context.Context) error {
	for event, err := range c.client.Watch(ctx, Directory, client.WatchOptions{Match: "*/" + probeFileName}) {
		if err != nil {
			return err
		}
		if event.Type != client.EventRenamed && event.Type != client.EventSaved {
			continue
		}
		received, err := readProbe(ctx, c.client, event.Path)
		if err != nil {
			return err
		}
		if received.Site != c.site {
			c.recordMeasurement(Measurement{From: received.Site, To: c.site, Latency: time.Since(received.StartTime), ReceiveTime: time.Now()})
		}
	}
	return nil
}

func (c *canary) recordMeasurement(measurement Measurement) {
	publishLatency.WithLabelValues(measurement.From, measurement.To).Observe(measurement.Latency.Seconds())
	lastReceiveTime.WithLabelValues(measurement.From, measurement.To).SetToCurrentTime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.measurements[measurement.From] = measurement
}

func readProbe(ctx context.Context, reader *client.Client, probePath string) (received probe, err error) {
	content, err := reader.ReadFile(ctx, probePath)
	if err == nil {
		err = json.Unmarshal(content, &received)
	}
	return received, err
}

// ReadMeasurements returns what the canaries of sites last published about each
// other, ordered by receiving site. It skips a site without a canary.
func ReadMeasurements(ctx context.Context, reader *client.Client, sites []string) ([]Measurement, error) {
	var measurements []Measurement
	for _, site := range sites {
		received, err := readProbe(ctx, reader, path.Join(Directory, site, probeFileName))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, from := range slices.Sorted(maps.Keys(received.Measurements)) {
			if slices.Contains(sites, from) {
				measurements = append(measurements, received.Measurements[from])
			}
		}
	}
	return measurements, nil
}
