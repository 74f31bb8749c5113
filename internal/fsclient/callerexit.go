package fsclient

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// An overwrite replaces whatever version is current while its caller waits. Once the caller has
// gone, a newer version may be that of a task which started later, so the save keeps its base.

const (
	earlierVersionTimeout = 2 * time.Second
	// earlierVersionIntervalFactor is the time between two queries of RecordEarlierVersion, relative to the duration of the first.
	earlierVersionIntervalFactor = 10
)

var errCallerExited = core.Errorf(core.KindConflict, "conflict: the file has changed, and its writer no longer waits for this save")

// earlierVersion is the latest version that is known to precede the end of a change to a File.
type earlierVersion struct {
	mutex         sync.Mutex // Held during a query.
	id            uint64
	nextQueryTime time.Time
}

type callerExitKey struct{}

// WithCallerExit returns a context whose saves replace no version that they first see after exited is closed.
func WithCallerExit(ctx context.Context, exited <-chan struct{}) context.Context {
	return context.WithValue(ctx, callerExitKey{}, exited)
}

// WithoutCaller returns the context of a save for which no application waits. It replaces only its base, or the version of RecordEarlierVersion.
func WithoutCaller(ctx context.Context) context.Context {
	exited := make(chan struct{})
	close(exited)
	return WithCallerExit(ctx, exited)
}

// RecordEarlierVersion lets a save without a caller replace the version that is current now. The application must be waiting for a change to f.
func (f *File) RecordEarlierVersion(ctx context.Context) {
	earlier := &f.earlierVersion
	earlier.mutex.Lock()
	defer earlier.mutex.Unlock()
	startTime, state := time.Now(), f.state.Load()
	if startTime.Before(earlier.nextQueryTime) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, earlierVersionTimeout)
	defer cancel()
	query := state.entry.Link.newLookupQuery()
	if state.isNamed {
		query = metaclient.NewInodeQuery(state.entry.ID())
	}
	if current, err := f.client.queryEntry(ctx, state.entry.Link, setChunkListing(query, false)); err == nil {
		earlier.id = current.Inode.GetVersion().GetId()
	}
	earlier.nextQueryTime = startTime.Add(earlierVersionIntervalFactor * time.Since(startTime))
}

func (e *earlierVersion) getID() uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.id
}

// restrictReplacement makes attempt fail instead of moving to a base that it must not replace. ctx is that of its caller.
func (f *File) restrictReplacement(ctx context.Context, attempt *save) {
	exited, _ := ctx.Value(callerExitKey{}).(<-chan struct{})
	readTarget := attempt.targetReader
	attempt.targetReader = func(ctx context.Context) (*observation, error) {
		observed, err := readTarget(ctx)
		commit := attempt.state.GetCommit()
		if err != nil || commit.GetMode() != pb.CommitMode_COMMIT_MODE_REPLACE || pendingsave.GetOutcome(attempt.state) == pendingsave.Unknown {
			return observed, err
		}
		current := observed.getVersion()
		if core.IsClosed(exited) && current.GetId() != commit.GetBaseVersionId() && (current == nil || current.GetId() != f.earlierVersion.getID()) {
			return nil, errCallerExited
		}
		return observed, f.checkPossibleAppend(current)
	}
}
