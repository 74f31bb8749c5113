package fsclient

import (
	"cmp"
	"context"
	"os"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/failedsave"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

// storedSaveRunner implements failedsave.Runner.
type storedSaveRunner struct{ client *Client }

func (r storedSaveRunner) CanRetry(ctx context.Context, state *pb.PendingSave) bool {
	return r.client.canRetry(ctx, state)
}

func (r storedSaveRunner) RunSave(ctx context.Context, failed *failedsave.Save, trigger pendingsave.Trigger) error {
	return r.client.runStoredSave(ctx, failed, trigger)
}

func (r storedSaveRunner) BlockLocks(inode core.InodeID) (unblock func(), err error) {
	return r.client.locks.BlockRequests(inode)
}

// runStoredSave runs failed, which must be locked, and removes it if it is committed.
func (c *Client) runStoredSave(ctx context.Context, failed *failedsave.Save, trigger pendingsave.Trigger) error {
	if err := c.resolveIncludedSave(ctx, failed); err != nil {
		return err
	}
	state := proto.CloneOf(failed.GetState())
	request, link := state.GetCommit(), decodeLink(state.GetLink())
	store := newChunkStore(c, func(ctx context.Context) (*observation, error) {
		size := int64(request.GetVersion().GetSize())
		if request.GetLink() != nil {
			return c.readTargetByName(ctx, link, size, true)
		}
		return c.readTargetByInode(ctx, core.InodeID(request.GetInode()), link, size, true)
	})
	store.progress = c.failedSaves.GetProgress()
	ctx, cancel := store.withSaveTimeout(ctx)
	defer cancel()
	attempt := &save{state: state, store: store, targetReader: store.refreshObservation, stored: failed}
	result := attempt.runMachine(ctx, trigger)
	if attempt.content != nil {
		attempt.content.Close()
	}
	switch {
	case result.Outcome == pendingsave.Committed:
		failedsave.LogUpdateError(c.failedSaves.RemoveSave(failed, result.Commit))
	case trigger == pendingsave.ResolveOnly: // The error of the save itself stays listed.
		failedsave.LogUpdateError(c.failedSaves.StoreProgress(failed, state, nil))
	default:
		failedsave.LogUpdateError(c.failedSaves.StoreProgress(failed, state, result.Err))
	}
	return result.Err
}

// resolveIncludedSave keeps failed from conflicting with a version that its own file saved.
func (c *Client) resolveIncludedSave(ctx context.Context, failed *failedsave.Save) error {
	included := proto.CloneOf(failed.GetState().GetIncludedSave())
	if included == nil {
		return nil
	}
	store := newChunkStore(c, nil)
	ctx, cancel := store.withSaveTimeout(ctx)
	defer cancel()
	result := (&save{state: included, store: store}).runMachine(ctx, pendingsave.ResolveOnly)
	if pendingsave.IsInDoubt(result.Err) {
		return result.Err
	}
	return c.failedSaves.UpdateSave(failed, func(state *pb.PendingSave) { pendingsave.RebaseOnIncludedSave(state, result.Commit) })
}

func (c *Client) loadContent(ctx context.Context, failed *failedsave.Save, store *chunkStore) (*content.Buffer, error) {
	data, err := os.Open(c.failedSaves.GetDataPath(failed.ID()))
	if err != nil {
		return nil, err
	}
	defer data.Close()
	return c.buffers.Import(ctx, store, failed.GetState().GetCommit().GetVersion(), data)
}

// canRetry reports whether the sites that the save needs are reachable, and its owner checks a pb.RetryCondition.
func (c *Client) canRetry(ctx context.Context, state *pb.PendingSave) bool {
	request := state.GetCommit()
	owned := core.InodeID(cmp.Or(request.GetLink().GetParent(), request.GetInode()))
	err := c.probeOwner(ctx, owned, decodeLink(state.GetLink()), request.GetVersion().GetSize())
	return (err == nil || isRefusal(err)) && c.meta.GetClusterVersion() >= core.ClusterVersion3
}
