package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
)

// File is an open regular file. It reads the version that was current when it was
// opened, overlaid with its own writes. Nobody else sees those until Sync or Close.
// Its methods are safe for concurrent use, and end with the context that opened it.
type File struct {
	ctx      context.Context
	name     string
	file     *fsclient.File
	isAppend bool
	isSync   bool

	offsetMutex sync.Mutex
	offset      int64
}

// Open opens a file for reading.
func (c *Client) Open(ctx context.Context, name string) (*File, error) {
	return c.OpenFile(ctx, name, os.O_RDONLY, 0)
}

// Create opens a new, empty version of a file. A file that does not exist gets mode 0644.
func (c *Client) Create(ctx context.Context, name string) (*File, error) {
	return c.OpenFile(ctx, name, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o644)
}

// OpenFile is like os.OpenFile, without a umask. With os.O_SYNC each write commits a version.
func (c *Client) OpenFile(ctx context.Context, name string, flag int, mode fs.FileMode) (_ *File, err error) {
	defer wrapPathError(&err, "open", name)
	file, err := c.openInode(ctx, name, flag, mode)
	if err != nil {
		return nil, err
	}
	return &File{ctx: ctx, name: name, file: file, isAppend: flag&os.O_APPEND != 0, isSync: flag&os.O_SYNC != 0}, nil
}

func (c *Client) openInode(ctx context.Context, name string, flag int, mode fs.FileMode) (*fsclient.File, error) {
	options := fsclient.OpenOptions{
		Write: flag&(os.O_WRONLY|os.O_RDWR) != 0, Truncate: flag&os.O_TRUNC != 0, Exclusive: flag&os.O_EXCL != 0, Hidden: true,
	}
	entry, err := c.inodes.ResolveName(ctx, name, !options.Exclusive)
	switch {
	case err != nil:
		return nil, err
	case entry.Inode != nil && options.Exclusive:
		return nil, core.Errorf(core.KindExists, "the file exists")
	case entry.Inode != nil:
		return c.inodes.Open(ctx, entry, options)
	case flag&os.O_CREATE == 0:
		return nil, core.Errorf(core.KindNotFound, "the file does not exist")
	}
	attributes, err := c.buildAttributes(ctx, entry.Link.Parent, mode)
	if err != nil {
		return nil, err
	}
	return c.inodes.Create(ctx, entry.Link, attributes, options)
}

// ReadFile returns one whole version of a file.
func (c *Client) ReadFile(ctx context.Context, name string) ([]byte, error) {
	file, err := c.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, file.getSize())
	if _, err := file.ReadAt(data, 0); err != nil {
		return nil, err
	}
	return data, nil
}

// WriteFile saves data as the next version of a file, creating it with mode if
// necessary. Readers see the previous version or all of data, never a part.
func (c *Client) WriteFile(ctx context.Context, name string, data []byte, mode fs.FileMode) error {
	file, err := c.OpenFile(ctx, name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	if _, err := file.Write(data); err != nil {
		return errors.Join(err, file.Abort())
	}
	return file.Close()
}

// Publish saves a manifest, creating its directory if necessary. Whoever reads the
// manifest, at any site, also sees every file that this site showed before the call,
// or a newer version. It needs no temporary name, since every save is atomic.
func (c *Client) Publish(ctx context.Context, name string, manifest []byte) error {
	if err := c.MkdirAll(ctx, path.Dir(name), 0o755); err != nil {
		return err
	}
	return c.WriteFile(ctx, name, manifest, 0o644)
}

func (f *File) getSize() int64 { return int64(f.file.GetEntry().Inode.GetVersion().GetSize()) }

// Stat describes the version that the file reads.
func (f *File) Stat() (fs.FileInfo, error) {
	return FileInfo{name: path.Base(f.name), inode: f.file.GetEntry().Inode}, nil
}

// ReadAt implements io.ReaderAt.
func (f *File) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.file.ReadAt(f.ctx, buffer, offset)
	if err == nil && count < len(buffer) {
		return count, io.EOF
	}
	wrapPathError(&err, "read", f.name)
	return count, err
}

// Read implements io.Reader.
func (f *File) Read(buffer []byte) (int, error) {
	f.offsetMutex.Lock()
	defer f.offsetMutex.Unlock()
	count, err := f.ReadAt(buffer, f.offset)
	f.offset += int64(count)
	return count, err
}

// WriteAt implements io.WriterAt. With os.O_APPEND it ignores offset.
func (f *File) WriteAt(data []byte, offset int64) (_ int, err error) {
	defer wrapPathError(&err, "write", f.name)
	if f.isAppend {
		err = f.file.Append(f.ctx, data)
	} else {
		err = f.file.WriteAt(f.ctx, data, offset)
	}
	if err == nil && f.isSync {
		return len(data), f.commitWrites()
	}
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

// Write implements io.Writer.
func (f *File) Write(data []byte) (int, error) {
	f.offsetMutex.Lock()
	defer f.offsetMutex.Unlock()
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	if f.isAppend && count > 0 {
		f.offset = f.getSize()
	}
	return count, err
}

// Seek implements io.Seeker.
func (f *File) Seek(offset int64, whence int) (int64, error) {
	f.offsetMutex.Lock()
	defer f.offsetMutex.Unlock()
	origins := []int64{io.SeekStart: 0, io.SeekCurrent: f.offset, io.SeekEnd: f.getSize()}
	if whence < 0 || whence >= len(origins) || origins[whence]+offset < 0 {
		return 0, &fs.PathError{Op: "seek", Path: f.name, Err: fs.ErrInvalid}
	}
	f.offset = origins[whence] + offset
	return f.offset, nil
}

// Truncate sets the size of the file.
func (f *File) Truncate(size int64) (err error) {
	defer wrapPathError(&err, "truncate", f.name)
	return f.file.Truncate(f.ctx, size)
}

// Sync commits the writes so far as one version. Once it returns nil, that version
// survives the loss of any machine or, except under `durability: site` and in offline mode, any site.
// After an outage has failed it, Sync or Close tries again.
func (f *File) Sync() (err error) {
	defer wrapPathError(&err, "sync", f.name)
	return f.commitWrites()
}

// commitWrites also fails if an earlier append of f is missing from the file.
func (f *File) commitWrites() error {
	if err := f.file.Sync(f.ctx); err != nil {
		return err
	}
	if _, hasUnsavedAppend := f.file.CheckFailedAppends(0); hasUnsavedAppend {
		return core.Errorf(core.KindConflict, "the append of an earlier Sync was refused, and remains a failed save in CacheDirectory")
	}
	return nil
}

// Close commits like Sync and frees the file. Always check its error.
func (f *File) Close() (err error) {
	defer wrapPathError(&err, "close", f.name)
	var commitError error
	if f.file.GetChangeCount() > 0 { // Otherwise Sync would wait for copies of a version that f has not written.
		commitError = f.commitWrites()
	}
	return cmp.Or(f.file.Close(f.ctx), commitError)
}

// Abort frees the file and discards the writes since the last Sync.
func (f *File) Abort() (err error) {
	defer wrapPathError(&err, "close", f.name)
	f.file.Discard()
	return f.file.Close(f.ctx)
}
