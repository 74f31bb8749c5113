// Package faultrun injects a seeded schedule of faults into a dev cluster while
// package workload runs on its mounts, and then checks the histories.
package faultrun

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devtools/history"
	"github.com/tallowmere/shotfs/internal/devtools/history/workload"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

const (
	// With fewer sites, one that fails leaves no second site for a save.
	minSiteCount = 3
	// cacheSize is small, so that eviction is active.
	cacheSize = 16 << 20
	// recoveryTimeout bounds a retirement, an addition of a site, and a repair.
	recoveryTimeout = 2 * time.Minute
)

// Options describes a run.
type Options struct {
	// Cluster needs a Binary, a Topology and an empty Directory, which will hold the logs and histories.
	Cluster      devcluster.Options
	Seed         uint64
	FaultCount   int
	Kinds        []string // A subset of ListKinds. Empty means all.
	Load         float64  // See workload.Options.
	HasQuota     bool     // Gives each client's limited directory its quota.
	HasSnapshots bool     // See workload.Options.
	HasArchive   bool     // Declares the bucket multi_site, so that it holds the only copy of some frames.
	// HasSlowVolumes keeps one volume of each site slow.
	HasSlowVolumes bool
	// OldBinary, if set, is an earlier release that creates the cluster and saves OldFrameCount frames
	// through each mount. The faults then begin while the volumes migrate those.
	OldBinary     string
	OldFrameCount int
	// ReportProgress is called concurrently with the number of faults that have ended.
	ReportProgress func(completed, total int64, detail string)
}

// Validate returns an error of core.KindInvalid if no run is possible with o.
func (o Options) Validate() error {
	if siteCount := len(o.Cluster.Topology.Sites); siteCount < minSiteCount || o.FaultCount < 1 {
		return core.Errorf(core.KindInvalid, "a fault run needs at least %d sites and 1 fault, got %d and %d", minSiteCount, siteCount, o.FaultCount)
	}
	for _, kind := range o.Kinds {
		if !slices.Contains(ListKinds(), kind) {
			return core.Errorf(core.KindInvalid, "unknown kind of fault %q, expected one of %v", kind, ListKinds())
		}
	}
	if entries, _ := os.ReadDir(o.Cluster.Directory); len(entries) > 0 {
		return core.Errorf(core.KindInvalid, "the directory %s is not empty", o.Cluster.Directory)
	}
	return workload.ValidateLoad(o.Load)
}

type run struct {
	options      Options
	turnover     workload.Turnover
	checkTimeout time.Duration // Bounds a command with its repetitions.
	cluster      *devcluster.Cluster
	endpoint     *transport.Endpoint
	histories    []history.History // Once the run has ended.
	startTime    time.Time
	clients      clientList
	// During a round, only its site fault uses these two.
	sites       []string // Those that are not retired.
	needsRepair bool

	faultMutex sync.Mutex
	faults     []history.Fault
}

// Run creates a cluster, runs the schedule and stops the cluster. If the cluster does
// not recover from a fault, Run returns an error, with a report of what came before.
func Run(ctx context.Context, options Options) (*history.Report, error) {
	options.Cluster.Topology.IntraSite = true
	r := &run{options: options, checkTimeout: recoveryTimeout}
	return r.runAndCheck(ctx, r.injectFaults)
}

// runAndCheck is Run for any function that starts the clients and injects faults.
func (r *run) runAndCheck(ctx context.Context, injectFaults func(context.Context) error) (*history.Report, error) {
	r.options.Cluster.CacheSize, r.startTime, r.sites = cacheSize, time.Now(), slices.Clone(r.options.Cluster.Topology.Sites)
	if r.options.OldBinary != "" {
		if err := r.saveOldFrames(ctx); err != nil {
			return nil, err
		}
	}
	cluster, err := devcluster.Up(ctx, r.options.Cluster)
	if err != nil {
		return nil, err
	}
	r.cluster = cluster
	r.endpoint, err = cluster.OpenAdminEndpoint()
	if err != nil {
		return nil, errors.Join(err, cluster.Down(ctx))
	}
	defer r.endpoint.Close()
	// An interrupted fault may have left a mount paused, on which its client would wait.
	err = errors.Join(injectFaults(ctx), cluster.Resume(context.WithoutCancel(ctx), devcluster.AllProcesses), r.clients.stopClients(r.sites...))
	var peerBytes, archivedCount int64
	if err == nil && r.options.HasArchive {
		archivedCount, err = r.countArchivedFiles(ctx)
	}
	if err == nil {
		peerBytes, err = r.sumPeerBytes(ctx)
		err = errors.Join(err, r.auditSites(ctx), r.checkCopies(ctx, false))
	}
	err = errors.Join(err, cluster.Down(ctx), cluster.FindCrashes())
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	histories, readErr := history.ReadDirectories(r.getHistoryDirectory())
	if readErr != nil {
		return nil, errors.Join(err, readErr)
	}
	report := history.Check(histories, r.faults, 0)
	report.PeerBytes, report.ArchivedFileCount, r.histories = peerBytes, archivedCount, histories
	return report, err
}

