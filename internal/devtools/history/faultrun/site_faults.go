package faultrun

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster/faultydisk"
	"github.com/tallowmere/shotfs/internal/devtools/history"
)

const (
	destroySiteName  = "destroy-site"
	newSiteRoundTrip = 120 * time.Millisecond
	// reconnectTimeout after a location returns, operations that need it must succeed again.
	reconnectTimeout   = 2 * time.Second
	minPoweredDuration = 5 * time.Second
	// ownSiteOutageDuration leaves the site's mounts without servers until their calls have
	// timed out, and for long enough afterwards to show a call that waits again.
	ownSiteOutageDuration = history.SaveTimeout + 2*history.CallTimeout
)

// listSiteFaults returns the faults that affect a whole location, its links or its data.
func listSiteFaults() []faultKind {
	return []faultKind{
		defineFault("kill-servers", selectServers, killTarget, waitForDuration, startTarget, waitForSite, waitForLinks),
		defineFault("kill-own-site", selectServers, killTarget, waitPastTimeouts, startTarget, waitForSite, waitForLinks),
		defineFault("pause-own-site", selectServers, pauseTarget, waitPastTimeouts, resumeTarget, waitForSite, waitForLinks),
		defineFault("kill-quorum", selectMetaNodes, excludeOneProcess, killTarget, waitForDuration, startTarget, waitForSite, waitForLinks),
		defineFault("kill-site", selectSite, killTarget, waitForDuration, startSite, waitForSite, waitForLinks),
		defineFault("power-loss-site", selectSite, killTarget, losePower, waitForDuration, startSite, waitForSite, waitForLinks),
		defineFault("pause-site", selectSite, pauseTarget, waitForDuration, resumeTarget, waitForSite, waitForLinks),
		defineFault("cut-site", selectSite, partition{}.cutTarget, waitForLinks),
		defineFault("cut-site-one-way", selectSite, partition{isOneWay: true}.cutTarget, waitForLinks),
		defineFault("flap-site", selectSite, partition{isFlapping: true}.cutTarget, waitForLinks),
		defineFault("offline-site", selectSite, saveOffline, waitForEndOfOfflineMode, waitForLinks),
		defineFault(destroyOfflineSiteName, selectSite, requireRepair, markStateLost, saveOffline, waitForPartOfDrain,
			killTarget, stopTarget, wipeDisk, retireSite, addSite),
		defineFault("cut-link", selectSiteLink, partition{isSingleLink: true}.cutTarget),
		defineFault("cut-link-one-way", selectSiteLink, partition{isSingleLink: true, isOneWay: true}.cutTarget),
		defineFault("flap-link", selectSiteLink, partition{isSingleLink: true, isFlapping: true}.cutTarget),
		defineFault("kill-bucket", selectBucket, killTarget, waitForDuration, startTarget, waitForLinks),
		defineFault("cut-bucket", selectBucket, partition{}.cutTarget, waitForLinks),
		defineFault("empty-volume-disk", selectVolume, requireRepair, killTarget, wipeDisk, startTarget, waitForSite),
		defineFault("old-volume-disk", selectVolume, requireRepair, pauseTarget, backUpDisk, resumeTarget, waitForDuration, killTarget, restoreDisk, deleteBackup, startTarget, waitForSite),
		defineFault("flip-chunk-bits", selectVolume, requireRepair, flipChunkBits, waitForDuration),
		defineRollback("restore-site", selectSite, startRestored),
		defineRollback("restore-servers", selectServers, startRestored),
		defineRollback("old-site-meta-disks", selectMetaNodes, startTarget),
		defineFault("empty-site-meta-disks", selectMetaNodes, requireRepair, markStateLost, killTarget, wipeDisk, waitForDuration, startTarget, waitForSite, waitForLinks),
		defineFault(destroySiteName, selectSite, requireRepair, markStateLost, killTarget, stopTarget, wipeDisk, waitForDuration, retireSite, addSite),
	}
}

// defineRollback returns a fault that undoes all that the target's disks received during its duration.
func defineRollback(name string, selectTarget, start step) faultKind {
	return defineFault(name, selectTarget, requireRepair, markStateLost, pauseTarget, backUpDisk, resumeTarget, waitForDuration,
		killTarget, restoreDisk, deleteBackup, start, waitForSite, waitForLinks)
}

// losePower starts the stopped target on volatile disks, and lets it serve for at least minPoweredDuration.
// It then kills the target, and drops the writes that were not synced.
func losePower(ctx context.Context, i *injection) (err error) {
	for _, process := range i.processes {
		disk, attachErr := faultydisk.AttachVolatile(process.DataDirectory)
		if attachErr != nil {
			return attachErr
		}
		defer func() { err = errors.Join(err, disk.Detach()) }()
	}
	err = errors.Join(startSite(ctx, i), waitForSite(ctx, i), core.Sleep(ctx, minPoweredDuration), waitForDuration(ctx, i))
	return errors.Join(err, killTarget(context.WithoutCancel(ctx), i))
}

func waitPastTimeouts(ctx context.Context, _ *injection) error {
	return core.Sleep(ctx, ownSiteOutageDuration)
}

// waitForLinks covers the time in which heartbeats show that a location has returned.
func waitForLinks(ctx context.Context, _ *injection) error { return core.Sleep(ctx, reconnectTimeout) }

func requireRepair(_ context.Context, i *injection) error {
	i.needsRepair = true
	return nil
}

func markStateLost(_ context.Context, i *injection) error {
	i.record.LosesState = true
	return nil
}

func flipChunkBits(_ context.Context, i *injection) error {
	return faultydisk.FlipBits(i.processes[0].DataDirectory, "*.segment")
}

// startSite starts the nodes before the mounts, unlike startTarget.
func startSite(ctx context.Context, i *injection) error { return i.cluster.Start(ctx, i.site) }

func startRestored(ctx context.Context, i *injection) error {
	return i.cluster.StartWithMetaFlags(ctx, i.site, "--restored")
}

func retireSite(ctx context.Context, i *injection) error {
	i.record.Retires, i.record.Heir = true, i.otherSite
	i.sites = slices.DeleteFunc(i.sites, func(site string) bool { return site == i.site })
	return errors.Join(i.clients.stopClients(i.site), i.retryCommand(ctx, "site", "retire", i.site, "--heir", i.otherSite, "--force"))
}

func addSite(ctx context.Context, i *injection) error {
	i.sites = append(i.sites, i.newSite)
	if err := i.cluster.AddSite(ctx, i.newSite, newSiteRoundTrip); err != nil {
		return err
	}
	if err := i.retryCommand(ctx, "site", "add", i.newSite); err != nil {
		return err
	}
	if err := i.cluster.Start(ctx, i.newSite); err != nil {
		return err
	}
	return i.startClients(ctx)
}
