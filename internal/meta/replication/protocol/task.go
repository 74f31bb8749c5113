package protocol

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	noDeadline    = time.Duration(math.MaxInt64)
	yieldDuration = time.Microsecond
)

var (
	errTermEnded = core.Errorf(core.KindUnavailable, "the leader's term ended before the operation finished")
	errDeadline  = core.Errorf(core.KindTimeout, "the operation did not finish before its deadline")
)

// task is a coroutine, so that a protocol of several steps reads as sequential code.
// Tasks run one at a time, inside Advance, in the order of their creation, and only
// waitUntil suspends one. Scheduling is therefore deterministic.
type task struct {
	*Engine

	deadline  time.Duration // An uptime.
	condition func() bool   // What the suspended task waits for.
	// awaitedPosition is set in waitForSecondSite. A busy site has thousands of tasks there, whose conditions are then not evaluated.
	awaitedPosition uint64
	yield           func(struct{}) bool
	resume          func() (struct{}, bool)
	stopped         bool
	finished        bool
}

// startTask creates a task that first runs in the next resumeTasks.
func (e *Engine) startTask(deadline time.Duration, run func(*task)) *task {
	t := &task{Engine: e, deadline: deadline, condition: func() bool { return true }}
	t.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		t.yield = yield
		run(t)
		t.finished = true
	})
	e.tasks = append(e.tasks, t)
	return t
}

// startLoop repeats step, which must wait for something, until the term ends.
func (e *Engine) startLoop(name string, step func(*task) error) {
	e.startTask(noDeadline, func(t *task) {
		for !t.stopped {
			if err := step(t); err != nil && !t.stopped {
				e.Logger.Warn("replication task failed and will be retried", "task", name, "error", err)
				_ = t.sleep(retryInterval) // It fails only once the task is stopped.
			}
		}
	})
}

// resumeTasks runs tasks until none can continue.
func (e *Engine) resumeTasks() {
	for progressed := true; progressed; {
		progressed = false
		needsAcknowledgements := e.needsAcknowledgements()
		for _, t := range e.tasks {
			isUnacknowledged := needsAcknowledgements && t.awaitedPosition > e.GetReplicatedPosition()
			if e.uptime >= t.deadline || !isUnacknowledged && t.condition() {
				t.resume()
				progressed = true
			}
		}
		if progressed {
			e.tasks = slices.DeleteFunc(e.tasks, func(t *task) bool { return t.finished })
		}
	}
}

// stop runs the task to its end, with every wait failing.
func (t *task) stop() {
	t.stopped = true
	t.resume()
}

// cancel makes the current and every later wait of the task fail.
func (t *task) cancel() { t.deadline = 0 }

// checkActive fails once the term has ended or the deadline has passed.
func (t *task) checkActive() error {
	switch {
	case t.stopped:
		return errTermEnded
	case t.uptime >= t.deadline:
		return errDeadline
	}
	return nil
}

// waitUntil suspends the task until condition, which must be cheap, is true.
func (t *task) waitUntil(condition func() bool) error {
	for !condition() {
		if err := t.checkActive(); err != nil {
			return err
		}
		t.condition = condition
		t.yield(struct{}{})
	}
	return nil
}

// waitAtMost is waitUntil that also returns nil after duration.
func (t *task) waitAtMost(duration time.Duration, condition func() bool) error {
	end := t.uptime + duration
	return t.waitUntil(func() bool { return t.uptime >= end || condition() })
}

// yieldToInputs suspends the task until the next Advance, which GetAdvanceDelay then asks for at once.
func (t *task) yieldToInputs() error {
	t.yieldEndTime = t.uptime + yieldDuration
	return t.sleep(yieldDuration)
}

func (t *task) sleep(duration time.Duration) error {
	return t.waitAtMost(duration, func() bool { return false })
}
