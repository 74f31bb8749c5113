package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/prometheus/procfs"

	"github.com/tallowmere/shotfs/internal/config"
)

// RoleUsage is what the processes of one role of a dev cluster have used.
type RoleUsage struct {
	CPUSeconds float64 `json:"cpu_seconds"` // Of all of them.
	// PeakResidentBytes is that of the largest one, since it started.
	PeakResidentBytes uint64 `json:"peak_resident_bytes"`
}

// ResourceUsage is empty unless the target is a dev cluster.
type ResourceUsage map[config.Role]RoleUsage

// readUsage skips the processes that are not running.
func (t Target) readUsage() ResourceUsage {
	usage := ResourceUsage{}
	if t.DevCluster == nil {
		return usage
	}
	for _, listed := range t.DevCluster.ListProcesses() {
		if process, err := procfs.NewProc(listed.PID); err == nil {
			stat, _ := process.Stat()
			status, _ := process.NewStatus()
			total := usage[listed.Role]
			usage[listed.Role] = RoleUsage{total.CPUSeconds + stat.CPUTime(), max(total.PeakResidentBytes, status.VmHWM)}
		}
	}
	return usage
}

// measureUsage returns the usage with the CPU time of the call of workload alone.
func (t Target) measureUsage(workload func()) ResourceUsage {
	initial := t.readUsage()
	workload()
	usage := t.readUsage()
	for role, final := range usage {
		usage[role] = RoleUsage{final.CPUSeconds - initial[role].CPUSeconds, final.PeakResidentBytes}
	}
	return usage
}

func (u ResourceUsage) writeTable(writer io.Writer, byteCount int64) {
	if len(u) > 0 {
		fmt.Fprintln(writer, "\nROLE\tCPU (s/GB)\tPEAK MEMORY OF ONE PROCESS")
	}
	for _, role := range slices.Sorted(maps.Keys(u)) {
		fmt.Fprintf(writer, "%s\t%.2f\t%v\n", role, u[role].CPUSeconds/float64(byteCount)*1e9, config.Size(u[role].PeakResidentBytes))
	}
}
