package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// settleDuration is how long the expected copies must be stored for rebalancing to count as finished.
	settleDuration = 2 * time.Second
	// stallTimeout is how long other amounts may stay constant.
	stallTimeout       = time.Minute
	statusPollInterval = 100 * time.Millisecond
)

var errPending = errors.New("not finished")

func isPending(err error) bool { return errors.Is(err, errPending) }

// MembershipReport describes the addition of a volume to a site, and the repair of its loss.
type MembershipReport struct {
	StoredBytes     uint64  `json:"stored_bytes"`      // On all volumes, after the addition.
	MovedBytes      uint64  `json:"moved_bytes"`       // To the added volume.
	OtherMovedBytes uint64  `json:"other_moved_bytes"` // The growth of the other volumes between polls.
	AddSeconds      float64 `json:"add_seconds"`
	RepairSeconds   float64 `json:"repair_seconds"`
	Error           string  `json:"error,omitempty"`
}

// spareVolume is a running volume whose state in the namespace the workload changes.
type spareVolume struct {
	nodes    []config.Node // All volumes of its site.
	index    int
	endpoint *transport.Endpoint
	// initialCopyCount is the number of copies before the workload.
	initialCopyCount uint64
}

// drainSpareVolume keeps new chunks off the volume called name.
func drainSpareVolume(ctx context.Context, endpoint *transport.Endpoint, site core.SiteID, name string) (spareVolume, error) {
	spare := spareVolume{nodes: endpoint.Config().ListNodes(site, config.RoleVolume), endpoint: endpoint}
	usage, err := readSiteUsage(ctx, endpoint, spare.nodes)
	if err != nil {
		return spare, err
	}
	spare.index = slices.IndexFunc(spare.nodes, func(node config.Node) bool { return strings.EqualFold(node.Name, name) })
	if spare.index < 0 || len(spare.nodes) < 3 || usage.bytesByVolume[spare.index] > 0 {
		return spare, core.Errorf(core.KindInvalid, "the spare %q must be an empty volume of the site, beside two others", name)
	}
	spare.initialCopyCount = usage.copyCount
	return spare, spare.setState(ctx, pb.NodeState_NODE_STATE_DRAINING)
}

// countCopies returns the whole copies and fragments of a frame once the site has all its volumes.
func (v spareVolume) countCopies(frameSize int) (copyCount int) {
	volumes := volumeclient.New(v.endpoint, v.nodes[0].Site)
	defer volumes.Close()
	volumes.SetClusterVersion(v.endpoint.GetInitialClusterVersion())
	for ; frameSize > 0; frameSize -= core.MaxChunkSize {
		copyCount += volumes.GetSiteLayout().ForChunk(frameSize).GetWidth()
	}
	return copyCount
}

// measureMembership adds the volume to a site that has stored copyCount copies since
// drainSpareVolume, calls killSpare, and removes the volume as `node remove --force` does.
func (v spareVolume) measureMembership(ctx context.Context, copyCount uint64, killSpare func() error) *MembershipReport {
	report := &MembershipReport{}
	err := v.measureAddition(ctx, report, v.initialCopyCount+copyCount)
	if err == nil {
		err = killSpare()
	}
	if err == nil {
		err = v.measureRepair(ctx, report)
	}
	if err != nil {
		report.Error = err.Error()
	}
	return report
}

func (v spareVolume) setState(ctx context.Context, state pb.NodeState) error {
	node := v.nodes[v.index]
	meta := metaclient.New(v.endpoint, node.Site, metaclient.Options{})
	defer meta.Close()
	_, err := meta.Mutate(ctx, &pb.Mutation{Operation: &pb.Mutation_SetNodeState{SetNodeState: &pb.SetNodeState{Node: node.Name, State: state}}})
	return err
}

// measureAddition ends once at most expectedCopyCount copies are stored. Until then there are
// surplus copies, of hedged saves or of moves, which no repair would restore.
func (v spareVolume) measureAddition(ctx context.Context, report *MembershipReport, expectedCopyCount uint64) error {
	readUsage := func() (siteUsage, error) { return readSiteUsage(ctx, v.endpoint, v.nodes) }
	var previous []uint64
	if _, err := waitForUsage(ctx, readUsage, func(usage siteUsage) bool {
		previous = usage.bytesByVolume
		return usage.bytesByVolume[v.index] == 0
	}); err != nil {
		return err
	}
	if err := v.setState(ctx, pb.NodeState_NODE_STATE_ACTIVE); err != nil {
		return err
	}
	duration, err := waitForUsage(ctx, readUsage, func(usage siteUsage) bool {
		for index, byteCount := range usage.bytesByVolume {
			if index != v.index && byteCount > previous[index] {
				report.OtherMovedBytes += byteCount - previous[index]
			}
		}
		previous, report.MovedBytes, report.StoredBytes = usage.bytesByVolume, usage.bytesByVolume[v.index], usage.totalBytes
		return report.MovedBytes > 0 && usage.copyCount <= expectedCopyCount
	})
	report.AddSeconds = duration.Seconds()
	return err
}

func (v spareVolume) measureRepair(ctx context.Context, report *MembershipReport) error {
	if err := retryWhile(ctx, isPending, func() error {
		if _, err := readVolumeStatuses(ctx, v.endpoint, v.nodes[v.index:][:1]); err == nil {
			return fmt.Errorf("%w: %s is still running", errPending, v.nodes[v.index].Name)
		}
		return nil
	}); err != nil {
		return err
	}
	if err := v.setState(ctx, pb.NodeState_NODE_STATE_REMOVED); err != nil {
		return err
	}
	others := slices.Delete(slices.Clone(v.nodes), v.index, v.index+1)
	readUsage := func() (siteUsage, error) { return readSiteUsage(ctx, v.endpoint, others) }
	duration, err := waitForUsage(ctx, readUsage, func(usage siteUsage) bool { return usage.totalBytes >= report.StoredBytes })
	report.RepairSeconds = duration.Seconds()
	return err
}

// siteUsage describes the durable copies on a list of volumes.
type siteUsage struct {
	bytesByVolume         []uint64
	totalBytes, copyCount uint64
}

func readSiteUsage(ctx context.Context, endpoint *transport.Endpoint, nodes []config.Node) (usage siteUsage, err error) {
	statuses, err := readVolumeStatuses(ctx, endpoint, nodes)
	for _, status := range statuses {
		usage = siteUsage{append(usage.bytesByVolume, status.GetStoredBytes()), usage.totalBytes + status.GetStoredBytes(), usage.copyCount + status.GetChunkCount()}
	}
	return usage, err
}

// waitForUsage polls readUsage until isComplete accepts its result and that has settled. It returns
// the time from the call to the last change, and fails once nothing has changed for stallTimeout.
func waitForUsage(ctx context.Context, readUsage func() (siteUsage, error), isComplete func(siteUsage) bool) (time.Duration, error) {
	startTime, changeTime := time.Now(), time.Now()
	for previous := []uint64(nil); core.Sleep(ctx, statusPollInterval) == nil; {
		usage, err := readUsage() // A status call may time out on a saturated link.
		if err == nil && !slices.Equal(usage.bytesByVolume, previous) {
			previous, changeTime = usage.bytesByVolume, time.Now()
		}
		if err == nil && isComplete(usage) && time.Since(changeTime) >= settleDuration {
			return changeTime.Sub(startTime), nil
		}
		if time.Since(changeTime) >= stallTimeout {
			return 0, cmp.Or(err, fmt.Errorf("the volumes have stored %v bytes for %v", usage.bytesByVolume, stallTimeout))
		}
	}
	return 0, ctx.Err()
}
