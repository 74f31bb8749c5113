package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
)

const (
	churnOverwritesPerSecond = 20
	churnRenameInterval      = 250 * time.Millisecond
	// churnKillDelay is the time from the start of a round to a kill, and from there to the restart.
	churnKillDelay = 300 * time.Millisecond
)

// churnLatencies are the samples of one phase, or of several.
type churnLatencies struct {
	// steadyPublish has the publishes of the second half of each round. A kill, which is in
	// the first half, decides the p99 of all publishes and would hide the effect of the rule change.
	publish, steadyPublish, overwrite latencyRecorder
}

func newChurnLatencies(timeout time.Duration) *churnLatencies {
	return &churnLatencies{latencyRecorder{timeout: timeout}, latencyRecorder{timeout: timeout}, latencyRecorder{timeout: timeout}}
}

// addLatencies must not run concurrently with a round.
func (l *churnLatencies) addLatencies(other *churnLatencies) {
	l.publish.histogram.addHistogram(other.publish.histogram)
	l.steadyPublish.histogram.addHistogram(other.steadyPublish.histogram)
	l.overwrite.histogram.addHistogram(other.overwrite.histogram)
}

func (l *churnLatencies) buildSummary() ChurnLatencies {
	return ChurnLatencies{l.publish.buildSummary(), l.steadyPublish.buildSummary(), l.overwrite.buildSummary()}
}

// runRound runs the main job, the overwrites, the renames and at most one kill for options.Load.Duration.
// isMeasured selects publishes by their scheduled time. A miss of any other still fails the run.
func (r *churnRun) runRound(ctx context.Context, latencies *churnLatencies, isMeasured func(time.Time) bool) error {
	var middleTime time.Time
	recordPublish := func(outcome publishOutcome) {
		if isMeasured(outcome.ScheduledTime) {
			latencies.publish.recordPublish(outcome)
			if outcome.ScheduledTime.After(middleTime) || !r.options.KillNodes {
				latencies.steadyPublish.recordPublish(outcome)
			}
		}
	}
	return runDeliverRound(ctx, r.target, r.options.Load, recordPublish, &r.loadErr, func(ctx context.Context, load schedule, group *errgroup.Group) {
		middleTime = load.startTime.Add(load.duration / 2)
		group.Go(func() error { return r.renameDirectories(ctx, load.startTime.Add(load.duration)) })
		if r.options.KillNodes {
			group.Go(func() error { return r.killNodes(ctx) })
		}
		load.runOperations(ctx, churnOverwritesPerSecond, func(ctx context.Context, index int, scheduledTime time.Time) {
			err := r.wrongReads.recordResult(r.overwriteHotFile(ctx, index))
			latencies.overwrite.recordSample(time.Since(scheduledTime), err)
		})
	})
}

// overwriteHotFile saves a new generation, which another site must read after a sync.
func (r *churnRun) overwriteHotFile(ctx context.Context, index int) error {
	fileID := index % churnHotFileCount
	file, path := &r.hotFiles[fileID], r.getPath(churnHotDirectory, fmt.Sprint(fileID, ".exr"))
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.generation++
	header := contentHeader{RunID: r.id, FileID: uint64(fileID), Generation: file.generation, Size: r.options.Load.FrameSize}
	if _, err := writeContent(r.target.Sites[0].GetPath(0, path), header); err != nil {
		return err
	}
	reader := r.target.Sites[1+index%(len(r.target.Sites)-1)]
	if err := mountcontrol.Sync(ctx, reader.GetPath(0, r.getPath(churnHotDirectory))); err != nil {
		return err
	}
	_, err := verifyContent(reader.GetPath(0, path), header)
	return err
}

// renameDirectories moves directories into and out of the rule until endTime.
func (r *churnRun) renameDirectories(ctx context.Context, endTime time.Time) error {
	for index := 0; time.Now().Before(endTime) && core.Sleep(ctx, churnRenameInterval) == nil; index++ {
		name, site := getMovingDirectoryName(index), r.target.Sites[0]
		outside, inside := site.GetPath(0, r.getPath(name)), site.GetPath(0, r.getPath(churnMatchedDirectory, name))
		err := os.Rename(outside, inside)
		if isNotExist(err) {
			err = os.Rename(inside, outside)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// killNodes kills and restarts the meta leader and a volume of one site. With three
// sites and one round per phase, that is the site which is receiving the files.
func (r *churnRun) killNodes(ctx context.Context) error {
	cluster, siteCount := r.target.DevCluster, len(r.target.Sites)
	site := r.target.Sites[(siteCount-r.killCount%siteCount)%siteCount].Name
	r.killCount++
	leader, err := cluster.FindLeader(ctx, site)
	if err != nil {
		return err
	}
	for _, act := range []func(context.Context, string) error{cluster.Kill, cluster.Start} {
		if err := errors.Join(core.Sleep(ctx, churnKillDelay), act(ctx, leader), act(ctx, devcluster.FormatName(site, config.RoleVolume, 1))); err != nil {
			return err
		}
	}
	return cluster.WaitUntilReady(ctx)
}
