package fsclient

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// RetryFailedSave commits a failed save and then discards it. The commit has the
// original request ID and base version: it takes effect at most once, and fails
// with core.KindConflict if the file has changed, so it never replaces a later save.
func (c *Client) RetryFailedSave(ctx context.Context, id string) error {
	c.failedSaves.retryMutex.Lock()
	defer c.failedSaves.retryMutex.Unlock()
	record, err := c.failedSaves.getRecord(id)
	if err != nil {
		return err
	}
	if record.GetCommit().GetVersion() == nil {
		return core.Errorf(core.KindUnsupported, "the bytes of %q were not kept", record.GetPath())
	}
	attempt, err := c.restoreSave(ctx, id, record)
	if err != nil {
		return err
	}
	defer attempt.content.Close()
	ctx, cancel := attempt.store.withSaveTimeout(ctx)
	defer cancel()
	if err := attempt.retryCommit(ctx); err != nil {
		attempt.content.RetainUploads()
		return errors.Join(err, c.failedSaves.updateRecord(id, func(record *pb.PendingSave) {
			record.RequestId, record.Commit, record.Error = attempt.requestID, attempt.request, core.EncodeError(err)
		}))
	}
	return c.failedSaves.removeRecord(id)
}

func (c *Client) restoreSave(ctx context.Context, id string, record *pb.PendingSave) (*save, error) {
	request, link := proto.CloneOf(record.GetCommit()), decodeLink(record.GetLink())
	inode, size := core.InodeID(request.GetInode()), int64(request.GetVersion().GetSize())
	store := newChunkStore(c, func(ctx context.Context) (*observation, error) {
		if request.GetLink() != nil {
			return c.observeName(ctx, link, size, true)
		}
		return c.observeInode(ctx, inode, link, size, true)
	})
	if _, err := store.refreshObservation(ctx); err != nil {
		return nil, err
	}
	data, err := os.Open(c.failedSaves.getDataPath(id))
	if err != nil {
		return nil, err
	}
	defer data.Close()
	buffer, err := c.buffers.Import(ctx, store, request.GetVersion(), data)
	return &save{store: store, content: buffer, request: request, requestID: record.GetRequestId()}, err
}

// retryCommit is run for a save that may already have taken effect. Once the owner has
// forgotten its request ID, the file's versions tell instead.
func (s *save) retryCommit(ctx context.Context) error {
	if s.requestID == nil {
		return s.runAsNewRequest(ctx)
	}
	_, err := s.commitContent(ctx)
	if kind := core.GetKind(err); kind != core.KindRequestExpired && kind != core.KindLeaseEnded {
		return err
	}
	client := s.store.client
	if err := client.syncWithOwner(ctx, core.InodeID(cmp.Or(s.request.GetLink().GetParent(), s.request.GetInode()))); err != nil {
		return err
	}
	observed, err := s.store.refreshObservation(ctx)
	if err == nil && s.request.GetLink() != nil && observed.current != nil {
		// The owner of an existing file executes the commit. That of a hard-linked file may not own the directory.
		if err = client.syncWithOwner(ctx, observed.current.ID()); err == nil {
			observed, err = s.store.refreshObservation(ctx)
		}
	}
	if err != nil {
		return err
	}
	inode := core.InodeID(s.request.GetInode())
	if observed.current != nil {
		inode = observed.current.ID()
	}
	versions, err := client.meta.ListVersions(ctx, inode)
	switch {
	case err != nil && !core.IsNotFound(err):
		return err
	case slices.ContainsFunc(versions, func(version *pb.Version) bool { return version.GetId() == s.request.GetVersion().GetId() }):
		return client.SyncDirectory(ctx, inode)
	case observed.getVersion().GetId() != s.request.GetBaseVersionId():
		return core.Errorf(core.KindConflict, "%q has changed since the save failed", observed.path)
	}
	return s.runAsNewRequest(ctx)
}

// syncWithOwner first makes the owner of id apply what this site has, the end of a lease included.
// Otherwise an owner that is catching up could execute a waiting request of that lease after the sync.
func (c *Client) syncWithOwner(ctx context.Context, id core.InodeID) error {
	probe := &pb.Mutation{Operation: &pb.Mutation_Flush{Flush: &pb.Flush{Inode: uint64(id), Probe: true}}}
	if _, err := c.submitMutation(ctx, probe); err != nil && !core.IsNotFound(err) {
		return err
	}
	return c.meta.Sync(ctx, id)
}

func (s *save) runAsNewRequest(ctx context.Context) error {
	if s.requestID = nil; s.request.GetLink() != nil {
		s.request.Inode = 0 // A later commit of the same draft may have used the ID.
	}
	_, err := s.commitContent(ctx)
	return err
}
