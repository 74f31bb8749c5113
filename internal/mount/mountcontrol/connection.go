package mountcontrol

import (
	"context"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Connection coordinates a command that has its own client with the mount, which holds the locks and
// descriptors of the command's ancestors. It is safe for concurrent use.
type Connection struct {
	mutex       sync.Mutex
	directory   *Directory
	holdsNoLock bool
}

// Connect returns a Connection to the mount that contains p. The caller closes it.
func (p *Path) Connect() (*Connection, error) {
	directory, err := OpenDirectory(p.Directory)
	return &Connection{directory: directory}, err
}

// Close closes the connection's directory.
func (c *Connection) Close() error { return c.directory.Close() }

// sendRequestLocked cannot be canceled, which would leave the directory unusable for other callers. The mount bounds the wait.
func (c *Connection) sendRequestLocked(ctx context.Context, request *pb.MountRequest) (*pb.MountResponse, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return c.directory.Call(context.WithoutCancel(ctx), request)
}

// CheckLocks fails if this process or an ancestor has lost an exclusive lock.
// Once the mount has reported that they hold none, or if it is older, it is not asked again.
func (c *Connection) CheckLocks(ctx context.Context) (lockLease uint64, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.holdsNoLock {
		return 0, nil
	}
	response, err := c.sendRequestLocked(ctx, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_CHECK_LOCKS})
	if err != nil && core.GetKind(err) != core.KindUnsupported {
		return 0, err
	}
	c.holdsNoLock = !response.GetHoldsLock()
	return response.GetLockLease(), nil
}

// ReportOverwrite rebases the mount's unchanged writable descriptors of inode onto its new version.
// A mount that is older or has stopped treats that version as another client's.
func (c *Connection) ReportOverwrite(ctx context.Context, inode core.InodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, _ = c.sendRequestLocked(ctx, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_REPORT_OVERWRITE, Inode: uint64(inode)})
}
