// Package page is the read-only web page that shows a cluster's status.
package page

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallowmere/shotfs/client"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
	"github.com/tallowmere/shotfs/internal/tools/monitor/canary"
)

const (
	sampleInterval = 2 * time.Second
	detailInterval = 5 * time.Second
	// maxDetailAge hides the details that were collected for an earlier visit.
	maxDetailAge = 30 * time.Second
)

// Page samples a cluster and serves the result. It is also a prometheus.Collector.
type Page struct {
	endpoint *transport.Endpoint
	sample   atomic.Pointer[sample]
	details  atomic.Pointer[details]
	viewed   chan struct{} // Has an element if the page was requested since the details were last collected.
}

// sample is an immutable status with the history of its links.
type sample struct {
	*monitor.Status
	LinkHistories []linkHistory
	Load          *monitor.Load
	Usage         *monitor.NamespaceUsage
}

// details cost a namespace survey and a lease, so they are collected only while someone views the page.
type details struct {
	Alignment      *monitor.Alignment
	Measurements   []measurement
	CanaryErr      error
	collectionTime time.Time
}

// IsCollected is false until the first collection after a visit has finished.
func (d *details) IsCollected() bool { return !d.collectionTime.IsZero() }

type measurement struct {
	canary.Measurement
	WasStale bool // When it was read.
}

// New returns a Page with a first sample. The endpoint needs the role admin.
func New(ctx context.Context, endpoint *transport.Endpoint) *Page {
	page := &Page{endpoint: endpoint, viewed: make(chan struct{}, 1)}
	page.details.Store(&details{})
	page.collectSample(ctx, &sample{})
	return page
}

func (p *Page) collectSample(ctx context.Context, previous *sample) {
	var group sync.WaitGroup
	var load *monitor.Load
	group.Go(func() {
		load = monitor.CollectLoad(ctx, p.endpoint, p.endpoint.Config().Sites, 0, monitor.DefaultLoadLimit)
	})
	next := newSample(previous, monitor.CollectStatus(ctx, p.endpoint))
	next.Usage = monitor.CollectUsage(ctx, p.endpoint, next.Views)
	group.Wait()
	next.Load = load
	p.sample.Store(next)
}

// Run keeps the page current until ctx ends.
func (p *Page) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() {
		for core.Sleep(ctx, sampleInterval) == nil {
			p.collectSample(ctx, p.sample.Load())
		}
	})
	core.RunPeriodically(ctx, detailInterval, func() {
		select {
		case <-p.viewed:
			p.collectDetails(ctx)
		case <-ctx.Done():
		}
	})
	group.Wait()
}

func (p *Page) collectDetails(ctx context.Context) {
	next := &details{Alignment: monitor.CollectAlignment(ctx, p.endpoint)}
	for _, view := range p.sample.Load().Views {
		measurements, err := p.readMeasurements(ctx, view)
		next.CanaryErr = cmp.Or(next.CanaryErr, err)
		for _, latest := range measurements {
			if slices.Contains(view.ConnectedSites, latest.To) {
				next.Measurements = append(next.Measurements, measurement{latest, latest.IsStale()})
			}
		}
	}
	next.collectionTime = time.Now()
	p.details.Store(next)
}

func (p *Page) readMeasurements(ctx context.Context, view monitor.View) ([]canary.Measurement, error) {
	ctx, cancel := context.WithTimeout(ctx, core.RemoteTimeout)
	defer cancel()
	reader, err := client.Connect(ctx, client.Options{ConfigPath: p.endpoint.Config().Path, Certificate: p.endpoint.Identity().Name, Site: view.Site.Name})
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return canary.ReadMeasurements(ctx, reader, slices.Concat(view.ConnectedSites, view.MissingSites))
}

// Describe implements prometheus.Collector. It describes nothing, which makes the collector unchecked.
func (*Page) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (p *Page) Collect(metrics chan<- prometheus.Metric) {
	latest := p.sample.Load()
	latest.CollectMetrics(metrics)
	latest.Load.CollectMetrics(metrics)
}
