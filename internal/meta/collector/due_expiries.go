package collector

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
)

// The expiry queue has the entries of all owners, and those of a cut-off owner stay due for the whole cut. So two scans
// divide it by age, and neither reads such a backlog at full speed more than once.
const (
	// recentDuration is the age at which an entry passes from the first scan to the second.
	recentDuration = time.Minute
	// Under a backlog, the first scan reads only the entries of the last resumeOverlap, and all of its own once per rewindInterval.
	resumeOverlap  = time.Second
	rewindInterval = 30 * time.Second
	// A scan that starts again steps over the tombstone of every entry that has expired since the last compaction.
	// So it first waits rewindIdleFactor times as long as it last read, up to rewindInterval.
	rewindIdleFactor = 100
)

// expiryScan is a range of the expiry queue, by scheduled time.
type expiryScan struct {
	startTime, endTime int64
	isSelected         expirySelector
	// lag, unless nil, follows the age of the entries that the scan submits.
	lag prometheus.Gauge
	// foreignPageInterval is the time from a page without an entry to submit until the next.
	foreignPageInterval time.Duration
}

// expiryScanResult describes the entries that a scan has read.
type expiryScanResult struct {
	// firstSubmittedTime is where the next scan must start, because a large version can stay due. It is zero if there is none.
	firstSubmittedTime int64
	skippedCount       int
	readDuration       time.Duration
}

func (r expiryScanResult) getRewindDelay() time.Duration {
	return min(rewindIdleFactor*r.readDuration, rewindInterval)
}

func (s expiryScan) recordLag(lag time.Duration) {
	if s.lag != nil {
		s.lag.Set(lag.Seconds())
	}
}

func selectAllExpiries(*namespace.View, namespace.Expiry) (bool, error) { return true, nil }

func (c *Collector) expireDueVersions(ctx context.Context) error {
	defer expiryLag.Reset()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.expireRecentVersions(ctx) })
	group.Go(func() error { return c.expireOverdueVersions(ctx) })
	return group.Wait()
}

func (c *Collector) expireRecentVersions(ctx context.Context) error {
	var resumeTime int64
	var rewindTime time.Time
	lag := expiryLag.WithLabelValues("recent")
	return repeatPass(ctx, func(ctx context.Context) error {
		now := time.Now()
		scan := expiryScan{startTime: resumeTime, endTime: now.UnixNano(), isSelected: selectAllExpiries, lag: lag, foreignPageInterval: expiryPageInterval}
		isRewound := !now.Before(rewindTime)
		if isRewound {
			scan.startTime = now.Add(-recentDuration).UnixNano()
		}
		result, err := c.submitExpiries(ctx, scan)
		if isRewound && result.skippedCount > expiryPageSize {
			rewindTime = time.Now().Add(rewindInterval)
		} else if isRewound {
			rewindTime = now.Add(result.getRewindDelay())
		}
		resumeTime = min(now.Add(-resumeOverlap).UnixNano(), cmp.Or(result.firstSubmittedTime, scan.endTime))
		return err
	})
}

// expireOverdueVersions finds what came due before this term, what the first scan fell behind on, and what has changed its owner.
func (c *Collector) expireOverdueVersions(ctx context.Context) error {
	scan := expiryScan{isSelected: selectAllExpiries, lag: expiryLag.WithLabelValues("overdue"), foreignPageInterval: expiryPageInterval}
	return repeatPass(ctx, func(ctx context.Context) error {
		scan.endTime = time.Now().Add(-recentDuration).UnixNano()
		result, err := c.submitExpiries(ctx, scan)
		scan.startTime, scan.foreignPageInterval = result.firstSubmittedTime, pollInterval
		if delay := result.getRewindDelay() - pollInterval; err == nil && scan.startTime == 0 && delay > 0 {
			return core.Sleep(ctx, delay)
		}
		return err
	})
}
