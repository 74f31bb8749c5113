package stamp

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	volumeStampInterval = time.Second
	// bucketStampInterval is longer, because each PUT is billed, and kept by a versioned bucket.
	bucketStampInterval = 30 * time.Second
	retryInterval       = 200 * time.Millisecond
)

// store is a volume or the bucket. Only its goroutine, watchStore, uses the fields after hasOfflineStamp.
type store struct {
	name            string // Of the volume, or config.BucketName.
	stop            context.CancelFunc
	result          atomic.Pointer[comparison] // Nil until a stamp has been read and compared.
	hasOfflineStamp atomic.Bool

	stamp    *pb.StoreStamp // The last one read or written.
	readTime time.Time
}

func (s *store) describe() string { return describeStore(s.name) }

func describeStore(name string) string {
	if name == config.BucketName {
		return "the bucket"
	}
	return "volume " + name
}

func (s *store) isReadDue() bool {
	result := s.result.Load()
	return s.name != config.BucketName || result == nil || result.relation != namespace.StampCovered || time.Since(s.readTime) >= bucketStampInterval
}

func (t *term) watchStore(ctx context.Context, s *store) {
	successTime, logLimit := time.Now(), rate.Sometimes{Interval: time.Minute}
	isVolume := s.name != config.BucketName
	if isVolume {
		t.burst.recordUpdate(s, time.Time{})
		defer t.burst.removeVolume(s)
	}
	for ctx.Err() == nil {
		updateTime := time.Now()
		err := t.updateStore(ctx, s)
		if err == nil {
			successTime = time.Now()
		} else if time.Since(successTime) >= overdueDelay {
			logLimit.Do(func() { slog.Warn("cannot update a stamp", "store", s.describe(), "error", err) })
		}
		s.hasOfflineStamp.Store(s.stamp.GetOffline())
		pause := volumeStampInterval
		if t.CheckServing() != nil {
			pause = retryInterval
		}
		switch {
		case !isVolume:
			_ = core.SleepUntilTick(ctx, pause) // The loop checks ctx.
			continue
		case err == nil:
			t.burst.recordUpdate(s, updateTime)
		default:
			t.burst.removeVolume(s)
		}
		t.burst.waitForNextUpdate(ctx, pause, updateTime)
	}
}

// updateStore compares the namespace with the stamp of s, and advances that stamp. While s is
// unreachable its last stamp is compared, so that a recovery ends its refusal too.
func (t *term) updateStore(ctx context.Context, s *store) error {
	ctx, cancel := context.WithTimeout(ctx, core.RemoteTimeout)
	defer cancel()
	var readErr error
	isRead := s.isReadDue()
	if isRead {
		var stamp *pb.StoreStamp
		stamp, readErr = t.volumes.ReadStamp(ctx, s.name)
		if readErr == nil {
			s.stamp, s.readTime = stamp, time.Now()
		}
	}
	if s.stamp == nil {
		return readErr
	}
	next, err := t.evaluateStore(ctx, s)
	if err != nil || readErr != nil || next == nil || proto.Equal(next, s.stamp) {
		return cmp.Or(err, readErr)
	}
	// A namespace that some store refuses may be a wrong one. If it claimed the empty stores, they would refuse the right one.
	if status := t.GetStatus(); status.ServingRefusal != "" || proto.Size(s.stamp) == 0 && len(status.StoreRefusals) > 0 {
		return nil
	}
	if !isRead && hasSameIdentity(next, s.stamp) {
		return nil
	}
	if err := t.volumes.WriteStamp(ctx, s.name, s.stamp, next); err != nil {
		s.readTime = time.Time{}
		return err
	}
	s.stamp = next
	return nil
}

// hasSameIdentity reports whether two stamps differ at most in their positions and their choice of witnesses.
func hasSameIdentity(a, b *pb.StoreStamp) bool {
	return a.Site == b.Site && a.Epoch == b.Epoch && a.KnownSites == b.KnownSites && a.RetiredSites == b.RetiredSites && slices.EqualFunc(a.StreamIds, b.StreamIds, bytes.Equal) &&
		a.Offline == b.Offline && (len(a.WitnessChunkIds) == 0) == (len(b.WitnessChunkIds) == 0)
}

// evaluateStore sets s.result, and returns the next stamp if the namespace covers s.stamp.
func (t *term) evaluateStore(ctx context.Context, s *store) (next *pb.StoreStamp, err error) {
	// Otherwise each store could ask for a recovery of its own, on the evidence of the same state.
	t.evaluationMutex.Lock()
	defer t.evaluationMutex.Unlock()
	announcesSaves := s.name != config.BucketName && t.burst.isActive()
	if t.hasSiteDurableSave.Swap(false) {
		t.siteDurablePosition = nil
	}
	var result comparison
	var isRecovering bool
	err = t.options.View(ctx, func(view *namespace.View) error {
		recoveryErr := t.options.Replicator.CheckServing(view)
		status, err := view.GetStatus()
		if err != nil || !status.Bootstrapped {
			return cmp.Or(err, recoveryErr)
		}
		isRecovering = recoveryErr != nil
		result, err = t.compareStamp(view, s.describe(), s.stamp)
		if err == nil && result.relation == namespace.StampUnrecognized && s.name != config.BucketName && t.GetStatus().GetDeletionRefusal() == "" {
			var isBackup bool
			if isBackup, err = view.IsVolumeBackup(s.stamp); isBackup {
				result = comparison{relation: namespace.StampCovered, isUsed: true}
			}
		}
		if err != nil || result.relation != namespace.StampCovered || isRecovering {
			return err
		}
		next, err = view.BuildStamp(t.site, s.stamp)
		if err != nil {
			return err
		}
		if t.siteDurablePosition == nil {
			t.siteDurablePosition = new(status.Vector.Get(t.site))
		}
		siteDurablePosition := *t.siteDurablePosition
		if announcesSaves {
			siteDurablePosition = namespace.UnboundedPosition
		}
		return view.CompleteStamp(next, s.stamp, t.options.Endpoint.GetClusterID(), t.options.Replicator.GetReplicatedPosition(), siteDurablePosition)
	})
	if err != nil {
		return nil, err
	}
	s.result.Store(&result)
	// A foreign namespace needs no request: if the peers have the right one, their heartbeats start its recovery.
	if result.relation == namespace.StampAhead && !isRecovering && (t.options.Replicator.HasLossConsent() || t.options.Replicator.HasPeers()) {
		return nil, t.options.Replicator.RequestRecovery(ctx, result.refusal)
	}
	return next, nil
}
