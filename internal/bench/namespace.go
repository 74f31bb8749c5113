package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/bench/studio"
	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/consensus"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/meta"
	"github.com/tallowmere/shotfs/internal/metaclient"
	"github.com/tallowmere/shotfs/internal/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// coldLookupsPerSecond is the rate of lookups of uniformly random files, which no cache holds.
const coldLookupsPerSecond = 100

// NamespaceOptions describes the namespace workload.
type NamespaceOptions struct {
	FileCount uint64   `json:"file_count"`
	Phases    []string `json:"phases"` // Of ListNamespacePhases.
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
	r.report = &NamespaceReport{Target: target, Offered: options, FileCount: r.tree.GetFileCount()}
	r.meta = metaclient.New(endpoint, r.site.ID, metaclient.Options{})
	defer r.meta.Close()
	if err := r.loadTree(ctx); err != nil {
		return nil, fmt.Errorf("load the tree: %w", err)
	}
	for _, name := range options.Phases {
		if err := r.runPhase(ctx, name); err != nil {
			return r.report, fmt.Errorf("phase %q: %w", name, err)
		}
	}
	return r.report, nil
}

func (r *namespaceRun) loadTree(ctx context.Context) (err error) {
	r.options.ReportProgress(0, 0, "loading")
	startTime := time.Now()
	directory, err := os.MkdirTemp(r.cluster.Directory(), "tables-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	if err := r.reserveInodes(ctx); err != nil {
		return err
	}
	paths, err := r.tree.WriteTables(ctx, directory)
	if err := errors.Join(err, r.cluster.WaitUntilReady(ctx), r.cluster.Down(ctx)); err != nil {
		return err
	}
	for _, site := range r.tree.Sites {
		for _, node := range r.cluster.Config().ListNodes(site, config.RoleMeta) {
			if err := r.ingestTables(ctx, node, paths); err != nil {
				return fmt.Errorf("%s: %w", node.Name, err)
			}
		}
	}
	r.report.LoadSeconds, startTime = time.Since(startTime).Seconds(), time.Now()
	if err = r.cluster.Start(ctx, devcluster.AllProcesses); err == nil {
		err = r.cluster.WaitUntilReady(ctx)
	}
	r.report.StartSeconds = time.Since(startTime).Seconds()
	return err
}

// reserveInodes takes the tree's inode IDs from leases, so that no client is given them, and creates its root.
func (r *namespaceRun) reserveInodes(ctx context.Context) error {
	for _, site := range r.cluster.Config().Sites {
		r.tree.Sites = append(r.tree.Sites, site.ID)
	}
	for index := range r.tree.GetLeaseCount() {
		lease, err := r.meta.AcquireLease(ctx, nil)
		if err != nil {
			return err
		}
		first, err := lease.AllocateInode()
		if r.tree.FirstInodes = append(r.tree.FirstInodes, uint64(first)); err == nil && index == 0 {
			link := &pb.Link{Parent: uint64(core.RootInode), Name: []byte(studio.RootName)}
			root := &pb.CreateInode{Link: link, Inode: uint64(first), Type: pb.FileType_FILE_TYPE_DIRECTORY}
			_, err = lease.Mutate(ctx, &pb.Mutation{Operation: &pb.Mutation_CreateInode{CreateInode: root}})
		}
		if err := errors.Join(err, lease.End(ctx)); err != nil {
			return err
		}
	}
	return r.target.waitUntilVisible(ctx, studio.RootName)
}

func (r *namespaceRun) ingestTables(ctx context.Context, node config.Node, paths []string) error {
	return consensus.EditStoppedState(meta.GetRaftDirectory(node), func(database *pebble.DB) error {
		err := r.tree.IngestTables(ctx, database, paths)
		r.report.DiskBytes = uint64(database.Metrics().Total().TablesSize)
		return err
	})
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
