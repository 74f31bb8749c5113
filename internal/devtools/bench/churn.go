package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/placement"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// churnPolicyHeader identifies the policies of the churn workload.
const churnPolicyHeader = "# shotfs bench churn\n"

// churnBaselineName names the first and the last phase, which have the load and the kills of the others but move no file.
const churnBaselineName = "no change"

// ChurnOptions describes the churn workload.
type ChurnOptions struct {
	FileCount int  `json:"file_count"`
	KillNodes bool `json:"kill_nodes"`
	// BulkLoad writes the files directly into the stores of a new dev cluster, instead of saving each.
	BulkLoad bool `json:"bulk_load"`
	// Load is one round of the main job. A phase runs rounds until its files are aligned.
	Load DeliverOptions `json:"load"`
	// ReportProgress is called concurrently with the files created or aligned so far.
	ReportProgress func(completed, total int64, phase string) `json:"-"`
	// ReportPhase, if set, is called after each phase, with the result of CheckResults so far.
	ReportPhase func(ChurnPhaseReport, error) `json:"-"`
}

// churnPhase is one policy, with the locations that every file under its rule must reach.
type churnPhase struct {
	name, rule string
	required   core.LocationSet
}

type churnRun struct {
	configPath string
	target     Target
	endpoint   *transport.Endpoint
	options    ChurnOptions
	meta       *metaclient.Client // Of the first site, which writes every file.
	id         uint64

	hotFiles   [churnHotFileCount]hotFile
	wrongReads wrongReadRecorder
	killCount  int
	loadErr    error // The first miss or wrong read of the main job.
}

type hotFile struct {
	mutex      sync.Mutex
	generation uint64
}

// RunChurn applies, changes and withdraws a rule over many files, while the main
// job runs, files under the rule are overwritten and directories move in and out
// of it. configPath is the administrator's configuration of the target's cluster.
// It reuses the files of an earlier run, and refuses to replace any other policy than that run's.
func RunChurn(ctx context.Context, target Target, configPath string, options ChurnOptions) (*ChurnReport, error) {
	if len(target.Sites) < 3 || options.FileCount < 1 {
		return nil, core.Errorf(core.KindInvalid, "the churn workload needs at least 3 sites and 1 file, got %d and %d", len(target.Sites), options.FileCount)
	}
	if (options.KillNodes || options.BulkLoad) && target.DevCluster == nil {
		return nil, core.Errorf(core.KindInvalid, "the churn workload needs a dev cluster to kill nodes or to load files in bulk")
	}
	endpoint, err := transport.OpenEndpoint(configPath, "")
	if err != nil {
		return nil, err
	}
	defer endpoint.Close()
	sites, err := listSitesByDistance(endpoint.Config(), target)
	if err != nil {
		return nil, err
	}
	r := &churnRun{
		target: target, endpoint: endpoint, configPath: configPath, options: options, id: rand.Uint64(),
		meta: metaclient.New(endpoint, sites[0].ID, metaclient.Options{}),
	}
	defer r.meta.Close()

	origin, second, third := core.NewLocationSet(sites[0].ID.Location()), sites[1], sites[2]
	phases := []churnPhase{
		{churnBaselineName, "", origin},
		{"apply", "place_on: " + third.Name, origin.With(third.ID.Location())},
		{"change", fmt.Sprintf("place_on: [%s, %s], evict_origin: true", second.Name, third.Name), core.NewLocationSet(second.ID.Location(), third.ID.Location())},
		{"withdraw", "", origin},
		{churnBaselineName, "", origin},
	}
	if err := r.prepareFiles(ctx, phases[0], second.ID); err != nil {
		return nil, err
	}
	report := &ChurnReport{Target: r.target, Offered: options}
	baseline, changing := newChurnLatencies(options.Load.Timeout), newChurnLatencies(options.Load.Timeout)
	for _, phase := range phases {
		total := changing
		if phase.name == churnBaselineName {
			total = baseline
		}
		result, err := r.runPhase(ctx, phase, total)
		if err != nil {
			return nil, fmt.Errorf("phase %q: %w", phase.name, err)
		}
		report.Phases = append(report.Phases, result)
		report.Baseline, report.Changing = baseline.buildSummary(), changing.buildSummary()
		report.WrongReads, report.KillCount, report.loadErr = r.wrongReads.counts, r.killCount, r.loadErr
		if options.ReportPhase != nil {
			options.ReportPhase(result, report.CheckResults())
		}
	}
	return report, r.verifyCopies(ctx)
}

// listSitesByDistance starts with the target's first site. The second is then the one that
// receives its saves, so that each phase has to copy every file.
func listSitesByDistance(cluster *config.Cluster, target Target) ([]config.Site, error) {
	sites := make([]config.Site, len(target.Sites))
	for index, site := range target.Sites {
		var err error
		sites[index], err = cluster.FindSite(site.Name)
		if err != nil {
			return nil, err
		}
	}
	getRoundTrip := func(site config.Site) config.Duration {
		return cluster.GetLink(sites[0].ID.Location(), site.ID.Location()).RoundTrip
	}
	slices.SortStableFunc(sites[1:], func(a, b config.Site) int { return cmp.Compare(getRoundTrip(a), getRoundTrip(b)) })
	return sites, nil
}

