package faultrun

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
)

// sampledRoles orders the columns of a Sample.
var sampledRoles = []config.Role{config.RoleMeta, config.RoleVolume, config.RoleMount}

// SampleHeader has the tab-separated column names of Sample.String.
const SampleHeader = "SECONDS\tSITES (% FULL)\tDISK: META\tVOLUMES\tMOUNTS\tBUCKET\tLARGEST PROCESS: META\tVOLUME\tMOUNT\tCORES"

// Sample is the use of resources at one time of a soak.
type Sample struct {
	Seconds float64 `json:"seconds"` // Since the start of the measurement.
	// FullPercents has the stored share of the capacity of the answering volumes, in the order of the sites.
	FullPercents []float64 `json:"full_percents"`
	// DiskBytes are allocated in all data directories of a role. ResidentBytes are those of its largest process.
	DiskBytes     map[config.Role]int64 `json:"disk_bytes"`
	ResidentBytes map[config.Role]int64 `json:"resident_bytes"`
	// Cores is the CPU time of the cluster's processes since the previous sample, per second.
	Cores float64 `json:"cores"`
}

func (s Sample) String() string {
	columns := []string{fmt.Sprintf("%.0f\t%.1f", s.Seconds, s.FullPercents)}
	for _, role := range slices.Concat(sampledRoles, []config.Role{config.RoleBucket}) {
		columns = append(columns, config.Size(s.DiskBytes[role]).String())
	}
	for _, role := range sampledRoles {
		columns = append(columns, config.Size(s.ResidentBytes[role]).String())
	}
	return fmt.Sprintf("%s\t%.1f", strings.Join(columns, "\t"), s.Cores)
}

// readSiteUsage sums over the volumes of siteName that answer, and fails if none does.
func (r *run) readSiteUsage(ctx context.Context, siteName string) (storedBytes, capacityBytes uint64, err error) {
	site, err := r.cluster.Config().FindSite(siteName)
	if err != nil {
		return 0, 0, err
	}
	for _, probe := range monitor.ProbeNodes(ctx, r.endpoint, site) {
		storedBytes, capacityBytes = storedBytes+probe.Volume.GetStoredBytes(), capacityBytes+probe.Volume.GetCapacityBytes()
		err = errors.Join(err, probe.Err)
	}
	if capacityBytes == 0 {
		return 0, 0, fmt.Errorf("no volume of %s reports its capacity: %w", siteName, err)
	}
	return storedBytes, capacityBytes, nil
}

// takeSamples returns nil once ctx has ended.
func (s *soak) takeSamples(ctx context.Context) error {
	secondsByPID, previousTime := map[int]float64{}, s.startTime
	for next := s.start; core.Sleep(ctx, time.Until(next)) == nil; next = next.Add(s.Duration / sampleDivisor) {
		now := time.Now()
		sample := Sample{Seconds: now.Sub(s.start).Seconds(), DiskBytes: map[config.Role]int64{}, ResidentBytes: map[config.Role]int64{}}
		for _, listed := range s.cluster.ListProcesses() {
			sample.DiskBytes[listed.Role] += bench.MeasureDiskUsage(listed.DataDirectory)
			if process, err := procfs.NewProc(listed.PID); err == nil {
				stat, _ := process.Stat() // A process that has just exited counts as zero.
				sample.ResidentBytes[listed.Role] = max(sample.ResidentBytes[listed.Role], int64(stat.ResidentMemory()))
				sample.Cores += max(stat.CPUTime()-secondsByPID[listed.PID], 0) / now.Sub(previousTime).Seconds()
				secondsByPID[listed.PID] = stat.CPUTime()
			}
		}
		for _, site := range s.sites {
			storedBytes, capacityBytes, _ := s.readSiteUsage(ctx, site) // A site without an answer shows as empty.
			sample.FullPercents = append(sample.FullPercents, 100*float64(storedBytes)/float64(max(capacityBytes, 1)))
		}
		if previousTime = now; ctx.Err() == nil {
			s.samples = append(s.samples, sample)
			s.ReportSample(sample)
		}
	}
	return nil
}
