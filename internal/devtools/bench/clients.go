package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

const (
	assetSize = 70_000 // Too large to be inline, so reads reach the volumes.
	// setupConcurrency bounds the assets that a worker saves, and by default the clients that it connects, at once.
	setupConcurrency     = 256
	maxClientCount       = 1_000_000
	maxClientThreadCount = 256
	maxAssetCount        = 1_000_000
	maxClientRate        = 100_000
)

// ClientsOptions describes the read load at each site.
type ClientsOptions struct {
	Duration time.Duration `json:"duration_nanoseconds"`
	// ClientCount includes the site's mounts. Clients in the workers' processes make up the rest.
	ClientCount int `json:"client_count"`
	ThreadCount int `json:"thread_count"` // Of each client. Only concurrent lookups can share a request.
	AssetCount  int `json:"asset_count"`
	// ConnectConcurrency is the number of clients that each worker connects at once.
	ConnectConcurrency int `json:"-"`
	// The rates are those of each client.
	LookupsPerSecond float64       `json:"lookups_per_second"`
	ReadsPerSecond   float64       `json:"reads_per_second"`
	Timeout          time.Duration `json:"timeout_nanoseconds"` // Of each operation.
	// OpenEndpoint returns a new endpoint with a mount's certificate of the named site.
	OpenEndpoint func(site string) (*transport.Endpoint, error) `json:"-"`
}

// NewClientsOptions returns the clients of one of the studio's sites.
func NewClientsOptions() ClientsOptions {
	return ClientsOptions{
		Duration: time.Minute, ClientCount: 3400, ThreadCount: 8, AssetCount: 2000, ConnectConcurrency: setupConcurrency,
		LookupsPerSecond: 5, ReadsPerSecond: 0.1, Timeout: 15 * time.Second,
	}
}

// Validate returns an error of core.KindInvalid if an option is out of range.
func (o ClientsOptions) Validate() error {
	perSecond := o.LookupsPerSecond + o.ReadsPerSecond
	switch isRateInRange := min(o.LookupsPerSecond, o.ReadsPerSecond) >= 0 && perSecond > 0 && perSecond <= maxClientRate; {
	case o.Duration <= 0 || o.Timeout <= 0:
		return core.Errorf(core.KindInvalid, "duration %v and timeout %v must be positive", o.Duration, o.Timeout)
	case o.ClientCount < 1 || o.ClientCount > maxClientCount:
		return core.Errorf(core.KindInvalid, "a site has %d clients, expected 1 to %d", o.ClientCount, maxClientCount)
	case o.ThreadCount < 1 || o.ThreadCount > maxClientThreadCount:
		return core.Errorf(core.KindInvalid, "a client has %d threads, expected 1 to %d", o.ThreadCount, maxClientThreadCount)
	case o.AssetCount < 1 || o.AssetCount > maxAssetCount:
		return core.Errorf(core.KindInvalid, "a site has %d assets, expected 1 to %d", o.AssetCount, maxAssetCount)
	case o.ConnectConcurrency < 0:
		return core.Errorf(core.KindInvalid, "the connect concurrency is %d, expected a positive number", o.ConnectConcurrency)
	case !isRateInRange:
		return core.Errorf(core.KindInvalid, "a client makes %g lookups/s and %g reads/s, expected a sum above 0 and up to %d", o.LookupsPerSecond, o.ReadsPerSecond, maxClientRate)
	}
	return nil
}

// RunClients runs RunClientsWorker for every site of target in this process.
func RunClients(ctx context.Context, target Target, options ClientsOptions) (*ClientsReport, error) {
	results := make([]*ClientsResult, len(target.Sites))
	if err := runForEachIndex(len(results), func(index int) (err error) {
		results[index], err = RunClientsWorker(ctx, target.Sites[index], options, Worker{Count: 1})
		return err
	}); err != nil {
		return nil, err
	}
	return mergeClientsResults(results)
}

type clientsRun struct {
	options      ClientsOptions
	startTime    time.Time
	lookup, read latencyRecorder
	timeline     timelineRecorder
	wrongReads   wrongReadRecorder
}