func (r *churnRun) prepareFiles(ctx context.Context, initial churnPhase, offSite core.SiteID) error {
	state, err := r.meta.GetSiteState(ctx)
	if err != nil {
		return err
	}
	if state.GetPolicy().GetRevision() != 0 && !bytes.HasPrefix(state.GetPolicy().GetSource(), []byte(churnPolicyHeader)) {
		return core.Errorf(core.KindInvalid, "the churn workload replaces the policy, so it needs a cluster that has never had one")
	}
	if r.options.BulkLoad && state.GetPolicy().GetRevision() == 0 {
		if err := r.loadFiles(ctx, offSite); err != nil {
			return fmt.Errorf("load the files: %w", err)
		}
	}
	if err := r.applyPolicy(ctx, initial); err != nil {
		return err
	}
	if err := r.createFiles(ctx); err != nil {
		return fmt.Errorf("create the files: %w", err)
	}
	return r.waitForAlignment(ctx, churnDirectory, initial, rate.Inf)
}

// applyPolicy confines the tree to all sites. That excludes only inline storage
// and the bucket, so even small files take the path of frames.
func (r *churnRun) applyPolicy(ctx context.Context, phase churnPhase) error {
	var siteNames []string
	for _, site := range r.target.Sites {
		siteNames = append(siteNames, site.Name)
	}
	source := fmt.Appendf(nil, "%srules:\n- {match: %s/**, confine_to: [%s]}\n", churnPolicyHeader, churnDirectory, strings.Join(siteNames, ", "))
	source = fmt.Appendf(source, "- {match: %s/**, keep_versions: 1m}\n", r.getPath(churnHotDirectory)) // This bounds the disk use.
	if phase.rule != "" {
		source = fmt.Appendf(source, "- {match: %s/**, %s}\n", r.getPath(churnMatchedDirectory), phase.rule)
	}
	return applyPolicySource(ctx, r.meta, source)
}

func applyPolicySource(ctx context.Context, meta *metaclient.Client, source []byte) error {
	_, err := meta.Mutate(ctx, &pb.Mutation{Operation: &pb.Mutation_ApplyPolicy{ApplyPolicy: &pb.ApplyPolicy{Source: source}}})
	return err
}

func (r *churnRun) getPath(elements ...string) string {
	return filepath.Join(churnDirectory, filepath.Join(elements...))
}

// runPhase adds its samples to total.
func (r *churnRun) runPhase(ctx context.Context, phase churnPhase, total *churnLatencies) (ChurnPhaseReport, error) {
	report, startTime := ChurnPhaseReport{Name: phase.name}, time.Now()
	if err := r.applyPolicy(ctx, phase); err != nil {
		return report, err
	}
	latencies, roundCount := newChurnLatencies(r.options.Load.Timeout), 0
	var alignmentTime atomic.Pointer[time.Time]
	runRound := func(ctx context.Context) error {
		roundCount++
		return r.runRound(ctx, latencies, func(scheduledTime time.Time) bool {
			return phase.name == churnBaselineName || alignmentTime.Load() == nil || scheduledTime.Before(*alignmentTime.Load())
		})
	}
	err := runRoundsDuring(ctx, func(ctx context.Context) error {
		err := r.waitForAlignment(ctx, r.getPath(churnBulkDirectory), phase, churnScanRate)
		alignmentTime.Store(new(time.Now()))
		report.AlignmentSeconds = time.Since(startTime).Seconds()
		return err
	}, runRound)
	for err == nil && phase.name == churnBaselineName && roundCount%len(r.target.Sites) != 0 {
		err = runRound(ctx) // The baseline has the same number of kills at each site.
	}
	if err != nil {
		return report, err
	}
	total.addLatencies(latencies)
	report.ChurnLatencies = latencies.buildSummary()
	return report, r.waitForAlignment(ctx, churnDirectory, phase, rate.Inf)
}

// verifyCopies checks that the volumes really hold what the namespace lists.
func (r *churnRun) verifyCopies(ctx context.Context) error {
	root, err := r.meta.ResolvePath(ctx, churnDirectory, false)
	if err != nil {
		return err
	}
	result, err := placement.NewClient(r.meta).CheckTree(ctx, root.Inode.GetId(), func(progress *pb.TreeProgress) {
		r.reportProgress(int(progress.GetDone().GetFileCount()), "verifying")
	})
	if problems := result.GetProblems(); len(problems) > 0 {
		return fmt.Errorf("%d files failed verification; %s: %s", result.GetProblemCount(), problems[0].GetPath(), problems[0].GetReason())
	}
	return err
}

func (r *churnRun) reportProgress(completed int, phase string) {
	r.options.ReportProgress(int64(completed), int64(r.options.FileCount), phase)
}
