package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/tallowmere/shotfs/internal/mountcontrol"
	"github.com/tallowmere/shotfs/internal/transport"
)

// openMountPath finds the cluster, site and namespace path of localPath through
// its mount. The endpoint has the administrator's certificate if the user can read
// it, and otherwise the mount's. The caller closes the endpoint.
func openMountPath(ctx context.Context, localPath string) (*mountcontrol.Path, *transport.Endpoint, error) {
	located, err := mountcontrol.Locate(ctx, localPath)
	if err != nil {
		return nil, nil, err
	}
	endpoint, err := transport.OpenEndpoint(located.ConfigPath, "")
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		endpoint, err = transport.OpenEndpoint(located.ConfigPath, located.CertificateName)
	}
	if errors.Is(err, fs.ErrPermission) {
		err = fmt.Errorf("%w: this command connects to the nodes, so run it as a user who can read that file", err)
	}
	return located, endpoint, err
}
