package delegation

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	renewalInterval = leaseDuration * 2 / 5
	// idleTimeout ends an unused session, which frees its keys at the leader.
	idleTimeout = time.Minute
	// maxReconnectDelay spreads the new sessions of a site after a failover.
	maxReconnectDelay = 3 * time.Second
	// maxRefusalDelay replaces it after the leader refused a renewal for its rate limit.
	maxRefusalDelay = 2 * time.Minute
	// A renewal costs two requests, one of them at the leader. A holder that is used fewer
	// than minUseCount times in renewalInterval sends its lookups to a replica instead.
	minUseCount = 6
)

// HolderOptions connect a Holder to its site and to its caches.
type HolderOptions struct {
	// OpenSession returns a stream that the leader has accepted, and that ends with ctx.
	OpenSession func(ctx context.Context) (pb.Delegation_HoldClient, error)
	// PassBarrier runs in each renewal. It gives a client that answers all lookups
	// from its cache the changes that only barriers report.
	PassBarrier func(ctx context.Context) error
	// OnRecall runs after the grants of keys are revoked and before the leader is told so.
	OnRecall func(keys []Key)
}

// Run holds one session after another until ctx ends.
func (h *Holder) Run(ctx context.Context, options HolderOptions) {
	for h.waitForUse(ctx) == nil {
		err := h.runSession(ctx, options)
		h.revokeAllGrants()
		slog.Debug("a delegation session ended", "error", err)
		maxDelay := maxReconnectDelay
		if core.GetKind(err) == core.KindWouldBlock {
			maxDelay = maxRefusalDelay
		}
		if core.GetKind(err) != core.KindTooLarge && core.Sleep(ctx, rand.N(maxDelay)) != nil {
			return
		}
	}
}

func (h *Holder) waitForUse(ctx context.Context) error {
	var windowStart time.Time
	for useCount := 0; useCount < minUseCount; useCount++ {
		select {
		case <-h.isUsed:
		case <-ctx.Done():
			return ctx.Err()
		}
		if time.Since(windowStart) > renewalInterval {
			windowStart, useCount = time.Now(), 0
		}
	}
	return nil
}

// holderSession is the client's side of one stream.
type holderSession struct {
	holder         *Holder
	options        HolderOptions
	stream         pb.Delegation_HoldClient
	cancel         context.CancelFunc
	sendMutex      sync.Mutex
	renewedIndexes chan uint64
}

func (h *Holder) runSession(ctx context.Context, options HolderOptions) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks, ctx := errgroup.WithContext(ctx)
	stream, err := options.OpenSession(ctx)
	if err != nil {
		return err
	}
	s := &holderSession{holder: h, options: options, stream: stream, cancel: cancel, renewedIndexes: make(chan uint64, 1)}
	tasks.Go(s.receiveResponses)
	tasks.Go(func() error { return s.renewWhileUsed(ctx) })
	return tasks.Wait()
}

func (s *holderSession) sendRequest(request *pb.DelegationRequest) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	return s.stream.Send(request)
}

func (s *holderSession) receiveResponses() error {
	var recalledCount uint64
	for {
		response, err := s.stream.Recv()
		if err != nil {
			return err
		}
		if keys := response.GetRecalledKeys(); len(keys) > 0 {
			s.holder.revokeGrants(keys)
			s.options.OnRecall(keys)
			recalledCount += uint64(len(keys))
			if err := s.sendRequest(&pb.DelegationRequest{AcknowledgedCount: recalledCount}); err != nil {
				return err
			}
		}
		if index := response.GetRenewedIndex(); index != 0 {
			s.renewedIndexes <- index
		}
	}
}

func (s *holderSession) renewWhileUsed(ctx context.Context) error {
	for {
		if err := s.renewLease(ctx); err != nil {
			return err
		}
		idleContext, cancel := context.WithTimeout(ctx, idleTimeout)
		err := errors.Join(core.Sleep(ctx, renewalInterval), s.holder.waitForUse(idleContext))
		if cancel(); err != nil {
			return err
		}
	}
}

// renewLease counts the lease from before the request, so a pause at any point only shortens it.
func (s *holderSession) renewLease(ctx context.Context) error {
	defer time.AfterFunc(confirmationTimeout, s.cancel).Stop() // The leader may be paused.
	renewed := &lease{expiryTime: time.Now().Add(leaseDuration)}
	grants, activated, err := s.holder.takeUnrequestedGrants()
	if err != nil {
		return err
	}
	if err := s.sendRequest(&pb.DelegationRequest{Renew: true, Keys: slices.Collect(maps.Keys(grants))}); err != nil {
		return err
	}
	if err := s.options.PassBarrier(ctx); err != nil {
		return err
	}
	select {
	case renewed.index = <-s.renewedIndexes:
		s.holder.activateGrants(grants)
		s.holder.lease.Store(renewed)
		close(activated)
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
