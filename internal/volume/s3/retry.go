package s3

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// With 5% of the requests throttled, one in three million fails every attempt.
	maxAttemptCount = 5
	minRetryDelay   = 50 * time.Millisecond

	minBreakerDelay = 500 * time.Millisecond
	// maxBackoffDelay is below the time for which a read retries, so a read outlasts an outdated failure.
	maxBackoffDelay = 4 * time.Second
	// Failures of this many keys are attributed to the bucket, and not to the objects.
	breakerKeyCount = 3
	// problemLifetime is how long a failure is reported without a further request, and the interval of its log lines.
	problemLifetime = time.Minute
)

// operation is a kind of request. S3 throttles and authorizes each separately.
type operation int

const (
	operationHead operation = iota
	operationPut
	operationGet
	operationList
	operationDelete
	operationCopy
	operationBatchDelete
	operationCount
)

var operationNames = [operationCount]string{"HEAD", "PUT", "GET", "LIST", "DELETE", "COPY", "MULTI_DELETE"}

var sentRequests = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "shotfs_bucket_requests_total", Help: `Requests to the bucket. The result is "ok", an HTTP status, or 0 without a response.`,
}, []string{"operation", "result"})

// getBackoffDelay doubles with failureCount, which starts at 0, and is randomized by up to a half.
func getBackoffDelay(minDelay time.Duration, failureCount int) time.Duration {
	const maxShift = 16
	delay := min(minDelay<<min(failureCount, maxShift), maxBackoffDelay)
	return delay - rand.N(delay/2)
}

// sendRequest calls attempt, which must return the library's error unwrapped, until its
// outcome is not transient. That absorbs throttling of a part of the requests. Repeated
// stalls end it early, so that a save has time for another location.
func (b *Bucket) sendRequest(ctx context.Context, kind operation, key string, attempt func() error) error {
	attemptCount, err := b.breakers[kind].admitRequest(key)
	if err != nil {
		return err
	}
	startTime := time.Now()
	for failureCount := 0; ; failureCount++ {
		if err := b.throttles[kind].waitForTurn(ctx); err != nil {
			return err
		}
		cause := attempt()
		if cause != nil && ctx.Err() != nil {
			return ctx.Err()
		}
		status, result := minio.ToErrorResponse(cause).StatusCode, "ok"
		if cause != nil {
			result = strconv.Itoa(status)
		}
		b.throttles[kind].recordResponse(isThrottled(minio.ToErrorResponse(cause)))
		sentRequests.WithLabelValues(operationNames[kind], result).Inc()
		err, isStalled := b.convertError(kind, cause), errors.Is(cause, errStalled)
		if core.GetKind(err) != core.KindUnavailable || failureCount+1 == attemptCount || isStalled && time.Since(startTime) >= 2*stallTimeout {
			b.breakers[kind].recordOutcome(key, err, status != 0 || isStalled && key != probeKey)
			return err
		}
		if core.Sleep(ctx, getBackoffDelay(minRetryDelay, failureCount)) != nil || b.breakers[kind].isOpen(key) {
			return err
		}
	}
}

// breaker is the circuit breaker of one operation. While the service keeps refusing, it admits one
// request after each exponentially growing delay, however often callers retry. The others fail
// at once with the latest cause, so a save or read moves on to another location.
type breaker struct {
	mutex       sync.Mutex
	failure     error // The latest, until a request succeeds.
	failureKey  string
	failureTime time.Time
	logTime     time.Time
	refusedKeys []string // Since the latest success. At most breakerKeyCount.
	trialCount  int
	trialTime   time.Time // Of the next request that is admitted.
}

func (b *breaker) isOpen(key string) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.isOpenLocked(key)
}

func (b *breaker) isOpenLocked(key string) bool {
	return (len(b.refusedKeys) == breakerKeyCount || slices.Contains(b.refusedKeys, key)) && time.Since(b.trialTime) <= maxBackoffDelay
}

// admitRequest returns the number of attempts that a request may make.
func (b *breaker) admitRequest(key string) (attemptCount int, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isOpenLocked(key) {
		return maxAttemptCount, nil
	}
	if time.Now().Before(b.trialTime) {
		if key == b.failureKey {
			return 0, b.failure
		}
		return 0, suppressedError{b.failure}
	}
	b.trialCount++
	b.trialTime = time.Now().Add(getBackoffDelay(minBreakerDelay, b.trialCount))
	return 1, nil
}

// recordOutcome leaves a bucket that cannot be reached to the caller's failure detector.
func (b *breaker) recordOutcome(key string, err error, wasReached bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	kind, now := core.GetKind(err), time.Now()
	if err == nil || kind == core.KindChunkMissing || kind == core.KindConflict {
		b.failure, b.refusedKeys, b.trialCount = nil, nil, 0
		return
	}
	b.failure, b.failureKey, b.failureTime = err, key, now
	if now.Sub(b.logTime) > problemLifetime {
		b.logTime = now
		slog.Warn("a request to the bucket failed", "key", key, "error", err)
	}
	if !wasReached || kind == core.KindCorrupt {
		return
	}
	if now.After(b.trialTime) {
		b.trialTime = now.Add(getBackoffDelay(minBreakerDelay, b.trialCount))
	}
	if len(b.refusedKeys) < breakerKeyCount && !slices.Contains(b.refusedKeys, key) {
		b.refusedKeys = append(b.refusedKeys, key)
	}
}

func (b *breaker) getProblem() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if time.Since(b.failureTime) > problemLifetime {
		return nil
	}
	return b.failure
}

// GetProblem returns the error of a recent request, unless a later request of the same operation succeeded.
func (b *Bucket) GetProblem() error {
	for index := range operationCopy { // An upload replaces a failed copy, and single deletions a failed batch.
		if err := b.breakers[index].getProblem(); err != nil {
			return err
		}
	}
	return nil
}
