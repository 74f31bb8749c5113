package pendingsave

import (
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

// recovery is how a save goes on after an error.
type recovery int

const (
	recoverNever        recovery = iota // A refusal that only a person can overcome.
	recoverByRepeating                  // The same step, after a delay.
	recoverByNewRequest                 // The request ID is lost.
	recoverByObserving                  // The file has changed.
	recoverByStoring                    // The content needs another representation.
	recoverByLaterRun                   // This run fails, but a retry may succeed.
)

var recoveryByKind = map[core.ErrorKind]recovery{
	core.KindTimeout:        recoverByRepeating,
	core.KindUnavailable:    recoverByRepeating,
	core.KindUnreachable:    recoverByRepeating,
	core.KindNotLeader:      recoverByRepeating,
	core.KindLeaseEnded:     recoverByNewRequest,
	core.KindRequestExpired: recoverByNewRequest,
	core.KindConflict:       recoverByObserving,
	core.KindNotFound:       recoverByObserving,
	core.KindInlineRefused:  recoverByStoring,
	core.KindChunkReleased:  recoverByStoring,
	core.KindUnprotected:    recoverByStoring,
	core.KindInternal:       recoverByLaterRun,
	core.KindCanceled:       recoverByLaterRun,
	core.KindNoSpace:        recoverByLaterRun,
}

func getRecovery(err error) recovery { return recoveryByKind[core.GetKind(err)] }

// IsTransient reports whether the same operation may succeed later. Such an error does not prove that it had no effect.
func IsTransient(err error) bool {
	recovery := getRecovery(err)
	return recovery == recoverByRepeating || recovery == recoverByNewRequest || recovery == recoverByLaterRun
}

// IsInDoubt reports whether a mutation that returned err has failed, but may take effect.
func IsInDoubt(err error) bool { return err != nil && IsTransient(err) }

const (
	minDelay       = 10 * time.Millisecond
	maxResendDelay = 200 * time.Millisecond
)

// Backoff gives delays that double up to MaxDelay. Jitter keeps clients that failed together from retrying together.
type Backoff struct {
	MaxDelay time.Duration
	// DrawJitter returns a random duration of at most limit.
	DrawJitter func(limit time.Duration) time.Duration

	limit time.Duration
}

// DrawDelay returns the next delay.
func (b *Backoff) DrawDelay() time.Duration {
	b.limit = min(max(2*b.limit, minDelay), b.MaxDelay)
	return b.limit/2 + b.DrawJitter(b.limit/2)
}
