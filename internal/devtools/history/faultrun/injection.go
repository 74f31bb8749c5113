package faultrun

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devtools/history"
)

// flapCount is the number of cuts in a flapping partition.
const flapCount = 4

// injection is one fault in progress.
type injection struct {
	*run
	plannedFault
	record    history.Fault
	processes []devcluster.Process // The target.
}

// step is one part of a fault. The first selects the target, which later ones act on.
type step = func(context.Context, *injection) error

func defineFault(name string, steps ...step) faultKind {
	return faultKind{name, func(ctx context.Context, i *injection) error {
		for _, step := range steps {
			if err := step(ctx, i); err != nil {
				return fmt.Errorf("fault %s of %s at %s: %w", name, i.record.Target, i.record.Start.UTC().Format(time.TimeOnly), err)
			}
		}
		return nil
	}}
}

// selectSite targets a whole site, which may be unavailable until the fault ends.
func selectSite(_ context.Context, i *injection) error {
	i.selectLocation(i.site)
	return nil
}

func (i *injection) selectLocation(name string) {
	i.record.Target, i.record.Locations = name, []string{name}
	i.processes = i.listProcesses(func(process devcluster.Process) bool { return process.Site == name })
}

// selectServers targets a site whose mounts keep running.
func selectServers(_ context.Context, i *injection) error {
	i.selectLocation(i.site)
	i.processes = slices.DeleteFunc(i.processes, func(process devcluster.Process) bool { return process.Role == config.RoleMount })
	return nil
}

// selectMetaNodes targets every meta node of a site.
func selectMetaNodes(_ context.Context, i *injection) error {
	i.selectLocation(i.site)
	i.processes = slices.DeleteFunc(i.processes, func(process devcluster.Process) bool { return process.Role != config.RoleMeta })
	return nil
}

// excludeOneProcess removes one process from the target.
func excludeOneProcess(_ context.Context, i *injection) error {
	survivorIndex := i.choice % len(i.processes)
	i.processes = slices.Delete(i.processes, survivorIndex, survivorIndex+1)
	return nil
}

// selectSiteLink targets a site that must stay available, because it keeps other links.
func selectSiteLink(_ context.Context, i *injection) error {
	i.record.Target = i.site
	return nil
}

func selectBucket(_ context.Context, i *injection) error {
	i.selectLocation(config.BucketName)
	i.record.HoldsArchive = i.options.HasArchive
	return nil
}

func selectLeader(ctx context.Context, i *injection) error {
	name, err := i.cluster.FindLeader(ctx, i.site)
	if err == nil {
		i.selectProcess(func(process devcluster.Process) bool { return process.Name == name })
		i.record.ElectingSite = i.site
	}
	return err
}

func selectRole(role config.Role) step {
	return func(ctx context.Context, i *injection) error {
		i.selectProcess(func(process devcluster.Process) bool { return process.Site == i.site && process.Role == role })
		switch role {
		case config.RoleMount:
			i.record.Clients = []int{i.clients.getIndex(i.record.Target)}
		case config.RoleVolume:
			i.record.VolumeSite = i.site
		default:
			return markElection(ctx, i)
		}
		return nil
	}
}

func (i *injection) selectProcess(isCandidate func(devcluster.Process) bool) {
	candidates := i.listProcesses(isCandidate)
	selected := candidates[i.choice%len(candidates)]
	i.record.Target, i.processes = selected.Name, []devcluster.Process{selected}
}

// markElection permits the delay of an election if the target is its site's leader now.
func markElection(ctx context.Context, i *injection) error {
	leader, err := i.cluster.FindLeader(ctx, i.site)
	if leader == i.record.Target {
		i.record.ElectingSite = i.site
	}
	return err
}

// applyToTarget turns a method of devcluster.Cluster into a step.
func applyToTarget(method func(*devcluster.Cluster, context.Context, string) error) step {
	return func(ctx context.Context, i *injection) error {
		var group errgroup.Group
		for _, process := range i.processes {
			group.Go(func() error { return method(i.cluster, ctx, process.Name) })
		}
		return group.Wait()
	}
}

func applyToDisk(method func(*devcluster.Cluster, string) error) step {
	return applyToTarget(func(cluster *devcluster.Cluster, _ context.Context, name string) error { return method(cluster, name) })
}

var (
	killTarget   = applyToTarget((*devcluster.Cluster).Kill)
	stopTarget   = applyToTarget((*devcluster.Cluster).Stop)
	startTarget  = applyToTarget((*devcluster.Cluster).Start)
	pauseTarget  = applyToTarget((*devcluster.Cluster).Pause)
	resumeTarget = applyToTarget((*devcluster.Cluster).Resume)
	wipeDisk     = applyToDisk((*devcluster.Cluster).WipeDisk)
	backUpDisk   = applyToDisk((*devcluster.Cluster).BackUpDisk)
	deleteBackup = applyToDisk((*devcluster.Cluster).DeleteBackup)
	restoreDisk  = applyToDisk((*devcluster.Cluster).RestoreDisk)

	selectMeta   = selectRole(config.RoleMeta)
	selectVolume = selectRole(config.RoleVolume)
	selectMount  = selectRole(config.RoleMount)
)

func waitForDuration(ctx context.Context, i *injection) error { return core.Sleep(ctx, i.duration) }

func waitForSite(ctx context.Context, i *injection) error {
	return i.cluster.WaitUntilSiteReady(ctx, i.site)
}

// partition describes how a target is cut off.
type partition struct {
	isSingleLink bool // From one other site, instead of from everything.
	isOneWay     bool
	isFlapping   bool
}

// cutTarget keeps the partition for the fault's duration, and then ends it.
func (p partition) cutTarget(ctx context.Context, i *injection) error {
	from, to, cut := i.record.Target, devcluster.Others, i.cluster.Partition
	if p.isSingleLink {
		to = i.otherSite
	}
	if p.isOneWay {
		cut = i.cluster.PartitionOneWay
	}
	if i.choice%2 == 0 {
		from, to = to, from
	}
	i.record.Target, i.record.IsPartition = from+" to "+to, true
	cutCount, cutDuration, connectedDuration := 1, i.duration, time.Duration(0)
	if p.isFlapping {
		cutCount, cutDuration, connectedDuration = flapCount, i.duration/flapCount, i.duration/flapCount/2
	}
	for range cutCount {
		err := errors.Join(cut(ctx, from, to), core.Sleep(ctx, cutDuration), i.cluster.Reconnect(ctx, from, to), core.Sleep(ctx, connectedDuration))
		if err != nil {
			return err
		}
	}
	return nil
}
