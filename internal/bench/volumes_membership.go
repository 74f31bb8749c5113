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
	// settleDuration is how long the expected bytes must be stored for rebalancing to count as finished.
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
	// initialBytes is what the volumes stored before the workload.
	initialBytes uint64
}

// drainSpareVolume keeps new chunks off the volume called name.
func drainSpareVolume(ctx context.Context, endpoint *transport.Endpoint, site core.SiteID, name string) (spareVolume, error) {
	spare := spareVolume{nodes: endpoint.Config().ListNodes(site, config.RoleVolume), endpoint: endpoint}
	stored, err := spare.readStoredBytes(ctx, spare.nodes)
	if err != nil {
		return spare, err
	}
	spare.index = slices.IndexFunc(spare.nodes, func(node config.Node) bool { return strings.EqualFold(node.Name, name) })
	if spare.index < 0 || len(spare.nodes) < 3 || stored[spare.index] > 0 {
		return spare, core.Errorf(core.KindInvalid, "the spare %q must be an empty volume of the site, beside two others", name)
	}
	spare.initialBytes = stored.getTotal()
	return spare, spare.setState(ctx, pb.NodeState_NODE_STATE_DRAINING)
}

// measureMembership adds the volume to a site that has saved savedBytes since
// drainSpareVolume, calls killSpare, and removes the volume as `node remove --force` does.
func (v spareVolume) measureMembership(ctx context.Context, savedBytes uint64, killSpare func() error) *MembershipReport {
	report := &MembershipReport{}
	err := v.measureAddition(ctx, report, v.initialBytes+core.SiteCopyCount*savedBytes)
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

// measureAddition ends once at most expectedBytes are stored. Until then there are
// surplus copies, of hedged saves or of moves, which no repair would restore.
func (v spareVolume) measureAddition(ctx context.Context, report *MembershipReport, expectedBytes uint64) error {
	readStored := func() (storedBytes, error) { return v.readStoredBytes(ctx, v.nodes) }
	var previous storedBytes
	if _, err := waitForStoredBytes(ctx, readStored, func(stored storedBytes) bool {
		previous = stored
		return stored[v.index] == 0
	}); err != nil {
		return err
	}
	if err := v.setState(ctx, pb.NodeState_NODE_STATE_ACTIVE); err != nil {
		return err
	}
	duration, err := waitForStoredBytes(ctx, readStored, func(stored storedBytes) bool {
		for index, byteCount := range stored {
			if index != v.index && byteCount > previous[index] {
				report.OtherMovedBytes += byteCount - previous[index]
			}
		}
		previous, report.MovedBytes, report.StoredBytes = stored, stored[v.index], stored.getTotal()
		return report.MovedBytes > 0 && report.StoredBytes <= expectedBytes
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
	readStored := func() (storedBytes, error) { return v.readStoredBytes(ctx, others) }
	duration, err := waitForStoredBytes(ctx, readStored, func(stored storedBytes) bool { return stored.getTotal() >= report.StoredBytes })
	report.RepairSeconds = duration.Seconds()
	return err
}

// storedBytes has the size of the durable copies of each volume.
type storedBytes []uint64

func (s storedBytes) getTotal() (total uint64) {
	for _, byteCount := range s {
		total += byteCount
	}
	return total
}

func (v spareVolume) readStoredBytes(ctx context.Context, nodes []config.Node) (stored storedBytes, err error) {
	statuses, err := readVolumeStatuses(ctx, v.endpoint, nodes)
	for _, status := range statuses {
		stored = append(stored, status.GetStoredBytes())
	}
	return stored, err
}

// waitForStoredBytes polls readStored until isComplete accepts its result and that has settled. It returns
// the time from the call to the last change, and fails once nothing has changed for stallTimeout.
func waitForStoredBytes(ctx context.Context, readStored func() (storedBytes, error), isComplete func(storedBytes) bool) (time.Duration, error) {
	startTime, changeTime := time.Now(), time.Now()
	for previous := storedBytes(nil); core.Sleep(ctx, statusPollInterval) == nil; {
		stored, err := readStored() // A status call may time out on a saturated link.
		if err == nil && !slices.Equal(stored, previous) {
			previous, changeTime = stored, time.Now()
		}
		if err == nil && isComplete(stored) && time.Since(changeTime) >= settleDuration {
			return changeTime.Sub(startTime), nil
		}
		if time.Since(changeTime) >= stallTimeout {
			return 0, cmp.Or(err, fmt.Errorf("the volumes have stored %v bytes for %v", stored, stallTimeout))
		}
	}
	return 0, ctx.Err()
}
