package control

import (
	"context"
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/fsclient/failedsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (s *Server) checkSaved(ctx context.Context, directory Directory, name string) error {
	entry, err := s.options.Client.Lookup(ctx, getChildLink(directory, name))
	if err == nil && entry.DraftID != 0 && !s.isDraftSaved(entry) {
		return core.Errorf(core.KindConflict, "%q has changes on this mount that are not saved", name)
	}
	return err
}

// isDraftSaved reports whether the committed version of the draft entry has its content.
func (s *Server) isDraftSaved(entry *fsclient.Entry) bool {
	if entry.Committed == nil {
		return false
	}
	// A clean draft shows the committed inode. A lock file is truncated while it is empty.
	if entry.Inode == entry.Committed.Inode || entry.Inode.GetVersion().GetSize() == 0 && entry.Committed.Inode.GetVersion().GetSize() == 0 {
		return true
	}
	return s.options.Mount.IsIntermediateCurrent(entry)
}

func (s *Server) verifyFile(ctx context.Context, directory Directory, name string) error {
	entry, err := s.options.Client.Lookup(ctx, getChildLink(directory, name))
	if err != nil {
		return err
	}
	if entry.DraftID != 0 {
		entry = entry.Committed
		if entry == nil {
			return core.Errorf(core.KindNotFound, "%q is open for writing and has never been saved", name)
		}
	}
	return s.options.Client.Verify(ctx, entry)
}

// mayAccessSave admits the writer, and those who can read the cache directory anyway: root and the mount's user.
func mayAccessSave(caller fuse.Caller, save failedsave.Description) bool {
	return caller.Uid == 0 || int(caller.Uid) == os.Geteuid() || (save.UID != nil && *save.UID == caller.Uid)
}

// checkSaveAccess gives the same error for another user's failed save as for an unknown id.
func (s *Server) checkSaveAccess(caller fuse.Caller, id string) error {
	if save, exists := s.options.Client.FindFailedSave(id); !exists || !mayAccessSave(caller, save) {
		return core.Errorf(core.KindNotFound, "uid %d has no failed save with the ID %q", caller.Uid, id)
	}
	return nil
}

func (s *Server) listFailedSaves(caller fuse.Caller) []*pb.MountFailure {
	var failures []*pb.MountFailure
	for _, save := range s.options.Client.ListFailedSaves() {
		if !mayAccessSave(caller, save) {
			continue
		}
		failures = append(failures, &pb.MountFailure{
			Operation: "save",
			Path:      []byte(save.Path),
			Message:   []byte(save.Error),
			Time:      save.Time.UnixNano(),
			SaveId:    save.ID,
			Size:      save.Size,
			DataPath:  []byte(save.DataPath),
			Retry:     save.Retry,
			Outcome:   string(save.Outcome),
		})
	}
	return failures
}
