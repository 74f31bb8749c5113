package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devtools/bench/studio"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

// coldLookupsPerSecond is the rate of lookups of uniformly random files, which no cache holds.
const coldLookupsPerSecond = 100

// NamespaceOptions describes the namespace workload.
type NamespaceOptions struct {
	FileCount uint64 `json:"file_count"`
	// ChunkCount is the number of chunks of each file, loaded or committed.
	ChunkCount uint64 `json:"chunk_count"`
	// CommitsPerSecond is the rate of the phase "commits".
	CommitsPerSecond float64 `json:"commits_per_second"`
	// KeepVersions, unless zero, is the retention of every file. The phase "commits" then measures how late expiry is.
	KeepVersions time.Duration `json:"keep_versions_nanoseconds,omitempty"`
	// MemoryLimit, unless zero, is the memory_limit of every meta node.
	MemoryLimit config.Size `json:"memory_limit,omitempty"`
	// EvictsTables keeps the loaded tables out of the kernel's page cache, as in a namespace that is far larger than memory.
	EvictsTables bool     `json:"evicts_tables,omitempty"`
	Phases       []string `json:"phases"` // Of ListNamespacePhases.
	// Load is one round of the main job. A phase runs rounds until its action has finished.
	Load DeliverOptions `json:"load"`
	// ReportProgress is called with the name of each step.
	ReportProgress func(completed, total int64, phase string) `json:"-"`
}

type namespaceRun struct {
	target   Target
	cluster  *devcluster.Cluster
	options  NamespaceOptions
	tree     *studio.Tree
	endpoint *transport.Endpoint
	site     config.Site // The first site, which is the one that phases act on.
	meta     *metaclient.Client
	report   *NamespaceReport
}

// RunNamespace loads a studio's tree into every meta node of a new dev cluster, and runs the main
// job during each phase. After a failed phase it returns the report of the earlier ones with the error.
func RunNamespace(ctx context.Context, target Target, options NamespaceOptions) (*NamespaceReport, error) {
	if target.DevCluster == nil || len(target.Sites) < 2 || options.FileCount > studio.MaxFileCount {
		return nil, core.Errorf(core.KindInvalid, "the namespace workload needs a dev cluster of at least 2 sites, and at most %d files", uint64(studio.MaxFileCount))
	}
	if options.ChunkCount < 1 || options.ChunkCount > studio.MaxChunkCount || !(options.CommitsPerSecond > 0 && options.CommitsPerSecond*options.Load.Duration.Seconds() <= maxOperationCount) {
		return nil, core.Errorf(core.KindInvalid, "files have %d chunks and the commit rate is %g/s, expected 1 to %d chunks and 1 to %d commits in a round",
			options.ChunkCount, options.CommitsPerSecond, studio.MaxChunkCount, maxOperationCount)
	}
	for _, name := range options.Phases {
		if namespaceActions[name] == nil {
			return nil, core.Errorf(core.KindInvalid, "phase %q is not one of %v", name, ListNamespacePhases())
		}
	}
	endpoint, err := target.DevCluster.OpenAdminEndpoint()
	if err != nil {
		return nil, err
	}
	defer endpoint.Close()
	r := &namespaceRun{
		target: target, cluster: target.DevCluster, options: options, endpoint: endpoint,
		tree: studio.NewTree(options.FileCount), site: endpoint.Config().Sites[0],
	}
	r.tree.ChunkCount = options.ChunkCount
	r.report = &NamespaceReport{Target: target, Offered: options, FileCount: r.tree.GetFileCount()}
	r.meta = metaclient.New(endpoint, r.site.ID, metaclient.Options{})
	defer r.meta.Close()
	if err := r.loadTree(ctx); err != nil {
		return nil, fmt.Errorf("load the tree: %w", err)
	}
	if options.EvictsTables {
		defer r.startEvictingTables(ctx)()
	}
	for _, name := range options.Phases {
		if err := r.runPhase(ctx, name); err != nil {
			return r.report, fmt.Errorf("phase %q: %w", name, err)
		}
	}
	return r.report, nil
}

func (r *namespaceRun) loadTree(ctx context.Context) error {
	r.options.ReportProgress(0, 0, "loading")
	loader, startTime := treeLoader{target: r.target, cluster: r.cluster, tree: r.tree, meta: r.meta}, time.Now()
	for _, site := range r.cluster.Config().Sites {
		r.tree.Sites = append(r.tree.Sites, site.ID)
	}
	if err := errors.Join(r.setMemoryLimit(), r.setRetention(ctx)); err != nil {
		return err
	}
	if err := loader.loadMetaNodes(ctx); err != nil {
		return err
	}
	r.report.DiskBytes, r.report.LoadSeconds, startTime = loader.diskBytes, time.Since(startTime).Seconds(), time.Now()
	err := loader.startCluster(ctx)
	r.report.StartSeconds = time.Since(startTime).Seconds()
	return err
}

func (r *namespaceRun) runPhase(ctx context.Context, name string) error {
	r.options.ReportProgress(0, 0, name)
	phase := NamespacePhaseReport{Name: name}
	publish, lookup := latencyRecorder{timeout: r.options.Load.Timeout}, latencyRecorder{timeout: r.options.Load.Timeout}
	err := runRoundsDuring(ctx, func(ctx context.Context) (err error) {
		phase.Result, err = namespaceActions[name](r, ctx)
		return err
	}, func(ctx context.Context) error {
		return runDeliverRound(ctx, r.target, r.options.Load, publish.recordPublish, &r.report.loadErr, func(ctx context.Context, load schedule, _ *errgroup.Group) {
			load.runOperations(ctx, coldLookupsPerSecond, func(_ context.Context, index int, scheduledTime time.Time) {
				err := r.checkRandomFile(index)
				lookup.recordSample(time.Since(scheduledTime), err)
			})
		})
	})
	phase.Publish, phase.ColdLookup = publish.buildSummary(), lookup.buildSummary()
	phase.PeakResidentBytes = r.target.readUsage()[config.RoleMeta].PeakResidentBytes
	r.report.Phases = append(r.report.Phases, phase)
	return err
}

func (r *namespaceRun) checkRandomFile(index int) error {
	path, size := r.tree.DescribeFile(rand.Uint64N(r.tree.GetFileCount()))
	info, err := os.Stat(r.target.Sites[index%len(r.target.Sites)].GetPath(index, path))
	if err == nil && uint64(info.Size()) != size {
		return fmt.Errorf("%s has %d bytes, expected %d", path, info.Size(), size)
	}
	return err
}
