package client

import (
	"cmp"
	"context"
	"io/fs"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/fsclient/treecopy"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Copy makes destination a copy of the file or tree source, without moving its bytes. It merges into
// existing directories and overwrites files. Once it returns nil, the copy survives the loss of any site.
func (c *Client) Copy(ctx context.Context, source, destination string) (err error) {
	defer wrapPathError(&err, "copy", source)
	from, err := c.inodes.Resolve(ctx, source, false)
	if err != nil {
		return err
	}
	to, err := c.inodes.ResolveName(ctx, destination, true)
	if err != nil {
		return err
	}
	session := &treecopy.Session{Client: c.inodes, NewAttributes: func(parent, source *pb.Inode) (*pb.AttributeChange, error) {
		return newAttributes(parent, fs.FileMode(source.GetMode()).Perm()|modeByFileType[source.GetType()]), nil
	}}
	return session.Copy(ctx, getCopyLink(from), getCopyLink(to))
}

// getCopyLink names a directory by itself, because the root has no parent and that of a subtree is out of reach.
func getCopyLink(entry *fsclient.Entry) fsclient.Link {
	if core.IsDirectory(entry.Inode) {
		return fsclient.Link{Parent: entry.ID()}
	}
	return entry.Link
}

// RemoveAll durably removes name and everything below it, in parallel. A missing name is not an error.
func (c *Client) RemoveAll(ctx context.Context, name string) (err error) {
	defer wrapPathError(&err, "remove", name)
	walk, err := c.inodes.Meta().WalkPath(ctx, name, false)
	if err != nil {
		return err
	}
	flushRemoval := func(parent core.InodeID) error {
		return cmp.Or(c.inodes.SyncDirectory(ctx, parent), c.inodes.FlushGlobalSubtrees(ctx, walk.Last.Path))
	}
	entry, err := c.inodes.Resolve(ctx, name, false)
	if core.IsNotFound(err) { // An earlier call may have removed it at this site only.
		return flushRemoval(walk.Last.Parent)
	} else if err != nil {
		return err
	}
	if core.IsDirectory(entry.Inode) {
		if err := (&treecopy.Session{Client: c.inodes}).RemoveChildren(ctx, entry.ID(), name); err != nil {
			return err
		}
	}
	if err := c.inodes.Remove(ctx, entry.Link, core.IsDirectory(entry.Inode)); err != nil {
		return err
	}
	return flushRemoval(entry.Link.Parent)
}
