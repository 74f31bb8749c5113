package faultrun

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devcluster/faultydisk"
)

const slowSyncDelay = 2 * time.Second

// listNodeFaults returns the faults that leave their site available and its chunks in two copies.
func listNodeFaults() []faultKind {
	cutOneWay := partition{isOneWay: true}.cutTarget
	return []faultKind{
		defineFault("kill-leader", selectLeader, killTarget, waitForDuration, startTarget, waitForSite),
		defineFault("kill-meta", selectMeta, killTarget, waitForDuration, startTarget, waitForSite),
		defineFault("kill-volume", selectVolume, killTarget, waitForDuration, startTarget, waitForSite),
		defineFault("kill-mount", selectMount, killTarget, waitForDuration, startTarget),
		defineFault("restart-leader", selectLeader, stopTarget, startTarget, waitForSite),
		defineFault("restart-volume", selectVolume, stopTarget, startTarget, waitForSite),
		defineFault("pause-leader", selectLeader, pauseTarget, waitForDuration, resumeTarget, waitForSite),
		defineFault("pause-meta", selectMeta, pauseTarget, waitForDuration, resumeTarget, waitForSite),
		defineFault("pause-volume", selectVolume, pauseTarget, waitForDuration, resumeTarget, waitForSite),
		defineFault("pause-mount", selectMount, pauseTarget, waitForDuration, resumeTarget),
		defineFault("cut-leader", selectLeader, partition{}.cutTarget, waitForSite),
		defineFault("cut-leader-one-way", selectLeader, cutOneWay, waitForSite),
		defineFault("flap-meta", selectMeta, partition{isFlapping: true}.cutTarget, waitForSite),
		defineFault("cut-volume", selectVolume, partition{}.cutTarget, waitForSite),
		defineFault("cut-volume-one-way", selectVolume, cutOneWay, waitForSite),
		defineFault("cut-mount", selectMount, partition{}.cutTarget),
		defineFault("empty-meta-disk", selectMeta, killTarget, wipeDisk, startTarget, waitForSite),
		defineFault("old-meta-disk", selectMeta, pauseTarget, backUpDisk, resumeTarget, waitForDuration, killTarget, restoreDisk, deleteBackup, startTarget, waitForSite),
		defineFault("full-meta-disk", selectMeta, stopTarget, fillDisk, startTarget, waitForSite),
		defineFault("full-volume-disk", selectVolume, stopTarget, fillDisk, startTarget, waitForSite),
		defineFault("slow-meta-disk", selectMeta, stopTarget, delayDisk, startTarget, waitForSite),
		defineFault("slow-volume-disk", selectVolume, stopTarget, delayDisk, startTarget, waitForSite),
		defineFault("flip-volume-cache-bits", selectVolume, flipCacheBits, waitForDuration),
	}
}

func fillDisk(ctx context.Context, i *injection) error {
	return i.runOnFaultyDisk(ctx, func(disk *faultydisk.Disk) { disk.SetFull(true) })
}

func delayDisk(ctx context.Context, i *injection) error {
	return i.runOnFaultyDisk(ctx, func(disk *faultydisk.Disk) { disk.SetSyncDelay(slowSyncDelay) })
}

// runOnFaultyDisk starts the stopped target on a disk that degrades once the target
// serves. After the fault's duration it kills the target, and restores its plain disk.
func (i *injection) runOnFaultyDisk(ctx context.Context, degrade func(*faultydisk.Disk)) error {
	disk, err := faultydisk.Attach(i.processes[0].DataDirectory)
	if err != nil {
		return err
	}
	err = errors.Join(startTarget(ctx, i), waitForSite(ctx, i))
	if err == nil {
		degrade(disk)
		err = waitForDuration(ctx, i)
	}
	if err == nil && i.processes[0].Role == config.RoleMeta {
		err = markElection(ctx, i) // The target may have become the leader since its restart.
	}
	return errors.Join(err, killTarget(context.WithoutCancel(ctx), i), disk.Detach())
}

// getCacheDirectory returns the directory in which a volume or a mount caches chunks.
func getCacheDirectory(process devcluster.Process) string {
	if process.Role == config.RoleVolume {
		return filepath.Join(process.DataDirectory, "cache")
	}
	return process.DataDirectory
}

func flipCacheBits(_ context.Context, i *injection) error {
	err := faultydisk.FlipBits(getCacheDirectory(i.processes[0]), "*")
	if errors.Is(err, fs.ErrNotExist) { // The directory appears with the first cached chunk.
		return nil
	}
	return err
}
