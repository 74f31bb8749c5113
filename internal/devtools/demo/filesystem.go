package demo

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
)

// fileSystem is one site's access to the namespace: a *client.Client or a kernelMount.
type fileSystem interface {
	MkdirAll(ctx context.Context, name string, mode fs.FileMode) error
	WriteFile(ctx context.Context, name string, data []byte, mode fs.FileMode) error
	ReadFile(ctx context.Context, name string) ([]byte, error)
	Rename(ctx context.Context, oldName, newName string) error
	Close() error
}

// kernelMount is the path of a mount point.
type kernelMount string

func (m kernelMount) getPath(name string) string { return filepath.Join(string(m), name) }

func (m kernelMount) MkdirAll(_ context.Context, name string, mode fs.FileMode) error {
	return os.MkdirAll(m.getPath(name), mode)
}

func (m kernelMount) WriteFile(ctx context.Context, name string, data []byte, mode fs.FileMode) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return os.WriteFile(m.getPath(name), data, mode)
}

func (m kernelMount) ReadFile(ctx context.Context, name string) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return os.ReadFile(m.getPath(name))
}

func (m kernelMount) Rename(_ context.Context, oldName, newName string) error {
	return os.Rename(m.getPath(oldName), m.getPath(newName))
}

func (kernelMount) Close() error { return nil }