func (r *run) sumPeerBytes(ctx context.Context) (sum int64, err error) {
	for _, mount := range r.listRunningProcesses(config.RoleMount) {
		byteCount, readErr := mount.ReadMetric(ctx, `shotfs_fanout_bytes_total{direction="received"}`)
		sum, err = sum+int64(byteCount), errors.Join(err, readErr)
	}
	return sum, err
}

// listRunningProcesses omits retired sites.
func (r *run) listRunningProcesses(role config.Role) []devcluster.Process {
	return r.listProcesses(func(process devcluster.Process) bool {
		return process.Role == role && slices.Contains(r.sites, process.Site)
	})
}

func (r *run) getHistoryDirectory() string { return filepath.Join(r.cluster.Directory(), "history") }

func (r *run) listProcesses(keep func(devcluster.Process) bool) []devcluster.Process {
	return slices.DeleteFunc(r.cluster.ListProcesses(), func(process devcluster.Process) bool { return !keep(process) })
}

func (r *run) applyPolicy(ctx context.Context, policy string) error {
	policyPath := filepath.Join(r.cluster.Directory(), "policy.yaml")
	if err := os.WriteFile(policyPath, []byte(policy), 0o644); err != nil {
		return err
	}
	return r.retryCommand(ctx, "policy", "apply", policyPath)
}

func (r *run) injectFaults(ctx context.Context) error {
	applyPolicy := r.applyPolicy
	if r.options.HasArchive {
		applyPolicy = r.declareMultiSiteBucket
	}
	if err := errors.Join(r.waitForClusterVersion(ctx), applyPolicy(ctx, workload.Policy)); err != nil {
		return err
	}
	err, schedule := r.startClients(ctx), newSchedule(r.options)
	if err == nil && r.options.HasQuota {
		err = r.setQuotas(ctx)
	}
	for sequences := schedule.planRound(); sequences != nil && err == nil; sequences = schedule.planRound() {
		err = r.runRound(ctx, sequences)
	}
	return err
}

func (r *run) setQuotas(ctx context.Context) error {
	for _, started := range r.clients.listClients() {
		if err := r.retryCommand(ctx, "quota", "set", started.options.GetLimitedDirectory(), "--bytes", strconv.Itoa(workload.ByteLimit)); err != nil {
			return err
		}
	}
	return nil
}

// runRound returns once the cluster has its full redundancy again.
func (r *run) runRound(ctx context.Context, sequences round) error {
	group, groupContext := errgroup.WithContext(ctx)
	for _, sequence := range sequences {
		group.Go(func() error {
			for _, fault := range sequence {
				if err := r.injectFault(groupContext, fault); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := errors.Join(r.cluster.WaitUntilReady(ctx), r.slowVolumes(ctx, r.sites...)); err != nil || !r.needsRepair {
		return err
	}
	r.needsRepair = false
	return r.checkCopies(ctx, true)
}

func (r *run) injectFault(ctx context.Context, fault plannedFault) error {
	i := &injection{run: r, plannedFault: fault, record: history.Fault{Kind: fault.kind.name, Start: time.Now()}}
	err := r.slowVolumes(ctx, fault.site)
	if err == nil {
		err = fault.kind.inject(ctx, i)
	}
	i.record.End = time.Now()
	if err != nil {
		i.record.End = i.record.End.Add(recoveryTimeout) // It outlasts the clients.
	}
	r.faultMutex.Lock()
	defer r.faultMutex.Unlock()
	r.faults = append(r.faults, i.record)
	r.options.ReportProgress(int64(len(r.faults)), int64(r.options.FaultCount), i.record.Kind+" "+i.record.Target)
	return errors.Join(err, history.AppendFault(filepath.Join(r.getHistoryDirectory(), "faults.jsonl"), i.record))
}

// auditSites restarts every mount and volume with an empty cache, and reads everything at each site.
func (r *run) auditSites(ctx context.Context) error {
	for _, role := range []config.Role{config.RoleMount, config.RoleVolume} {
		var restarts errgroup.Group
		for _, process := range r.listRunningProcesses(role) {
			restarts.Go(func() error {
				return errors.Join(r.cluster.Stop(ctx, process.Name), os.RemoveAll(getCacheDirectory(process)), r.cluster.Start(ctx, process.Name))
			})
		}
		if err := errors.Join(restarts.Wait(), r.cluster.WaitUntilReady(ctx)); err != nil {
			return err
		}
	}
	var audits errgroup.Group
	for _, site := range r.sites {
		options := r.clients.listClients()[r.clients.getIndex(devcluster.FormatName(site, config.RoleMount, 1))].options
		audits.Go(func() error { return workload.Audit(ctx, options) })
	}
	return audits.Wait()
}
