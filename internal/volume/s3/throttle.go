package s3

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// The limit is revised after each window of responses.
	minWindowDuration = time.Second
	// A service throttles a few requests at any rate. The limit falls to the accepted rate only
	// if a window has minThrottledCount throttled responses, and they exceed maxThrottledPercent.
	minThrottledCount   = 16
	maxThrottledPercent = 20
	// minLimitedThrottledCount replaces minThrottledCount under a limit, which may be a few requests a second.
	minLimitedThrottledCount = 4
	// Each window within maxThrottledPercent raises it by rateIncreaseFactor.
	rateIncreaseFactor = 1.15
	// Hundreds of volumes share the service, so the share of one can be as low as minRequestRate. A window
	// without any accepted request shows an outage instead, after which the limit restarts at outageRequestRate.
	minRequestRate    = 1
	outageRequestRate = 10
	// The limit ends limitLifetime after the latest throttled response, or once it is maxUnusedLimitFactor times the rate.
	maxUnusedLimitFactor = 8
	limitLifetime        = 8 * time.Second
	// maxQueueDelay bounds the wait for the limit, so that a save or a read has time for another location.
	maxQueueDelay = 3 * time.Second
)

// throttle limits the requests of one operation to the rate that the service accepts. The zero value has no limit.
type throttle struct {
	mutex          sync.Mutex
	limiter        *rate.Limiter // Nil without a limit.
	throttledTime  time.Time
	windowStart    time.Time
	responseCount  int
	throttledCount int
}

func isThrottled(response minio.ErrorResponse) bool {
	return response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusTooManyRequests ||
		response.Code == "SlowDown" || response.Code == "ThrottlingException" || response.Code == "KMS.ThrottlingException"
}

// waitForTurn fails with KindUnavailable if earlier requests would delay this one by more than maxQueueDelay.
func (t *throttle) waitForTurn(ctx context.Context) error {
	t.mutex.Lock()
	if time.Since(t.throttledTime) > limitLifetime {
		t.limiter = nil
	}
	limiter := t.limiter
	t.mutex.Unlock()
	if limiter == nil {
		return nil
	}
	reservation := limiter.Reserve()
	delay := reservation.Delay()
	if delay > maxQueueDelay {
		reservation.Cancel()
		return suppressedError{core.Errorf(core.KindUnavailable, "the bucket throttles (SlowDown), and requests exceed the %.0f a second that it accepts", float64(limiter.Limit()))}
	}
	return core.Sleep(ctx, delay)
}

func (t *throttle) recordResponse(wasThrottled bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.responseCount == 0 || time.Since(t.windowStart) > limitLifetime {
		t.windowStart, t.responseCount, t.throttledCount = time.Now(), 0, 0
	}
	t.responseCount++
	if wasThrottled {
		t.throttledCount, t.throttledTime = t.throttledCount+1, time.Now()
	}
	duration := time.Since(t.windowStart)
	isOverloaded := 100*t.throttledCount > maxThrottledPercent*t.responseCount
	minCount := minThrottledCount
	if t.limiter != nil {
		minCount = minLimitedThrottledCount
	}
	if duration < minWindowDuration || isOverloaded && t.throttledCount < minCount {
		return
	}
	acceptedRate := rate.Limit(float64(t.responseCount-t.throttledCount) / duration.Seconds())
	switch {
	case isOverloaded && acceptedRate == 0:
		t.setLimit(outageRequestRate)
	case isOverloaded:
		t.setLimit(max(acceptedRate, minRequestRate))
	case t.limiter != nil && t.limiter.Limit() > maxUnusedLimitFactor*acceptedRate:
		t.limiter = nil
	case t.limiter != nil:
		t.setLimit(t.limiter.Limit() * rateIncreaseFactor)
	}
	t.responseCount = 0
}

// setLimit allows a burst of one second, up to outageRequestRate requests. The caller holds mutex.
func (t *throttle) setLimit(limit rate.Limit) {
	burst := int(min(limit, outageRequestRate))
	if t.limiter == nil {
		t.limiter = rate.NewLimiter(limit, burst)
	}
	t.limiter.SetLimit(limit)
	t.limiter.SetBurst(burst)
}
