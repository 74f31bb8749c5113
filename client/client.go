// Package client is the Go API of shotfs. It reads and writes the shared namespace
// through the nodes of one site, without a kernel mount.
//
// Paths are absolute, slash-separated and start at the root of the namespace.
// Errors match the io/fs and syscall errors with errors.Is. Unreachable data gives
// syscall.EIO, never fs.ErrNotExist. Access is limited by the client's certificate
// alone: POSIX permissions are stored but not checked.
package client

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

// Options select a cluster and an identity in it.
type Options struct {
	// ConfigPath is the cluster's configuration file. The default is $SHOTFS_CONFIG.
	ConfigPath string
	// Certificate is the name of the certificate to use. The default is the administrator's.
	Certificate string
	// Site is the site to connect to. The default is the certificate's; an administrator must name one.
	Site string
	// CacheDirectory, if set, holds a disk cache and the bytes of failed saves.
	// One client at a time may use it.
	CacheDirectory string
}

// Client is a connection to one site. It is safe for concurrent use.
type Client struct {
	endpoint *transport.Endpoint
	inodes   *fsclient.Client
}

// Connect returns a client, which the caller must close. ctx bounds only this call.
func Connect(ctx context.Context, options Options) (*Client, error) {
	configPath := cmp.Or(options.ConfigPath, os.Getenv("SHOTFS_CONFIG"))
	if configPath == "" {
		return nil, core.Errorf(core.KindInvalid, "no configuration: set Options.ConfigPath or SHOTFS_CONFIG")
	}
	endpoint, err := transport.OpenEndpoint(configPath, options.Certificate)
	if err != nil {
		return nil, err
	}
	client, err := connectEndpoint(ctx, endpoint, options)
	if err != nil {
		return nil, errors.Join(err, endpoint.Close())
	}
	return client, nil
}

func connectEndpoint(ctx context.Context, endpoint *transport.Endpoint, options Options) (*Client, error) {
	if identity := endpoint.Identity(); identity.RootSquash {
		return nil, core.Errorf(core.KindPermission, "certificate %q squashes root, which only a mount can enforce", identity.Name)
	}
	inodeOptions := fsclient.Options{Endpoint: endpoint, CacheDirectory: options.CacheDirectory}
	if options.Site != "" {
		site, err := endpoint.Config().FindSite(options.Site)
		if err != nil {
			return nil, err
		}
		inodeOptions.Site = site.ID
	}
	inodes, err := fsclient.Connect(ctx, inodeOptions)
	return &Client{endpoint: endpoint, inodes: inodes}, err
}

// Close disconnects. Writes to files that are still open are lost.
func (c *Client) Close() error { return errors.Join(c.inodes.Close(), c.endpoint.Close()) }

// Sync returns once this site shows everything that was saved at or below name,
// at any site, before the call.
func (c *Client) Sync(ctx context.Context, name string) (err error) {
	defer wrapPathError(&err, "sync", name)
	return c.inodes.Meta().SyncPath(ctx, name)
}

// wrapPathError makes *err, unless it is nil, an *fs.PathError.
func wrapPathError(err *error, operation, name string) {
	if *err != nil {
		*err = &fs.PathError{Op: operation, Path: name, Err: *err}
	}
}
