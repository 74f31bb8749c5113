package faultrun

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devtools/history/workload"
)

const (
	// The parts of a soak, as divisors of its duration.
	cutDivisor       = 3
	retentionDivisor = 3 * cutDivisor
	lifetimeDivisor  = 4 * retentionDivisor // Of a frame, until it is overwritten or unlinked.
	repairDivisor    = 30                   // Of repair_delay.
	faultStepDivisor = 10                   // The time before the first fault, and that of the volume's absence.
	sampleDivisor    = 60

	minSoakDuration = time.Minute
	maxSoakRate     = 1 << 15 // Frames a minute on each mount.

	// filledFraction is the share of each site's capacity that is stored when a soak starts.
	filledFraction = 0.8
	// releaseDelay is how long a version stays after its retention. exclusionDelay is how long a cut stops all deletion.
	releaseDelay, exclusionDelay = 10 * time.Second, 45 * time.Second
	// mixedLoadRate is the bytes a second that a client of the mixed workload stores at one site, at a load of 1.
	mixedLoadRate = 2 << 20
	// raceFileRate is the bytes a second that a client's races store at one site, at any load. They are never deleted.
	raceFileRate      = 48 << 10
	minVolumeCapacity = 128 << 20

	staticDirectory  = "static"
	staticFileSize   = 4 << 20
	staticWriteCount = 4 // At once, at each site.
)

// SoakOptions describes a soak: a constant load on nearly full disks, through the loss of a
// volume, a rolling restart of all nodes, and a cut of a third of Duration.
type SoakOptions struct {
	Options      // Without Seed, FaultCount and Kinds.
	Duration     time.Duration
	Rate         int     // Frames a minute, of all mounts together.
	StripedShare float64 // The share of the frames that is large enough for a stripe.
	// ReportSample is called with each Sample, in order.
	ReportSample func(Sample)
}

// Validate returns an error of core.KindInvalid if no soak is possible with o.
func (o SoakOptions) Validate() error {
	if isInRange := o.StripedShare >= 0 && o.StripedShare <= 1; !isInRange || o.Duration < minSoakDuration {
		return core.Errorf(core.KindInvalid, "a soak needs a duration of at least %v and a striped share from 0 to 1, got %v and %v", minSoakDuration, o.Duration, o.StripedShare)
	}
	if count := o.countClients(); count < minSiteCount || o.Rate < count || o.Rate > count*maxSoakRate {
		return core.Errorf(core.KindInvalid, "a soak needs a mount at each of %d sites and 1 to %d frames a minute on each, got %d mounts and a rate of %d", minSiteCount, maxSoakRate, count, o.Rate)
	}
	o.FaultCount = 1
	return o.Options.Validate()
}

func (o SoakOptions) countClients() int { return len(o.Cluster.Topology.Sites) * o.Cluster.MountCount }

// GetSiteCapacity returns a capacity whose free part holds what a site can gain during the cut, if it stores every frame of the connected sites.
func (o SoakOptions) GetSiteCapacity() config.Size {
	const wholeCopyFactor, stripeFactor = 2.2, 1.7
	frameBytes := (1-o.StripedShare)*wholeCopyFactor*workload.SmallFrameSize + o.StripedShare*stripeFactor*workload.StripedFrameSize
	connectedShare := 1 - 1/float64(len(o.Cluster.Topology.Sites))
	growth := connectedShare*float64(o.Rate)*frameBytes*(o.Duration/retentionDivisor+exclusionDelay).Minutes() +
		float64(o.countClients())*o.Load*mixedLoadRate*(exclusionDelay+releaseDelay).Seconds() +
		connectedShare*float64(o.countClients())*raceFileRate*(o.Duration/cutDivisor).Seconds()
	return config.Size(growth / (1 - filledFraction))
}

func (o SoakOptions) configureCluster(draft *config.Cluster) {
	draft.RepairDelay = config.Duration(o.Duration / repairDivisor)
	for _, site := range draft.Sites {
		volumeCount := len(draft.ListNodes(site.ID, config.RoleVolume))
		for index, node := range site.Nodes {
			if node.Role == config.RoleVolume {
				site.Nodes[index].Capacity = max(o.GetSiteCapacity()/config.Size(volumeCount), minVolumeCapacity)
			}
		}
	}
}

// formatPolicy confines the frames to all locations, which keeps the small ones from being inline.
func (o SoakOptions) formatPolicy() string {
	return workload.Policy + fmt.Sprintf("- {match: /faults-*/*/%s*/**, keep_versions: %v, confine_to: [%s, %s]}\n- {match: /%s/**, durability: site}\n",
		workload.TurnoverPrefix, (o.Duration/retentionDivisor).Round(time.Second), strings.Join(o.Cluster.Topology.Sites, ", "), config.BucketName, staticDirectory)
}

type soak struct {
	*run
	SoakOptions
	samples    []Sample
	start, end time.Time // Of the measurement, which follows the filling of the disks.
}

