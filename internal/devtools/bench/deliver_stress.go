package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
)

// Values of DeliverOptions.Kill and Pause.
const (
	nodeLeader   = "leader"
	nodeFollower = "follower"
	nodeVolume   = "volume"
)

// ClusterLoad is what a dev cluster did during the load.
type ClusterLoad struct {
	// Cores covers DeliverOptions.Duration. The almost idle time until the last delivery would favor a slower build.
	Cores map[config.Role]float64 `json:"cores,omitempty"`
	// PresyncLinkShare is the used fraction of the pre-synced links' bandwidth.
	PresyncLinkShare float64 `json:"presync_link_share,omitempty"`
	FailedNode       string  `json:"failed_node,omitempty"`
}

func (l ClusterLoad) writeText(writer io.Writer) {
	if l.PresyncLinkShare > 0 {
		fmt.Fprintf(writer, "Pre-synced links: %.0f%% used\n", 100*l.PresyncLinkShare)
	}
	if l.FailedNode != "" {
		fmt.Fprintf(writer, "Failed halfway: %s\n", l.FailedNode)
	}
	var parts []string
	for _, role := range slices.Sorted(maps.Keys(l.Cores)) {
		parts = append(parts, fmt.Sprintf("%s %.1f", role, l.Cores[role]))
	}
	if len(parts) > 0 {
		fmt.Fprintf(writer, "Cores used: %s\n", strings.Join(parts, ", "))
	}
}

// listPresyncSites returns the sites farthest from the first, whose links decide its publish latency.
func (r *deliverRun) listPresyncSites() (names []string) {
	for _, site := range r.sites[1:] {
		names = append(names, site.Name)
	}
	roundTrips := r.sites[0].RoundTrips
	slices.SortStableFunc(names, func(a, b string) int { return int(roundTrips[b] - roundTrips[a]) })
	return names[:min(len(names), r.options.PresyncSiteCount)]
}

// startPresync saves as many large frames at the first site as one link carries during
// the load, with no off-site copy, and then applies a rule that places them at other sites.
func (r *deliverRun) startPresync(ctx context.Context) error {
	backlog := NewColdShot()
	backlog.Directory = filepath.Join(r.directory, "backlog")
	backlog.FrameCount = 1 + int(float64(r.target.DevCluster.Config().Bandwidth)*r.options.Duration.Seconds()/float64(backlog.FrameSize))
	const keepLocal = "- {match: /bench-*/backlog/**, durability: site}\n"
	if err := r.target.replacePolicy(ctx, keepLocal); err != nil {
		return err
	}
	if err := backlog.SaveFrames(ctx, r.target); err != nil {
		return err
	}
	return r.target.replacePolicy(ctx, fmt.Sprintf("%s- {match: /%s/**, place_on: [%s]}\n", keepLocal, backlog.Directory, strings.Join(r.listPresyncSites(), ", ")))
}

// readPresyncLinkSeconds returns the mean time for which the pre-synced links have been busy.
func (r *deliverRun) readPresyncLinkSeconds(ctx context.Context) (seconds float64, err error) {
	status, err := r.target.DevCluster.GetStatus(ctx)
	destinations := r.listPresyncSites()
	for _, link := range status.Links {
		if link.From == r.sites[0].Name && slices.Contains(destinations, link.To) {
			seconds += float64(link.Bytes) / float64(r.target.DevCluster.Config().Bandwidth) / float64(len(destinations))
		}
	}
	return seconds, err
}

func (o DeliverOptions) getFailedNode() string { return cmp.Or(o.Pause, o.Kill) }

// failNode kills or pauses a node halfway through the load.
func (r *deliverRun) failNode(ctx context.Context) (name string, err error) {
	if err := core.Sleep(ctx, r.options.Duration/2); err != nil {
		return "", err
	}
	cluster, site := r.target.DevCluster, cmp.Or(r.options.FaultSite, r.sites[0].Name)
	name, err = cluster.FindLeader(ctx, site)
	if err != nil {
		return "", err
	}
	switch leader := name; r.options.getFailedNode() {
	case nodeVolume:
		name = devcluster.FormatName(site, config.RoleVolume, 1)
	case nodeFollower:
		for number := 1; name == leader; number++ {
			name = devcluster.FormatName(site, config.RoleMeta, number)
		}
	}
	if r.options.Pause != "" {
		return name, cluster.Pause(ctx, name)
	}
	return name, cluster.Kill(ctx, name)
}

// measureCores calls startLoad, and returns each role's mean CPU use until the last operation is due.
func (r *deliverRun) measureCores(ctx context.Context, startLoad func()) map[config.Role]float64 {
	startTime := time.Now()
	usage := r.target.measureUsage(func() {
		startLoad()
		_ = core.Sleep(ctx, time.Until(cmp.Or(r.worker.StartTime, startTime).Add(r.options.Duration))) // RunDeliverWorker returns ctx.Err().
	})
	elapsedSeconds, cores := time.Since(startTime).Seconds(), map[config.Role]float64{}
	for role, used := range usage {
		cores[role] = used.CPUSeconds / elapsedSeconds
	}
	return cores
}

// stressCluster calls generateLoad under the requested pre-sync and fault. It recovers the failed node afterwards.
func (r *deliverRun) stressCluster(ctx context.Context, generateLoad func()) (load ClusterLoad, err error) {
	if r.target.DevCluster == nil {
		generateLoad()
		return load, nil
	}
	if r.options.PresyncSiteCount > 0 {
		if err := r.startPresync(ctx); err != nil {
			return load, fmt.Errorf("start the pre-sync: %w", err)
		}
	}
	initialSeconds, initialErr := r.readPresyncLinkSeconds(ctx)
	var fault errgroup.Group
	if r.options.getFailedNode() != "" {
		fault.Go(func() (err error) {
			load.FailedNode, err = r.failNode(ctx)
			return err
		})
	}
	startTime := time.Now()
	var generator sync.WaitGroup
	load.Cores = r.measureCores(ctx, func() { generator.Go(generateLoad) })
	generator.Wait()
	finalSeconds, finalErr := r.readPresyncLinkSeconds(ctx)
	load.PresyncLinkShare = (finalSeconds - initialSeconds) / time.Since(startTime).Seconds()
	err = fault.Wait()
	if load.FailedNode != "" {
		load.Cores = nil // The killed process's CPU time is unknown.
		recoverNode := r.target.DevCluster.Start
		if r.options.Pause != "" {
			recoverNode = r.target.DevCluster.Resume
		}
		err = errors.Join(err, recoverNode(context.WithoutCancel(ctx), load.FailedNode))
	}
	return load, errors.Join(err, initialErr, finalErr)
}
