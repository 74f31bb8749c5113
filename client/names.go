package client

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"syscall"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// buildAttributes returns the attributes of a new inode: this process owns it,
// and it inherits the group of a setgid directory.
func (c *Client) buildAttributes(ctx context.Context, parentID core.InodeID, mode fs.FileMode) (*pb.AttributeChange, error) {
	parent, err := c.inodes.Meta().GetInode(ctx, parentID)
	return newAttributes(parent, mode), err
}

func newAttributes(parent *pb.Inode, mode fs.FileMode) *pb.AttributeChange {
	permissions, group := uint32(mode.Perm()), uint32(os.Getgid())
	if parent.GetMode()&syscall.S_ISGID != 0 {
		group = parent.GetGid()
		if mode.IsDir() {
			permissions |= syscall.S_ISGID
		}
	}
	return &pb.AttributeChange{Mode: &permissions, Uid: new(uint32(os.Getuid())), Gid: &group}
}

func (c *Client) createInode(ctx context.Context, name string, fileType pb.FileType, mode fs.FileMode, symlinkTarget string) error {
	entry, err := c.inodes.ResolveName(ctx, name, false)
	if err != nil {
		return err
	}
	attributes, err := c.buildAttributes(ctx, entry.Link.Parent, mode|modeByFileType[fileType])
	if err != nil {
		return err
	}
	_, err = c.inodes.CreateInode(ctx, entry.Link, fileType, attributes, symlinkTarget)
	return err
}

// MkdirAll creates a directory and its missing parents. This site owns them, unless a rule names an owner.
func (c *Client) MkdirAll(ctx context.Context, name string, mode fs.FileMode) (err error) {
	defer wrapPathError(&err, "mkdir", name)
	return c.createDirectories(ctx, path.Join("/", name), mode)
}

func (c *Client) createDirectories(ctx context.Context, name string, mode fs.FileMode) error {
	if _, err := c.resolveDirectory(ctx, name); !errors.Is(err, fs.ErrNotExist) || name == "/" {
		return err
	}
	if err := c.createDirectories(ctx, path.Dir(name), mode); err != nil {
		return err
	}
	err := c.createInode(ctx, name, pb.FileType_FILE_TYPE_DIRECTORY, mode, "")
	if errors.Is(err, fs.ErrExist) { // Another client created it first.
		_, err = c.resolveDirectory(ctx, name)
	}
	return err
}

func (c *Client) resolveDirectory(ctx context.Context, name string) (*fsclient.Entry, error) {
	entry, err := c.inodes.Resolve(ctx, name, true)
	if err == nil && !core.IsDirectory(entry.Inode) {
		return nil, core.Errorf(core.KindNotDirectory, "%q is not a directory", name)
	}
	return entry, err
}

// Symlink creates name as a symbolic link to target. Prefer relative targets: this
// package resolves an absolute one from the root of the namespace, and a kernel does not.
func (c *Client) Symlink(ctx context.Context, target, name string) (err error) {
	defer wrapPathError(&err, "symlink", name)
	return c.createInode(ctx, name, pb.FileType_FILE_TYPE_SYMLINK, fs.ModePerm, target)
}

// ReadLink returns the target of a symbolic link.
func (c *Client) ReadLink(ctx context.Context, name string) (_ string, err error) {
	defer wrapPathError(&err, "readlink", name)
	entry, err := c.inodes.Resolve(ctx, name, false)
	if err != nil {
		return "", err
	}
	if entry.Inode.GetType() != pb.FileType_FILE_TYPE_SYMLINK {
		return "", core.Errorf(core.KindInvalid, "not a symbolic link")
	}
	return string(entry.Inode.GetSymlinkTarget()), nil
}

// Remove removes a file, a symbolic link or an empty directory.
func (c *Client) Remove(ctx context.Context, name string) (err error) {
	defer wrapPathError(&err, "remove", name)
	entry, err := c.inodes.Resolve(ctx, name, false)
	if err != nil {
		return err
	}
	return c.inodes.Remove(ctx, entry.Link, core.IsDirectory(entry.Inode))
}

// Rename moves a file or a directory, atomically across sites, replacing newName
// if it exists. Once it returns nil, the change survives the loss of any site,
// except under `durability: site` and in offline mode.
func (c *Client) Rename(ctx context.Context, oldName, newName string) (err error) {
	defer wrapPathError(&err, "rename", oldName)
	source, err := c.inodes.ResolveName(ctx, oldName, false)
	if err != nil {
		return err
	}
	destination, err := c.inodes.ResolveName(ctx, newName, false)
	if err != nil {
		return err
	}
	return c.inodes.Rename(ctx, source.Link, destination.Link, fsclient.RenameOptions{})
}
