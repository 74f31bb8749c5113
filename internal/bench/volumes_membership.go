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
	"github.com/tallowmere/shotfs/internal/metaclient"
	"github.com/tallowmere/shotfs/internal/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// settleDuration is how long the stored bytes must be constant for rebalancing to count as finished.
	settleDuration     = 5 * time.Second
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
}

// spareVolume is a running volume whose state in the namespace the workload changes.
type spareVolume struct {
	nodes    []config.Node // All volumes of its site.
	index    int
	endpoint *transport.Endpoint
	meta     *metaclient.Client
}

// measureMembership calls fillSite without the volume called name, adds that volume,
// calls killSpare, and removes the volume as `node remove --force` does.
func measureMembership(ctx context.Context, endpoint *transport.Endpoint, site core.SiteID, name string, fillSite, killSpare func() error) (*MembershipReport, error) {
	nodes := endpoint.Config().ListNodes(site, config.RoleVolume)
	statuses, err := readVolumeStatuses(ctx, endpoint, nodes)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(nodes, func(node config.Node) bool { return strings.EqualFold(node.Name, name) })
	if index < 0 || len(nodes) < 3 || statuses[index].GetChunkCount() > 0 {
		return nil, core.Errorf(core.KindInvalid, "the spare %q must be an empty volume of the site, beside two others", name)
	}
	spare := spareVolume{nodes, index, endpoint, metaclient.New(endpoint, site, metaclient.Options{})}
	defer spare.meta.Close()
	if err := spare.setState(ctx, pb.NodeState_NODE_STATE_DRAINING); err != nil {
		return nil, err
	}
	if err := fillSite(); err != nil {
		return nil, err
	}
	report := &MembershipReport{}
	if err := spare.measureAddition(ctx, report); err != nil {
		return nil, err
	}
	if err := killSpare(); err != nil {
		return nil, err
	}
	return report, spare.measureRepair(ctx, report)
}

func (v spareVolume) setState(ctx context.Context, state pb.NodeState) error {
	operation := &pb.Mutation_SetNodeState{SetNodeState: &pb.SetNodeState{Node: v.nodes[v.index].Name, State: state}}
	_, err := v.meta.Mutate(ctx, &pb.Mutation{Operation: operation})
	return err
}

func (v spareVolume) measureAddition(ctx context.Context, report *MembershipReport) error {
	var previous []uint64
	var initialTotal uint64 // It includes the surplus copies of hedged saves, which rebalancing deletes.
	if _, err := v.waitForStoredBytes(ctx, v.nodes, func(storedBytes []uint64, total uint64) bool {
		previous, initialTotal = storedBytes, total
		return storedBytes[v.index] == 0
	}); err != nil {
		return err
	}
	if err := v.setState(ctx, pb.NodeState_NODE_STATE_ACTIVE); err != nil {
		return err
	}
	duration, err := v.waitForStoredBytes(ctx, v.nodes, func(storedBytes []uint64, total uint64) bool {
		for index, byteCount := range storedBytes {
			if index != v.index && byteCount > previous[index] {
				report.OtherMovedBytes += byteCount - previous[index]
			}
		}
		previous, report.MovedBytes, report.StoredBytes = storedBytes, storedBytes[v.index], total
		return report.MovedBytes > 0 && total <= initialTotal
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
	duration, err := v.waitForStoredBytes(ctx, others, func(_ []uint64, total uint64) bool { return total >= report.StoredBytes })
	report.RepairSeconds = duration.Seconds()
	return err
}

// waitForStoredBytes polls nodes until isComplete accepts their stored bytes and
// those have settled. It returns the time from the call to the last change.
func (v spareVolume) waitForStoredBytes(ctx context.Context, nodes []config.Node, isComplete func(storedBytes []uint64, total uint64) bool) (time.Duration, error) {
	startTime, changeTime := time.Now(), time.Now()
	var previous []uint64
	err := retryWhile(ctx, isPending, func() error {
		statuses, err := readVolumeStatuses(ctx, v.endpoint, nodes)
		if err != nil {
			return err
		}
		storedBytes, total := make([]uint64, len(nodes)), uint64(0)
		for index, status := range statuses {
			storedBytes[index] = status.GetStoredBytes()
			total += status.GetStoredBytes()
		}
		if !slices.Equal(storedBytes, previous) {
			previous, changeTime = storedBytes, time.Now()
		}
		if !isComplete(storedBytes, total) || time.Since(changeTime) < settleDuration {
			return cmp.Or(core.Sleep(ctx, statusPollInterval), fmt.Errorf("%w: the volumes store %v bytes", errPending, storedBytes))
		}
		return nil
	})
	return changeTime.Sub(startTime), err
}
