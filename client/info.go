package client

import (
	"context"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

var modeByFileType = map[pb.FileType]fs.FileMode{
	pb.FileType_FILE_TYPE_DIRECTORY: fs.ModeDir,
	pb.FileType_FILE_TYPE_SYMLINK:   fs.ModeSymlink,
	pb.FileType_FILE_TYPE_FIFO:      fs.ModeNamedPipe,
	pb.FileType_FILE_TYPE_SOCKET:    fs.ModeSocket,
}

var modeBySpecialBit = map[uint32]fs.FileMode{syscall.S_ISUID: fs.ModeSetuid, syscall.S_ISGID: fs.ModeSetgid, syscall.S_ISVTX: fs.ModeSticky}

// FileInfo is the type of every fs.FileInfo that this package returns.
type FileInfo struct {
	name  string
	inode *pb.Inode
}

// Version returns the number of a regular file's version, which rises with each save.
func (i FileInfo) Version() uint64 { return i.inode.GetVersion().GetNumber() }

// Name implements fs.FileInfo.
func (i FileInfo) Name() string { return i.name }

// Size implements fs.FileInfo.
func (i FileInfo) Size() int64 {
	return int64(i.inode.GetVersion().GetSize()) + int64(len(i.inode.GetSymlinkTarget()))
}

// Mode implements fs.FileInfo.
func (i FileInfo) Mode() fs.FileMode {
	mode := fs.FileMode(i.inode.GetMode()).Perm() | modeByFileType[i.inode.GetType()]
	for bit, special := range modeBySpecialBit {
		if i.inode.GetMode()&bit != 0 {
			mode |= special
		}
	}
	return mode
}

// ModTime implements fs.FileInfo.
func (i FileInfo) ModTime() time.Time { return time.Unix(0, i.inode.GetModifyTime()) }

// IsDir implements fs.FileInfo.
func (i FileInfo) IsDir() bool { return core.IsDirectory(i.inode) }

// Sys implements fs.FileInfo. It returns nil.
func (FileInfo) Sys() any { return nil }

// Stat describes a file, following symbolic links.
func (c *Client) Stat(ctx context.Context, name string) (FileInfo, error) {
	return c.getFileInfo(ctx, name, true)
}

// Lstat is Stat that describes a symbolic link itself.
func (c *Client) Lstat(ctx context.Context, name string) (FileInfo, error) {
	return c.getFileInfo(ctx, name, false)
}

func (c *Client) getFileInfo(ctx context.Context, name string, followLast bool) (_ FileInfo, err error) {
	defer wrapPathError(&err, "stat", name)
	entry, err := c.inodes.Resolve(ctx, name, followLast)
	if err != nil {
		return FileInfo{}, err
	}
	return FileInfo{name: path.Base(name), inode: entry.Inode}, nil
}

// ReadDir returns the entries of a directory, ordered by name.
func (c *Client) ReadDir(ctx context.Context, name string) (entries []fs.DirEntry, err error) {
	defer wrapPathError(&err, "readdir", name)
	directory, err := c.resolveDirectory(ctx, name)
	if err != nil {
		return nil, err
	}
	for entry, err := range c.inodes.Meta().ListAll(ctx, directory.ID(), true) {
		if err != nil {
			return nil, err
		}
		entries = append(entries, fs.FileInfoToDirEntry(FileInfo{name: string(entry.GetName()), inode: entry.GetInode()}))
	}
	return entries, nil
}
