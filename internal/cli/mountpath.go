package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

// openMountPath finds the cluster, site and namespace path of localPath through
// its mount. The endpoint has the administrator's certificate if the user can read
// it, and otherwise the mount's. The caller closes the endpoint.
func openMountPath(ctx context.Context, localPath string, followsLast bool) (*mountcontrol.Path, *transport.Endpoint, error) {
	linkName := ""
	if !followsLast {
		localPath, linkName = splitFinalSymlink(localPath)
	}
	located, err := mountcontrol.Locate(ctx, localPath)
	if err != nil {
		return nil, nil, err
	}
	located.NamespacePath, located.Remainder = path.Join(located.NamespacePath, linkName), path.Join(located.Remainder, linkName)
	endpoint, err := transport.OpenEndpoint(located.ConfigPath, "")
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		endpoint, err = transport.OpenEndpoint(located.ConfigPath, located.CertificateName)
	}
	if err == nil && endpoint.Identity().RootSquash {
		err = errors.Join(fmt.Errorf("certificate %q squashes root: %w", located.CertificateName, fs.ErrPermission), endpoint.Close())
	}
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) { // A container may lack the configuration.
		err = fmt.Errorf("%w: %w", err, errNoKey)
	}
	return located, endpoint, err
}

// splitFinalSymlink returns the directory and the name of a symbolic link, and any other path with an empty name.
func splitFinalSymlink(localPath string) (remainingPath, linkName string) {
	if _, err := os.Readlink(localPath); err != nil {
		return localPath, ""
	}
	return path.Split(localPath) // path.Dir would remove ".." lexically.
}