// RunSoak is like Run. The measurement lasts longer than options.Duration by the catch-up after the cut, and by what the earlier faults exceed a third.
func RunSoak(ctx context.Context, options SoakOptions) (*SoakReport, error) {
	rate := options.Rate / options.countClients()
	options.Cluster.Configure = options.configureCluster
	s := &soak{SoakOptions: options, run: &run{
		options: options.Options, checkTimeout: recoveryTimeout + options.Duration/cutDivisor,
		turnover: workload.Turnover{Rate: rate, SlotCount: max(1, int(float64(rate)*(options.Duration/lifetimeDivisor).Minutes())), StripedShare: options.StripedShare},
	}}
	report, err := s.runAndCheck(ctx, s.runPhases)
	if report == nil {
		return nil, err
	}
	return s.buildReport(report, rate*options.countClients()), err
}

func (s *soak) runPhases(ctx context.Context) error {
	if err := s.applyPolicy(ctx, s.formatPolicy()); err != nil {
		return err
	}
	// The retained versions take less than a quarter of the capacity.
	if err := errors.Join(s.fillSites(ctx, filledFraction-0.25), s.startClients(ctx)); err != nil {
		return err
	}
	if err := core.Sleep(ctx, s.Duration/lifetimeDivisor+s.Duration/retentionDivisor+releaseDelay); err != nil {
		return err
	}
	if err := s.fillSites(ctx, filledFraction); err != nil {
		return err
	}
	s.start = time.Now()
	samplingContext, cancel := context.WithCancel(ctx)
	var sampling errgroup.Group
	sampling.Go(func() error { return s.takeSamples(samplingContext) })
	err := s.runSchedule(ctx)
	s.end = time.Now()
	cancel()
	return errors.Join(err, sampling.Wait())
}

func (s *soak) runSchedule(ctx context.Context) error {
	step, third := s.Duration/faultStepDivisor, s.Duration/cutDivisor
	loss := defineFault("lose-volume", selectVolume, killTarget, wipeDisk, waitForDuration, startTarget, waitForSite, waitForHealth)
	cut := defineFault("cut-site", selectSite, partition{}.cutTarget, waitForCatchUp, waitForLinks)
	restart := defineFault("rolling-restart", restartEveryNode)
	for _, scheduled := range []struct {
		offset time.Duration // The earliest start.
		fault  plannedFault
	}{
		{step, plannedFault{kind: loss, site: s.sites[0], duration: step}},
		{2 * step, plannedFault{kind: restart}},
		{third, plannedFault{kind: cut, site: s.sites[len(s.sites)-1], duration: third}},
	} {
		if err := core.Sleep(ctx, time.Until(s.start.Add(scheduled.offset))); err != nil {
			return err
		}
		if err := s.injectFault(ctx, scheduled.fault); err != nil {
			return err
		}
	}
	return core.Sleep(ctx, third)
}

func waitForHealth(ctx context.Context, i *injection) error {
	return i.retryCommand(ctx, "status", "--check")
}

func waitForCatchUp(ctx context.Context, i *injection) error {
	return i.retryCommand(ctx, "sync", i.cluster.GetMountPoint(i.site, 1))
}

// restartEveryNode restarts one node at a time at each site, as an upgrade does. Each restart is a fault of its own.
func restartEveryNode(ctx context.Context, i *injection) error {
	sequences := make(round, len(i.sites))
	for index, site := range i.sites {
		for _, role := range []config.Role{config.RoleMeta, config.RoleVolume} {
			kind := defineFault(restartPrefix+string(role), selectRole(role), stopTarget, startTarget, waitForSite)
			for choice := range i.listProcesses(func(process devcluster.Process) bool { return process.Site == site && process.Role == role }) {
				sequences[index] = append(sequences[index], plannedFault{kind: kind, site: site, choice: choice})
			}
		}
	}
	return i.runRound(ctx, sequences)
}

// fillSites saves files that only their own site stores, until each site stores fraction of its capacity.
func (r *run) fillSites(ctx context.Context, fraction float64) error {
	var writers errgroup.Group
	for _, site := range r.sites {
		for range staticWriteCount {
			writers.Go(func() error {
				for {
					storedBytes, capacityBytes, err := r.readSiteUsage(ctx, site)
					if err != nil || float64(storedBytes+staticWriteCount*staticFileSize) >= fraction*float64(capacityBytes) {
						return err
					}
					if err := r.saveStaticFile(site); err != nil {
						return err
					}
				}
			})
		}
	}
	return writers.Wait()
}

// saveStaticFile saves random bytes in a directory that site owns.
func (r *run) saveStaticFile(site string) error {
	directory := filepath.Join(r.cluster.GetMountPoint(site, 1), staticDirectory, site)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, "")
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(struct{ io.Writer }{file}, io.LimitReader(rand.Reader, staticFileSize), make([]byte, 1<<20))
	return errors.Join(err, file.Close())
}
