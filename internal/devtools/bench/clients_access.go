package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

// assetCacheSize is the memory cache of each of the thousands of clients in one process.
const assetCacheSize = 1 << 20

// assetClient is one client's access to the directory of assets.
type assetClient interface {
	checkLookup(ctx context.Context, asset int) error
	checkContent(ctx context.Context, asset int) error
}

// connectAssetClients returns every mount of site, and new clients up to a total of clientCount.
func connectAssetClients(ctx context.Context, site Site, directory string, clientCount int, options ClientsOptions) ([]assetClient, error) {
	clients := make([]assetClient, max(clientCount, len(site.Directories)))
	if err := runWithConcurrency(len(clients), cmp.Or(options.ConnectConcurrency, setupConcurrency), func(index int) error {
		if index < len(site.Directories) {
			clients[index] = mountAssetClient(site.GetPath(index, directory))
			return nil
		}
		endpoint, err := options.OpenEndpoint(site.Name)
		if err == nil {
			clients[index], err = connectLibraryClient(ctx, endpoint, directory)
		}
		return err
	}); err != nil {
		closeAssetClients(clients)
		return nil, err
	}
	return clients, nil
}

// closeAssetClients only logs a failure, which leaves a lease to expire and the measurement valid.
func closeAssetClients(clients []assetClient) {
	_ = runForEachIndex(len(clients), func(index int) error {
		if client, ok := clients[index].(io.Closer); ok {
			if err := client.Close(); err != nil {
				slog.Warn("cannot close a client", "error", err)
			}
		}
		return nil
	})
}

func checkAssetSize(asset int, size int64) error {
	if size != assetSize {
		return fmt.Errorf("%w: %s has size %d, expected %d", errTorn, formatAssetName(asset), size, assetSize)
	}
	return nil
}

// mountAssetClient is the path of the directory of assets in a mount.
type mountAssetClient string

func (c mountAssetClient) checkLookup(_ context.Context, asset int) error {
	info, err := os.Stat(filepath.Join(string(c), formatAssetName(asset)))
	if err != nil {
		return convertToDangling(err)
	}
	return checkAssetSize(asset, info.Size())
}

func (c mountAssetClient) checkContent(_ context.Context, asset int) error {
	_, err := verifyContent(filepath.Join(string(c), formatAssetName(asset)), newAssetHeader(asset))
	return err
}

// libraryAssetClient is a mount without FUSE: it has its own connections, lease and cache.
type libraryAssetClient struct {
	endpoint  *transport.Endpoint
	client    *fsclient.Client
	directory core.InodeID
}

// connectLibraryClient takes ownership of endpoint.
func connectLibraryClient(ctx context.Context, endpoint *transport.Endpoint, directory string) (assetClient, error) {
	client, err := fsclient.Connect(ctx, fsclient.Options{Endpoint: endpoint, MemoryCacheSize: assetCacheSize})
	if err != nil {
		return nil, errors.Join(err, endpoint.Close())
	}
	entry, err := client.Resolve(ctx, directory, true)
	if err != nil {
		return nil, errors.Join(err, client.Close(), endpoint.Close())
	}
	return &libraryAssetClient{endpoint: endpoint, client: client, directory: entry.ID()}, nil
}

func (c *libraryAssetClient) Close() error { return errors.Join(c.client.Close(), c.endpoint.Close()) }

func (c *libraryAssetClient) lookUpAsset(ctx context.Context, asset int) (*fsclient.Entry, error) {
	entry, err := c.client.Lookup(ctx, fsclient.Link{Parent: c.directory, Name: formatAssetName(asset)})
	if err != nil {
		return nil, convertToDangling(err)
	}
	return entry, checkAssetSize(asset, int64(entry.Inode.GetVersion().GetSize()))
}

func (c *libraryAssetClient) checkLookup(ctx context.Context, asset int) error {
	_, err := c.lookUpAsset(ctx, asset)
	return err
}

func (c *libraryAssetClient) checkContent(ctx context.Context, asset int) (err error) {
	entry, err := c.lookUpAsset(ctx, asset)
	if err != nil {
		return err
	}
	file, err := c.client.Open(ctx, entry, fsclient.OpenOptions{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close(ctx)) }()
	actual, expected := make([]byte, assetSize), make([]byte, assetSize)
	if _, err := file.ReadAt(ctx, actual, 0); err != nil {
		return err
	}
	_, _ = io.ReadFull(newAssetHeader(asset).newReader(), expected) // It has assetSize bytes.
	if string(actual) != string(expected) {
		return fmt.Errorf("%w: %s differs from what was saved", errTorn, formatAssetName(asset))
	}
	return nil
}
