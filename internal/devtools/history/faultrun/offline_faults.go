package faultrun

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
)

const (
	destroyOfflineSiteName = "destroy-offline-site"
	// minOfflineDuration outlasts the detection of the cut by the volumes, so that every such fault has a backlog.
	minOfflineDuration = core.OutageTimeout
	// maxDrainDuration is about how long the links and a small backlog take.
	maxDrainDuration = 3 * time.Second
)

// saveOffline cuts the site off, keeps it in offline mode for the fault's duration, and reconnects it.
func saveOffline(ctx context.Context, i *injection) error {
	err := errors.Join(i.cluster.Partition(ctx, i.site, devcluster.Others), i.retryStep(ctx, func(ctx context.Context) error {
		i.record.OfflineRequestTime = time.Now()
		_, err := i.runCommand(ctx, "site", "offline", i.site)
		return err
	}))
	i.record.OfflineTime, i.record.IsPartition = time.Now(), !i.record.LosesState
	return errors.Join(err, core.Sleep(ctx, minOfflineDuration+i.duration), i.cluster.Reconnect(ctx, i.site, devcluster.Others))
}

func waitForPartOfDrain(ctx context.Context, i *injection) error {
	return core.Sleep(ctx, time.Duration(i.choice)*time.Microsecond%maxDrainDuration)
}

func waitForEndOfOfflineMode(ctx context.Context, i *injection) error {
	type siteStatus struct{ Name, State string }
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for {
		var status struct{ Sites []siteStatus }
		output, err := exec.CommandContext(ctx, i.options.Cluster.Binary, "status", "--json", "--config", i.cluster.ConfigPath()).Output()
		if errors.Join(err, json.Unmarshal(output, &status)) == nil && slices.Contains(status.Sites, siteStatus{i.site, "ready"}) {
			return nil
		}
		if err := core.Sleep(ctx, clientPollInterval); err != nil {
			return fmt.Errorf("wait for the end of offline mode: %w", err)
		}
	}
}
