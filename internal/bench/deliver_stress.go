package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
)

// Values of DeliverOptions.Kill.
const (
	KillLeader = "leader"
	KillVolume = "volume"
)

// ClusterLoad is what a dev cluster did during the load.
type ClusterLoad struct {
	Cores map[config.Role]float64 `json:"cores,omitempty"`
	// PresyncLinkShare is the used fraction of the pre-synced links' bandwidth.
	PresyncLinkShare float64 `json:"presync_link_share,omitempty"`
	KilledNode       string  `json:"killed_node,omitempty"`
}

func (l ClusterLoad) writeText(writer io.Writer) {
	if l.PresyncLinkShare > 0 {
		fmt.Fprintf(writer, "Pre-synced links: %.0f%% used\n", 100*l.PresyncLinkShare)
	}
	if l.KilledNode != "" {
		fmt.Fprintf(writer, "Killed halfway: %s\n", l.KilledNode)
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

// killNode kills a node of the first site halfway through the load.
func (r *deliverRun) killNode(ctx context.Context) (name string, err error) {
	if err := core.Sleep(ctx, r.options.Duration/2); err != nil {
		return "", err
	}
	name = devcluster.FormatName(r.sites[0].Name, config.RoleVolume, 1)
	if r.options.Kill == KillLeader {
		if name, err = r.target.DevCluster.FindLeader(ctx, r.sites[0].Name); err != nil {
			return "", err
		}
	}
	return name, r.target.DevCluster.Kill(ctx, name)
}

// stressCluster calls generateLoad under the requested pre-sync and fault. It restarts a killed node afterwards.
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
	if r.options.Kill != "" {
		fault.Go(func() (err error) {
			load.KilledNode, err = r.killNode(ctx)
			return err
		})
	}
	startTime := time.Now()
	usage := r.target.measureUsage(generateLoad)
	finalSeconds, finalErr := r.readPresyncLinkSeconds(ctx)
	elapsedSeconds := time.Since(startTime).Seconds()
	load.PresyncLinkShare, load.Cores = (finalSeconds-initialSeconds)/elapsedSeconds, map[config.Role]float64{}
	for role, used := range usage {
		load.Cores[role] = used.CPUSeconds / elapsedSeconds
	}
	if err = fault.Wait(); load.KilledNode != "" {
		load.Cores = nil // The killed process's CPU time is unknown.
		err = errors.Join(err, r.target.DevCluster.Start(context.WithoutCancel(ctx), load.KilledNode))
	}
	return load, errors.Join(err, initialErr, finalErr)
}
