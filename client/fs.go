package client

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"syscall"
)

// FS returns a read-only view of the namespace whose operations end with ctx. It
// implements fs.StatFS, fs.ReadDirFS, fs.ReadFileFS and fs.ReadLinkFS. As io/fs
// requires, its names have no leading slash and must be valid UTF-8.
func (c *Client) FS(ctx context.Context) fs.FS { return fileSystem{ctx: ctx, client: c} }

type fileSystem struct {
	ctx    context.Context
	client *Client
}

// callWithValidPath calls a method of Client if name is valid for io/fs.
func callWithValidPath[Result any](f fileSystem, method func(context.Context, string) (Result, error), name string) (result Result, err error) {
	if !fs.ValidPath(name) {
		return result, &fs.PathError{Op: "open", Path: name, Err: fs.ErrInvalid}
	}
	return method(f.ctx, name)
}

func (f fileSystem) Open(name string) (fs.File, error) {
	file, err := callWithValidPath(f, f.client.Open, name)
	if errors.Is(err, syscall.EISDIR) {
		return f.openDirectory(name)
	}
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (f fileSystem) Stat(name string) (fs.FileInfo, error) {
	return callWithValidPath(f, f.client.Stat, name)
}

func (f fileSystem) Lstat(name string) (fs.FileInfo, error) {
	return callWithValidPath(f, f.client.Lstat, name)
}

func (f fileSystem) ReadLink(name string) (string, error) {
	return callWithValidPath(f, f.client.ReadLink, name)
}

func (f fileSystem) ReadFile(name string) ([]byte, error) {
	return callWithValidPath(f, f.client.ReadFile, name)
}

func (f fileSystem) ReadDir(name string) ([]fs.DirEntry, error) {
	return callWithValidPath(f, f.client.ReadDir, name)
}

// directoryFile is an open directory, listed when it was opened.
type directoryFile struct {
	info      fs.FileInfo
	remaining []fs.DirEntry
}

func (f fileSystem) openDirectory(name string) (fs.File, error) {
	info, err := f.Stat(name)
	if err != nil {
		return nil, err
	}
	entries, err := f.ReadDir(name)
	if err != nil {
		return nil, err
	}
	return &directoryFile{info: info, remaining: entries}, nil
}

func (d *directoryFile) Stat() (fs.FileInfo, error) { return d.info, nil }

func (d *directoryFile) Close() error { return nil }

func (d *directoryFile) Read([]byte) (int, error) {
	return 0, &fs.PathError{Op: "read", Path: d.info.Name(), Err: syscall.EISDIR}
}

func (d *directoryFile) ReadDir(count int) (entries []fs.DirEntry, err error) {
	if count > 0 && len(d.remaining) == 0 {
		return nil, io.EOF
	}
	if count <= 0 || count > len(d.remaining) {
		count = len(d.remaining)
	}
	entries, d.remaining = d.remaining[:count:count], d.remaining[count:]
	return entries, nil
}
