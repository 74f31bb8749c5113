package main

import (
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// smoothingFactor is the share of the newest sample in a core's busy fraction.
const smoothingFactor = 0.3

// A virtual machine's stolen share is smoothed over about 10 s, and counts up to maxStolenFraction.
const (
	stealSmoothingFactor = 0.01
	maxStolenFraction    = 0.75
)

// load is the recent use of the machine.
type load struct {
	// busyFractions has each core's share of time that was not idle.
	busyFractions map[int]float64
	// stolenFraction is the share of the CPU time that this machine wanted and its host withheld.
	stolenFraction float64
	// isNearLimits is set if less than a quarter of the memory or 40% of the process IDs are free.
	isNearLimits bool
}

func (l load) getBusyFraction(cores []int) (sum float64) {
	for _, core := range cores {
		sum += l.busyFractions[core]
	}
	return sum / float64(len(cores))
}

// monitor measures the load of the cores that this process may use.
type monitor struct {
	cores        []int
	proc         procfs.FS
	previousStat procfs.Stat
	previousTime time.Time
	load         load

	stolenSeconds, usedSeconds float64 // Smoothed.
}

func newMonitor() (*monitor, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("sched_getaffinity: %w", err)
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	m := &monitor{proc: proc, previousTime: time.Now(), load: load{busyFractions: map[int]float64{}}}
	for core := 0; len(m.cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			m.cores = append(m.cores, core)
		}
	}
	m.previousStat, err = proc.Stat()
	return m, err
}

// sampleLoad returns the previous load if /proc cannot be read.
func (m *monitor) sampleLoad() load {
	stat, err := m.proc.Stat()
	if err != nil {
		return m.load
	}
	// Only the idle time is exact: the kernel samples the others at its tick, which misses short wakeups.
	getFreeSeconds := func(cpu procfs.CPUStat) float64 { return cpu.Idle + cpu.Iowait }
	for _, core := range m.cores {
		freeSeconds := getFreeSeconds(stat.CPU[int64(core)]) - getFreeSeconds(m.previousStat.CPU[int64(core)])
		busyFraction := 1 - min(freeSeconds/time.Since(m.previousTime).Seconds(), 1)
		m.load.busyFractions[core] += smoothingFactor * (busyFraction - m.load.busyFractions[core])
	}
	getUsedSeconds := func(cpu procfs.CPUStat) float64 { return cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ }
	m.stolenSeconds += stealSmoothingFactor * (stat.CPUTotal.Steal - m.previousStat.CPUTotal.Steal - m.stolenSeconds)
	m.usedSeconds += stealSmoothingFactor * (getUsedSeconds(stat.CPUTotal) - getUsedSeconds(m.previousStat.CPUTotal) - m.usedSeconds)
	if m.stolenSeconds > 0 {
		m.load.stolenFraction = min(m.stolenSeconds/(m.stolenSeconds+m.usedSeconds), maxStolenFraction)
	}
	m.previousStat, m.previousTime = stat, time.Now()
	m.load.isNearLimits = m.isMemoryLow() || m.hasManyThreads()
	return m.load
}

func (m *monitor) isMemoryLow() bool {
	memory, err := m.proc.Meminfo()
	return err == nil && memory.MemAvailable != nil && *memory.MemAvailable < *memory.MemTotal/4
}

// hasManyThreads matters because a cluster has about 400 threads, and the default of kernel.pid_max is 32,768.
func (m *monitor) hasManyThreads() bool {
	var average float64
	var runningCount, threadCount int
	content, _ := os.ReadFile("/proc/loadavg")
	_, _ = fmt.Sscanf(string(content), "%f %f %f %d/%d", &average, &average, &average, &runningCount, &threadCount)
	limits, err := m.proc.SysctlInts("kernel.pid_max")
	return err == nil && threadCount > limits[0]*6/10
}
