package meta

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	overdueInterval = time.Second
	overduePageSize = 1024
	// A count continues for overdueRecountInterval, or for overdueIdleFactor times the duration of its first
	// pass if that is longer. The next one starts again, and so follows the trees that have moved.
	overdueRecountInterval = 30 * time.Second
	overdueIdleFactor      = 20
)

// overdueCount sums, for each quota, the versions of unreachable owners that are due up to a position of the expiry queue.
type overdueCount struct {
	owners  core.LocationSet
	after   namespace.Expiry
	sums    *pb.OverdueCharges
	endTime time.Time
}

// maintainOverdueCharges ends the charge of versions that an unreachable owner has expired, for one term of leadership.
func (s *server) maintainOverdueCharges(ctx context.Context) {
	var count overdueCount
	core.RunPeriodically(ctx, overdueInterval, func() {
		if !s.state.siteState.Load().GetHasQuotas() {
			return
		}
		if err := s.updateOverdueCharges(ctx, &count); err != nil && ctx.Err() == nil {
			slog.Debug("cannot count the overdue versions of unreachable sites", "error", err)
			count = overdueCount{}
		}
	})
}

func (s *server) getUnreachableSites() (sites core.LocationSet) {
	for _, peer := range s.replicator.GetPeerStatus() {
		if !peer.GetReachable() {
			sites = sites.With(core.Location(peer.GetSite()))
		}
	}
	return sites
}

func (s *server) updateOverdueCharges(ctx context.Context, count *overdueCount) error {
	startTime, owners := time.Now(), s.getUnreachableSites()
	isFirstPass := owners != count.owners || startTime.After(count.endTime)
	if isFirstPass {
		*count = overdueCount{owners: owners, sums: &pb.OverdueCharges{ByDirectory: map[uint64]*pb.Charge{}}}
	}
	for hasMore := owners != 0; hasMore; {
		if s.getUnreachableSites() != owners {
			return nil
		}
		if err := cmp.Or(ctx.Err(), s.readLocal(func(view *namespace.View, _ uint64) (err error) {
			hasMore, err = count.addPage(view, startTime.UnixNano())
			return err
		})); err != nil {
			return err
		}
	}
	if isFirstPass {
		count.endTime = time.Now().Add(max(overdueRecountInterval, overdueIdleFactor*time.Since(startTime)))
	}
	return s.storeOverdueCharges(ctx, count.sums)
}

func (c *overdueCount) addPage(view *namespace.View, now int64) (hasMore bool, err error) {
	page, err := view.ListExpiries(c.after, now, overduePageSize)
	for _, expiry := range page {
		if c.after = expiry; c.owners.Contains(expiry.Owner.Location()) {
			err = cmp.Or(err, view.AddOverdueCharge(c.sums, expiry, now))
		}
	}
	return len(page) == overduePageSize, err
}

func (s *server) storeOverdueCharges(ctx context.Context, sums *pb.OverdueCharges) error {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(sums)
	var stored []byte
	err = cmp.Or(err, s.readLocal(func(view *namespace.View, _ uint64) (err error) {
		stored, err = view.GetLocalValue(namespace.OverdueChargesKey)
		return err
	}))
	if err != nil || bytes.Equal(stored, encoded) {
		return err
	}
	operation := &pb.Mutation_SetLocalValue{SetLocalValue: &pb.SetLocalValue{Values: map[string][]byte{namespace.OverdueChargesKey: encoded}}}
	_, err = s.replicator.Submit(ctx, &pb.Mutation{Origin: uint32(s.node.Site), Operation: operation})
	return err
}