// RunClientsWorker runs worker's share of the clients of site. They look up and read assets
// with Zipf popularity. The assets are left in place, and later runs reuse them.
func RunClientsWorker(ctx context.Context, site Site, options ClientsOptions, worker Worker) (*ClientsResult, error) {
	target, err := NewTarget([]Site{site})
	err = cmp.Or(err, options.Validate())
	if err != nil {
		return nil, err
	}
	directory := "bench-assets-" + site.Name
	if err := createAssets(ctx, target, directory, options.AssetCount, worker); err != nil {
		return nil, fmt.Errorf("create the assets: %w", err)
	}
	clientCount := (options.ClientCount + worker.Index) / worker.Count
	clients, err := connectAssetClients(ctx, site, directory, clientCount, options)
	if err != nil {
		return nil, fmt.Errorf("connect %d clients: %w", clientCount, err)
	}
	defer closeAssetClients(clients)
	if delay := time.Since(worker.StartTime); !worker.StartTime.IsZero() && delay > 0 {
		return nil, fmt.Errorf("the clients connected %v after the start time: choose a later one", delay)
	}

	run := &clientsRun{options: options, startTime: cmp.Or(worker.StartTime, time.Now())}
	run.lookup.timeout, run.read.timeout = options.Timeout, options.Timeout
	var running sync.WaitGroup
	for _, client := range clients {
		for range options.ThreadCount {
			running.Go(func() { run.runThread(ctx, client) })
		}
	}
	running.Wait()
	return &ClientsResult{
		Site: site.Name, Offered: options, ClientCount: len(clients), KernelMountCount: target.KernelMountCount,
		Duration: max(time.Since(run.startTime), options.Duration), WrongReads: run.wrongReads.counts,
		Lookup: run.lookup.histogram, Read: run.read.histogram, Timeline: run.timeline.seconds,
	}, ctx.Err()
}

// runThread has Poisson arrivals. An operation that waits for the previous one is still timed from its arrival.
func (r *clientsRun) runThread(ctx context.Context, client assetClient) {
	ctx, cancel := context.WithDeadline(ctx, r.startTime.Add(r.options.Duration+r.options.Timeout))
	defer cancel()
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	popularity := rand.NewZipf(random, zipfExponent, 1, uint64(r.options.AssetCount-1))
	clientRate := r.options.LookupsPerSecond + r.options.ReadsPerSecond
	perSecond := clientRate / float64(r.options.ThreadCount)
	for seconds := random.ExpFloat64() / perSecond; seconds < r.options.Duration.Seconds(); seconds += random.ExpFloat64() / perSecond {
		scheduledTime := r.startTime.Add(time.Duration(seconds * float64(time.Second)))
		recorder, operation := &r.lookup, client.checkLookup
		if random.Float64()*clientRate < r.options.ReadsPerSecond {
			recorder, operation = &r.read, client.checkContent
		}
		err := sleepUntil(ctx, scheduledTime)
		if errors.Is(err, context.Canceled) {
			return
		} else if err == nil {
			err = r.wrongReads.recordResult(operation(ctx, int(popularity.Uint64())))
		}
		latency := time.Since(scheduledTime)
		recorder.recordSample(latency, err)
		r.timeline.recordSample(int(seconds), latency, err)
	}
}

func formatAssetName(asset int) string { return fmt.Sprintf("asset.%07d.tx", asset) }

func newAssetHeader(asset int) contentHeader {
	return contentHeader{FileID: uint64(asset), Generation: 1, Size: assetSize}
}

// createAssets saves worker's share of the missing assets, and waits for the other workers' shares.
func createAssets(ctx context.Context, target Target, directory string, assetCount int, worker Worker) error {
	if !worker.StartTime.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, worker.StartTime)
		defer cancel()
	}
	if err := target.createDirectories(ctx, map[string]int{directory: 0}); err != nil {
		return err
	}
	getMount := func(asset int) mountAssetClient {
		return mountAssetClient(target.Sites[0].GetPath(asset/worker.Count, directory))
	}
	if err := runForEachIndex(assetCount, func(asset int) (err error) {
		if mount := getMount(asset); asset%worker.Count == worker.Index && mount.checkLookup(ctx, asset) != nil {
			_, err = writeContent(filepath.Join(string(mount), formatAssetName(asset)), newAssetHeader(asset))
		}
		return cmp.Or(err, ctx.Err())
	}); err != nil {
		return err
	}
	for {
		if entries, err := os.ReadDir(string(getMount(0))); err != nil || len(entries) >= assetCount {
			return err
		}
		if err := core.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}

// runForEachIndex calls task for each index below count, setupConcurrency at a time, until one fails.
func runForEachIndex(count int, task func(index int) error) error {
	return runWithConcurrency(count, setupConcurrency, task)
}

func runWithConcurrency(count, concurrency int, task func(index int) error) error {
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(concurrency)
	for index := 0; index < count && failed.Err() == nil; index++ {
		group.Go(func() error { return task(index) })
	}
	return group.Wait()
}
