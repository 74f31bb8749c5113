package bench

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
)

const (
	// A sample of 10,000 sockets takes about 0.2 s of CPU time.
	socketSampleInterval = 5 * time.Second
	// roleGenerator is the benchmark's own process, with the kernel's side of its system calls.
	roleGenerator config.Role = "generator"
)

// PhaseCost is what a dev cluster spent on one phase, according to the kernel and the emulator.
type PhaseCost struct {
	Seconds   float64       `json:"seconds"`
	ByteCount int64         `json:"bytes"` // Saved or read.
	Usage     ResourceUsage `json:"usage"`
	// VolumeReceivedBytes is what all volumes received over TCP, and LinkBytes what all links carried.
	VolumeReceivedBytes int64 `json:"volume_received_bytes"`
	LinkBytes           int64 `json:"link_bytes"`
	// MeanSocketCount and MaxSocketCount are over the volumes' highest counts of TCP connections.
	MeanSocketCount float64 `json:"mean_volume_sockets"`
	MaxSocketCount  int     `json:"max_volume_sockets"`
}

// measureCost calls workload, and returns its cost without ByteCount. The target must be a dev cluster.
func (t Target) measureCost(ctx context.Context, workload func()) (cost PhaseCost, err error) {
	var volumePIDs []int
	for _, process := range t.DevCluster.ListProcesses() {
		if process.Role == config.RoleVolume && process.PID != 0 {
			volumePIDs = append(volumePIDs, process.PID)
		}
	}
	sockets, socketErr := newSocketCounter(volumePIDs)
	initialLinkBytes, linkErr := t.DevCluster.CountLinkBytes(ctx)
	if err := errors.Join(socketErr, linkErr); err != nil {
		return PhaseCost{}, err
	}
	finished := make(chan struct{})
	var initial, final RoleUsage
	go func() {
		defer close(finished)
		cost.Usage = t.measureUsage(func() {
			startTime := time.Now()
			initial = readOwnUsage()
			workload()
			cost.Seconds, final = time.Since(startTime).Seconds(), readOwnUsage()
		})
	}()
	for isFinished := false; !isFinished; {
		select {
		case <-finished:
			isFinished = true
		case <-time.After(socketSampleInterval):
		}
		err = errors.Join(err, sockets.takeSample())
	}
	cost.Usage[roleGenerator] = RoleUsage{final.CPUSeconds - initial.CPUSeconds, final.PeakResidentBytes}
	linkBytes, linkErr := t.DevCluster.CountLinkBytes(ctx)
	cost.VolumeReceivedBytes, cost.LinkBytes = sockets.receivedBytes, linkBytes-initialLinkBytes
	for _, count := range sockets.peakCountsByPID {
		cost.MeanSocketCount += float64(count) / float64(len(volumePIDs))
		cost.MaxSocketCount = max(cost.MaxSocketCount, count)
	}
	return cost, errors.Join(err, linkErr)
}

func readOwnUsage() RoleUsage {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It cannot fail with these arguments.
	return RoleUsage{CPUSeconds: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(), PeakResidentBytes: uint64(usage.Maxrss) << 10}
}

func (c PhaseCost) divideByBytes(value float64) float64 { return value / float64(max(c.ByteCount, 1)) }

func (c PhaseCost) getCPUSecondsPerGB(role config.Role) float64 {
	return c.divideByBytes(c.Usage[role].CPUSeconds * 1e9)
}
