package core

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"
)

// A call's timeout counts from the start of the outage that it waits for, not from the start of
// the call. Otherwise the calls that queue behind one kernel lock would each wait for a whole timeout.
// Whoever observes a failed dependency reports the age of its outage in the error: a site's leader
// for other sites, a volume for other volumes and the bucket, and an OutageDetector for a client's own site.

const (
	// maxSaveMargin is the part of save_timeout that is reserved for reporting a failure.
	maxSaveMargin = 2 * time.Second
	// suspicionDelay is how long a call may be unanswered before it starts an OutageDetector.
	// It exceeds a usual election, which therefore causes no probes.
	suspicionDelay = 1500 * time.Millisecond
	// outagePollInterval separates a waiting call's checks, and the probes of a service that fails them at once.
	outagePollInterval = 100 * time.Millisecond
)

// GetOutageWaitLimit returns the age of an outage from which no call waits for it, not even a close.
func GetOutageWaitLimit(saveTimeout time.Duration) time.Duration {
	return saveTimeout - min(maxSaveMargin, saveTimeout/5)
}

// NewOutageError returns an error of KindUnreachable for an outage that has lasted for duration.
func NewOutageError(duration time.Duration, format string, arguments ...any) error {
	return &Error{Kind: KindUnreachable, Message: fmt.Sprintf(format, arguments...), OutageDuration: duration}
}

// GetOutageDuration returns the OutageDuration of the outermost *Error in err's chain, or zero.
func GetOutageDuration(err error) time.Duration {
	if typedError, ok := errors.AsType[*Error](err); ok {
		return typedError.OutageDuration
	}
	return 0
}

// IsLastingOutage reports whether err is from an outage that has reached GetOutageWaitLimit, so that no caller may retry.
func IsLastingOutage(err error, saveTimeout time.Duration) bool {
	return GetOutageDuration(err) >= GetOutageWaitLimit(saveTimeout)
}

// ErrDetectedOutage is wrapped by the errors of an OutageDetector, which fails further calls at once until its outage ends.
var ErrDetectedOutage = errors.New("a service of the own site is down")

// OutageDetector measures the outages of one service. It is idle until a call suspects the
// service, and then probes until the service answers. It is safe for concurrent use.
type OutageDetector struct {
	// Description completes the sentence "... for 30s".
	Description string
	// Lifetime bounds the probes.
	Lifetime context.Context
	// Probe returns nil if the service works.
	Probe func(context.Context) error
	// GetSaveTimeout returns the current save_timeout.
	GetSaveTimeout func() time.Duration
	// Related services may fail together with this one. Probes that fail for OutageTimeout make
	// them suspected too, so that a call which needs several of them waits only once.
	Related []*OutageDetector

	startTime atomic.Pointer[time.Time] // Of the suspected outage. Nil unless probes are running.
}

// getWaitLimit applies to every call, not only to a close: the own site may be merely overloaded.
func (d *OutageDetector) getWaitLimit() time.Duration {
	return max(GetOutageWaitLimit(d.GetSaveTimeout()), RemoteTimeout)
}

// GetDuration returns the age of the suspected outage, or zero. d may be nil.
func (d *OutageDetector) GetDuration() time.Duration {
	if d != nil {
		if startTime := d.startTime.Load(); startTime != nil {
			return time.Since(*startTime)
		}
	}
	return 0
}

// checkOutage fails if the service has been down for getWaitLimit.
func (d *OutageDetector) checkOutage() error {
	if duration := d.GetDuration(); duration > 0 && duration >= d.getWaitLimit() {
		message := fmt.Sprintf("%s for %v", d.Description, duration.Round(time.Second))
		return &Error{Kind: KindUnreachable, Message: message, OutageDuration: duration, cause: ErrDetectedOutage}
	}
	return nil
}

// CallUnlessDown runs call, which needs the service of detector, until checkOutage fails.
// A call that lasts for suspicionDelay starts the probes. detector may be nil.
func CallUnlessDown[Result any](ctx context.Context, detector *OutageDetector, call func(context.Context) (Result, error)) (result Result, err error) {
	if detector == nil {
		return call(ctx)
	}
	if err := detector.checkOutage(); err != nil {
		return result, err
	}
	var unanswered time.Duration // Counted in polls, which leaves out a pause of this process.
	ctx, stop := CancelOnFailure(ctx, outagePollInterval, func() error {
		unanswered += outagePollInterval
		if unanswered >= suspicionDelay {
			detector.suspectOutage(unanswered)
			unanswered = 0
		}
		return detector.checkOutage()
	})
	defer stop()
	result, err = call(ctx)
	if cause := context.Cause(ctx); err != nil && GetOutageDuration(cause) > 0 {
		err = cause
	}
	return result, err
}

// suspectOutage starts the probes, unless they are running. The service has not answered for duration.
func (d *OutageDetector) suspectOutage(duration time.Duration) {
	if startTime := time.Now().Add(-duration); d.startTime.CompareAndSwap(nil, &startTime) {
		go d.probeUntilRecovery()
	}
}

// shareOutage is suspectOutage for the outage of a related service, which may have been noticed earlier than this one.
func (d *OutageDetector) shareOutage(duration time.Duration) {
	d.suspectOutage(duration)
	if startTime, previous := time.Now().Add(-duration), d.startTime.Load(); previous != nil && startTime.Before(*previous) {
		d.startTime.CompareAndSwap(previous, &startTime) // It fails if the outage has just ended.
	}
}

func (d *OutageDetector) probeUntilRecovery() {
	defer d.startTime.Store(nil)
	defer time.AfterFunc(OutageTimeout, func() {
		for _, related := range d.Related {
			related.shareOutage(suspicionDelay + OutageTimeout)
		}
	}).Stop()
	for d.runProbe() != nil {
		if Sleep(d.Lifetime, outagePollInterval) != nil {
			return
		}
	}
	if err := d.checkOutage(); err != nil {
		slog.Info("an outage has ended", "outage", err)
	}
}

func (d *OutageDetector) runProbe() error {
	ctx, cancel := context.WithTimeout(d.Lifetime, d.getWaitLimit())
	defer cancel()
	return d.Probe(ctx)
}
