package fsclient

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

// An overwrite replaces whatever version is current while its caller waits. Once the caller has
// gone, a newer version may be that of a task which started later, so the save keeps its base.

type callerExitKey struct{}

// callerExitCheck reports whether the caller has gone. hasObserved means that the save has read its target before.
type callerExitCheck func(hasObserved bool) bool

// WithCallerExit returns a context whose saves replace no version that they first see after exited is closed.
func WithCallerExit(ctx context.Context, exited <-chan struct{}) context.Context {
	return context.WithValue(ctx, callerExitKey{}, callerExitCheck(func(bool) bool { return core.IsClosed(exited) }))
}

// WithoutCaller returns the context of a save for which no application waits. It replaces only the version that it first sees.
func WithoutCaller(ctx context.Context) context.Context {
	return context.WithValue(ctx, callerExitKey{}, callerExitCheck(func(hasObserved bool) bool { return hasObserved }))
}

// keepBaseAfterCallerExit makes s fail instead of moving to a newer base once the caller of ctx has gone.
func (s *save) keepBaseAfterCallerExit(ctx context.Context) {
	hasExited, hasCheck := ctx.Value(callerExitKey{}).(callerExitCheck)
	if !hasCheck {
		return
	}
	readTarget, hasObserved := s.targetReader, false
	s.targetReader = func(ctx context.Context) (*observation, error) {
		observed, err := readTarget(ctx)
		if err != nil {
			return nil, err
		}
		commit := s.state.GetCommit()
		mayMove := commit.GetMode() == pb.CommitMode_COMMIT_MODE_REPLACE && pendingsave.GetOutcome(s.state) != pendingsave.Unknown
		if mayMove && observed.getVersion().GetId() != commit.GetBaseVersionId() && hasExited(hasObserved) {
			return nil, core.Errorf(core.KindConflict, "conflict: the file has changed, and its writer no longer waits for this save")
		}
		hasObserved = true
		return observed, nil
	}
}
