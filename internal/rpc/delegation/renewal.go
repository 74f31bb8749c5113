package delegation

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	renewalInterval = leaseDuration * 2 / 5
	// idleTimeout ends an unused session, which frees its keys.
	idleTimeout = time.Minute
	// maxReconnectDelay spreads the new sessions of a site after a failover.
	maxReconnectDelay = time.Second
	// A renewal costs two requests. A holder that is used fewer than minUseCount
	// times in renewalInterval sends its lookups instead.
	minUseCount = 6
)

// HolderOptions connect a Holder to its site and to its caches.
type HolderOptions struct {
	// OpenSession returns a stream that a meta node has accepted, and that ends with ctx.
	OpenSession func(ctx context.Context) (pb.Delegation_HoldClient, error)
	// PassBarrier runs in each renewal. It gives a client that answers all lookups
	// from its cache the changes that only barriers report.
	PassBarrier func(ctx context.Context) error
	// OnRecall runs after the grants of keys are revoked and before the meta node is told so.
	OnRecall func(keys []Key)
	// IsConfined means that the client's certificate has a subtree.
	IsConfined bool
}

// Run holds one session after another until ctx ends.
func (h *Holder) Run(ctx context.Context, options HolderOptions) {
	for h.waitForUse(ctx) == nil {
		err := h.runSession(ctx, options)
		h.revokeAllGrants()
		slog.Debug("a delegation session ended", "error", err)
		if core.GetKind(err) != core.KindTooLarge && core.Sleep(ctx, rand.N(maxReconnectDelay)) != nil {
			return
		}
	}
}

func (h *Holder) waitForUse(ctx context.Context) error {
	var windowStart time.Time
	for useCount := 0; useCount < minUseCount; useCount++ {
		select {
		case <-h.isUsed:
		case <-h.isAwaited:
			return nil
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
	stream         *clientStream
	cancel         context.CancelFunc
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
	s := &holderSession{holder: h, options: options, stream: &clientStream{stream: stream}, cancel: cancel, renewedIndexes: make(chan uint64, 1)}
	tasks.Go(s.receiveResponses)
	tasks.Go(func() error { return s.renewWhileUsed(ctx) })
	return tasks.Wait()
}

func (s *holderSession) receiveResponses() error {
	return s.stream.receiveResponses(s.renewedIndexes, func(keys []keyHash, previousCount uint64) error {
		s.options.OnRecall(s.holder.revokeGrants(keys))
		return s.stream.sendRequest(&pb.DelegationRequest{AcknowledgedCount: previousCount + uint64(len(keys))})
	})
}

func (s *holderSession) renewWhileUsed(ctx context.Context) error {
	for {
		if err := s.renewLease(ctx); err != nil {
			return err
		}
		if err := s.holder.waitUntilRenewalIsDue(ctx); err != nil {
			return err
		}
	}
}

func (h *Holder) waitUntilRenewalIsDue(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, idleTimeout)
	defer cancel()
	select {
	case <-h.isAwaited:
		return nil
	case <-time.After(renewalInterval):
		return h.waitForUse(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// renewLease counts the lease from before the request, so a pause at any point only shortens it.
func (s *holderSession) renewLease(ctx context.Context) error {
	defer time.AfterFunc(confirmationTimeout, s.cancel).Stop() // The meta node may be paused.
	renewed := &lease{expiryTime: time.Now().Add(leaseDuration)}
	grants, activated, err := s.holder.takeUnrequestedGrants()
	if err != nil {
		return err
	}
	request := &pb.DelegationRequest{Renew: true}
	for hash, grant := range grants {
		request.Keys = append(request.Keys, hash)
		if s.options.IsConfined {
			request.Names = append(request.Names, &pb.Link{Parent: uint64(grant.key.inode), Name: []byte(grant.key.name)})
		}
	}
	if err := s.stream.sendRequest(request); err != nil {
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
