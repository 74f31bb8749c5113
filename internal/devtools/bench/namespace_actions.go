package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devtools/bench/studio"
	"github.com/tallowmere/shotfs/internal/meta/placement"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	surveyRuleCount      = 1000
	joinPollInterval     = 200 * time.Millisecond
	joiningSiteName      = "new"
	joiningSiteRoundTrip = 140 * time.Millisecond
)

// namespaceActions has what each phase does beside the main job. An action returns its figures as text.
var namespaceActions = map[string]func(*namespaceRun, context.Context) (string, error){
	"steady":  func(*namespaceRun, context.Context) (string, error) { return "no action", nil },
	"commits": (*namespaceRun).commitFiles,
	"survey":  (*namespaceRun).surveyTree,
	"restart": (*namespaceRun).restartLeader,
	"replica": (*namespaceRun).joinReplica,
	"site":    (*namespaceRun).joinSite,
}

// ListNamespacePhases returns the valid elements of NamespaceOptions.Phases.
func ListNamespacePhases() []string { return slices.Sorted(maps.Keys(namespaceActions)) }

// surveyTree plans a policy of surveyRuleCount rules, which match every file, for at most one round.
func (r *namespaceRun) surveyTree(ctx context.Context) (string, error) {
	source := fmt.Appendf(nil, "rules:\n- {match: /%s/**/*.exr, place_on: %s}\n", studio.RootName, r.site.Name)
	for index := range surveyRuleCount - 1 {
		source = fmt.Appendf(source, "- {match: /%s/show%04d/sq%03d/*/comp/**/*.exr, place_on: %s}\n", studio.RootName, index/30, index%30, r.target.Sites[1].Name)
	}
	surveyContext, cancel := context.WithTimeout(ctx, r.options.Load.Duration)
	defer cancel()
	var result string
	startTime := time.Now()
	recordProgress := func(survey *pb.Survey) {
		fileCount := survey.GetTotal().GetFileCount()
		result = fmt.Sprintf("evaluated %d files at %.0f/s", fileCount, float64(fileCount)/time.Since(startTime).Seconds())
	}
	survey, err := placement.NewClient(r.meta).SurveyTree(surveyContext, &pb.SurveyRequest{Inode: uint64(core.RootInode), PolicySource: source}, recordProgress)
	if err == nil {
		recordProgress(survey)
	} else if result != "" && time.Since(startTime) > r.options.Load.Duration-joinPollInterval {
		err = ctx.Err()
	}
	return result, err
}

// restartLeader kills the leader in the middle of a round, so that it has a log to replay.
func (r *namespaceRun) restartLeader(ctx context.Context) (string, error) {
	leader, err := r.cluster.FindLeader(ctx, r.site.Name)
	if err := cmp.Or(err, core.Sleep(ctx, r.options.Load.Duration/2)); err != nil {
		return "", err
	}
	startTime := time.Now()
	err = r.restartProcess(ctx, leader)
	if err == nil {
		err = r.cluster.WaitUntilSiteReady(ctx, r.site.Name)
	}
	return fmt.Sprintf("a voter again %.1f s after SIGKILL", time.Since(startTime).Seconds()), err
}

func (r *namespaceRun) restartProcess(ctx context.Context, name string) error {
	return errors.Join(r.cluster.Kill(ctx, name), r.cluster.Start(ctx, name))
}

func (r *namespaceRun) joinReplica(ctx context.Context) (string, error) {
	name, err := r.cluster.AddNode(ctx, r.site.Name, config.Node{Role: config.RoleMeta, ReadReplica: true})
	if err != nil {
		return "", err
	}
	return r.interruptJoin(ctx, r.site.Name, name)
}

func (r *namespaceRun) joinSite(ctx context.Context) (string, error) {
	addErr := r.cluster.AddSite(ctx, joiningSiteName, joiningSiteRoundTrip)
	site, err := r.cluster.Config().FindSite(joiningSiteName)
	if err := cmp.Or(addErr, err, core.Sleep(ctx, 2*config.ReloadInterval)); err != nil {
		return "", err
	}
	meta := metaclient.New(r.endpoint, site.ID, metaclient.Options{})
	defer meta.Close()
	status, err := meta.GetLeaderStatus(ctx)
	if err == nil {
		_, err = r.meta.Mutate(ctx, &pb.Mutation{Operation: &pb.Mutation_AddSite{AddSite: &pb.AddSite{Site: uint32(site.ID), Name: site.Name}}})
	}
	if err != nil {
		return "", err
	}
	return r.interruptJoin(ctx, site.Name, status.GetLeader())
}

// interruptJoin kills and restarts a joining node once it has half the state, and waits until it serves.
func (r *namespaceRun) interruptJoin(ctx context.Context, siteName, nodeName string) (string, error) {
	site, siteErr := r.cluster.Config().FindSite(siteName)
	processes, err := r.cluster.FindProcesses(nodeName)
	if err := cmp.Or(siteErr, err); err != nil {
		return "", err
	}
	isReady := func(probe monitor.Probe) bool { return probe.Node.Name == nodeName && probe.Meta.GetReady() }
	startTime, interruption := time.Now(), ""
	for err == nil && !slices.ContainsFunc(monitor.ProbeNodes(ctx, r.endpoint, site), isReady) {
		if size := uint64(sumOverFiles(processes[0].DataDirectory, fs.FileInfo.Size)); interruption == "" && size > r.report.DiskBytes/2 {
			interruption = fmt.Sprintf(", killed after %.1f s with %.2f GB on disk", time.Since(startTime).Seconds(), float64(size)/1e9)
			err = r.restartProcess(ctx, nodeName)
		}
		err = cmp.Or(err, core.Sleep(ctx, joinPollInterval))
	}
	if err != nil {
		return "did not join", err
	}
	if size := uint64(sumOverFiles(processes[0].DataDirectory, fs.FileInfo.Size)); size < r.report.DiskBytes/2 {
		return "", fmt.Errorf("%s serves with %d bytes on disk, expected about %d", nodeName, size, r.report.DiskBytes)
	}
	seconds := time.Since(startTime).Seconds()
	return fmt.Sprintf("joined in %.1f s (%.0f MB/s of tables)%s", seconds, float64(r.report.DiskBytes)/seconds/1e6, interruption), nil
}
