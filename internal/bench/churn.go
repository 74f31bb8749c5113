package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/metaclient"
	"github.com/tallowmere/shotfs/internal/placement"
	"github.com/tallowmere/shotfs/proto/pb"
)

// ChurnOptions describes the churn workload.
type ChurnOptions struct {
	FileCount int  `json:"file_count"`
	KillNodes bool `json:"kill_nodes"`
	// Load is one round of the main job. A phase runs rounds until its files are aligned.
	Load DeliverOptions `json:"load"`
	// ReportProgress is called concurrently with the files created or aligned so far.
	ReportProgress func(completed, total int64, phase string) `json:"-"`
}

// churnPhase is one policy, with the locations that every file under its rule must reach.
type churnPhase struct {
	name, rule string
	required   core.LocationSet
}

type churnRun struct {
	cluster   *devcluster.Cluster
	target    Target
	options   ChurnOptions
	meta      *metaclient.Client // Of the first site, which writes every file.
	id        uint64
	directory string

	hotFiles   [churnHotFileCount]hotFile
	wrongReads wrongReadRecorder
	killCount  int
}

type hotFile struct {
	mutex      sync.Mutex
	generation uint64
}

// RunChurn applies, changes and withdraws a rule over many files, while the main
// job runs, files under the rule are overwritten and directories move in and out
// of it. It refuses a cluster that already has a policy, which it would replace.
func RunChurn(ctx context.Context, cluster *devcluster.Cluster, options ChurnOptions) (*ChurnReport, error) {
	sites := cluster.Config().Sites
	if len(sites) < 3 || options.FileCount < 1 {
		return nil, core.Errorf(core.KindInvalid, "the churn workload needs at least 3 sites and 1 file, got %d and %d", len(sites), options.FileCount)
	}
	endpoint, err := cluster.OpenAdminEndpoint()
	if err != nil {
		return nil, err
	}
	defer endpoint.Close()
	r := &churnRun{cluster: cluster, options: options, id: rand.Uint64(), meta: metaclient.New(endpoint, sites[0].ID, metaclient.Options{})}
	defer r.meta.Close()
	r.directory = fmt.Sprintf("/churn-%016x", r.id)

	origin, second, third := core.NewLocationSet(sites[0].ID.Location()), sites[1], sites[2]
	phases := []churnPhase{
		{"no change", "", origin},
		{"apply", "place_on: " + third.Name, origin.With(third.ID.Location())},
		{"change", fmt.Sprintf("place_on: [%s, %s], evict_origin: true", second.Name, third.Name), core.NewLocationSet(second.ID.Location(), third.ID.Location())},
		{"withdraw", "", origin},
		{"no change", "", origin},
	}
	if err := r.prepareFiles(ctx, phases[0]); err != nil {
		return nil, err
	}
	report := &ChurnReport{Target: r.target, Offered: options}
	for _, phase := range phases {
		result, err := r.runPhase(ctx, phase)
		if err != nil {
			return nil, fmt.Errorf("phase %q: %w", phase.name, err)
		}
		report.Phases = append(report.Phases, result)
	}
	report.WrongReads, report.KillCount = r.wrongReads.counts, r.killCount
	return report, r.verifyCopies(ctx)
}

func (r *churnRun) prepareFiles(ctx context.Context, initial churnPhase) error {
	sites, err := ListDevSites(r.cluster)
	if err != nil {
		return err
	}
	if r.target, err = NewTarget(sites); err != nil {
		return err
	}
	state, err := r.meta.GetSiteState(ctx)
	if err != nil {
		return err
	}
	if state.GetPolicy().GetRevision() != 0 {
		return core.Errorf(core.KindInvalid, "the churn workload replaces the policy, so it needs a cluster that has never had one")
	}
	if err := r.applyPolicy(ctx, initial); err != nil {
		return err
	}
	if err := r.createFiles(ctx); err != nil {
		return fmt.Errorf("create the files: %w", err)
	}
	return r.waitForAlignment(ctx, r.directory, initial)
}

// applyPolicy includes keep_inline, which makes even small files take the path of frames.
func (r *churnRun) applyPolicy(ctx context.Context, phase churnPhase) error {
	source := fmt.Appendf(nil, "rules:\n- {match: %s/**, keep_inline: 0}\n", r.directory)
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
	return filepath.Join(r.directory, filepath.Join(elements...))
}

func (r *churnRun) runPhase(ctx context.Context, phase churnPhase) (ChurnPhaseReport, error) {
	report, startTime := ChurnPhaseReport{Name: phase.name}, time.Now()
	if err := r.applyPolicy(ctx, phase); err != nil {
		return report, err
	}
	publish, overwrite := latencyRecorder{timeout: r.options.Load.Timeout}, latencyRecorder{timeout: r.options.Load.Timeout}
	var isAligned atomic.Bool
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer isAligned.Store(true)
		err := r.waitForAlignment(groupContext, r.getPath(churnBulkDirectory), phase)
		report.AlignmentSeconds = time.Since(startTime).Seconds()
		return err
	})
	group.Go(func() error {
		for {
			if err := r.runRound(groupContext, &publish, &overwrite); err != nil || isAligned.Load() {
				return err
			}
		}
	})
	if err := group.Wait(); err != nil {
		return report, err
	}
	report.Publish, report.Overwrite = publish.buildSummary(), overwrite.buildSummary()
	return report, r.waitForAlignment(ctx, r.directory, phase)
}

// verifyCopies checks that the volumes really hold what the namespace lists.
func (r *churnRun) verifyCopies(ctx context.Context) error {
	root, err := r.meta.ResolvePath(ctx, r.directory, false)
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
