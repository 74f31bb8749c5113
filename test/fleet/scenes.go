package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
)

// Each site has sceneCount files that it saves in turn, and that the viewers of all sites keep looking up.
// So every save recalls a delegation from every viewer, paused or not. The main job alone would recall almost none.
const (
	sceneCount     = 8
	lookupInterval = 20 * time.Millisecond
)

func (r phaseRun) getScenePath(mountPoint, site string, index int) string {
	return filepath.Join(mountPoint, fmt.Sprint("scenes-", r.loadTime.Unix(), "-", site), fmt.Sprint(index%sceneCount, ".usd"))
}

func (r phaseRun) saveScenes(ctx context.Context) error {
	getPath := func(index int) string { return r.getScenePath(r.daemons[0].mountPoint, r.site, index) }
	saveScene := func(index int) error { return os.WriteFile(getPath(index), []byte(rand.Text()), 0o644) }
	if err := waitUntil(ctx, func() error { return os.MkdirAll(filepath.Dir(getPath(0)), 0o755) }); err != nil {
		return err
	}
	var saves errgroup.Group
	for index := range sceneCount {
		saves.Go(func() error { return waitUntil(ctx, func() error { return saveScene(index) }) })
	}
	interval := time.Duration(r.SceneInterval)
	saveTime := r.loadTime.Add(interval * time.Duration(r.siteIndex))
	for index := 0; saveTime.Before(r.getEndTime()) && sleepUntil(ctx, saveTime) == nil; index++ {
		saves.Go(func() error { return saveScene(index) })
		saveTime = saveTime.Add(interval * time.Duration(len(r.Topology.Sites)))
	}
	return saves.Wait()
}

func (r phaseRun) viewScenes(ctx context.Context, mountPoint string) error {
	err, sites := sleepUntil(ctx, r.loadTime), r.Topology.Sites
	for index := 0; err == nil && time.Now().Before(r.getEndTime()) && core.Sleep(ctx, lookupInterval) == nil; index++ {
		_, err = os.Stat(r.getScenePath(mountPoint, sites[index%len(sites)], index/len(sites)))
	}
	return err
}
