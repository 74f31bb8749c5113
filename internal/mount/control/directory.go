package control

import (
	"context"
	"path"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (s *Server) describeDirectory(ctx context.Context, directory Directory, response *pb.MountResponse) error {
	inode, relativePath := splitAtSnapshots(directory)
	paths, err := s.options.Client.Meta().GetPaths(ctx, inode)
	if err != nil {
		return err
	}
	if len(paths) == 0 {
		return core.Errorf(core.KindNotFound, "directory %d was removed", directory.GetInode())
	}
	response.Description = &pb.MountDescription{
		ConfigPath:      []byte(s.options.Endpoint.Config().Path),
		CertificateName: s.options.Endpoint.Identity().Name,
		Site:            uint32(s.options.Endpoint.Identity().Site),
		DirectoryPath:   []byte(path.Join(paths[0], relativePath)),
	}
	return nil
}

// syncEntry catches up on the entry name, or on all of directory if this site does not have that entry.
func (s *Server) syncEntry(ctx context.Context, directory Directory, name string, response *pb.MountResponse) error {
	inode := directory.GetInode()
	if name != "" {
		entry, err := s.options.Client.Lookup(ctx, getChildLink(directory, name))
		if err != nil && !core.IsNotFound(err) {
			return err
		}
		if err == nil && entry.DraftID == 0 {
			inode = core.InodeID(entry.Inode.GetId())
		}
	}
	unreachableSite, err := s.options.Client.Meta().SyncTree(ctx, inode)
	if err != nil && !core.IsNotFound(err) {
		return err
	}
	response.UnreachableSite = unreachableSite
	return s.options.Mount.RefreshDirectories(ctx)
}
