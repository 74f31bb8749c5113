package metaclient

import (
	"context"
	"fmt"

	"github.com/tallowmere/shotfs/internal/core"
)

// A lease has a fixed range of inode IDs, and replacing it would lose its locks and uploads. So a lease that
// has used its range acquires an extension: another lease, of which it uses only the range.

// AllocateInode returns an unused inode ID. Only this lease may create the inode.
// It makes a request once per range.
func (l *Lease) AllocateInode() (core.InodeID, error) {
	if index := l.inodeCount.Add(1) - 1; index < l.grant.GetInodeCount() {
		return core.InodeID(l.grant.GetFirstInode() + index), nil
	}
	extension, err := l.getExtension()
	if err != nil {
		return 0, fmt.Errorf("the client has used all %d inode IDs of its lease: %w", l.grant.GetInodeCount(), err)
	}
	return extension.AllocateInode()
}

// OwnsInode reports whether id is in the range of the lease or of an extension.
func (l *Lease) OwnsInode(id core.InodeID) bool {
	extension := l.extension.Load()
	return uint64(id)-l.grant.GetFirstInode() < l.grant.GetInodeCount() || extension != nil && !extension.HasEnded() && extension.OwnsInode(id)
}

func (l *Lease) getExtension() (*Lease, error) {
	ctx, cancel := context.WithTimeout(l.client.lifetime, l.client.GetTimeout())
	defer cancel()
	l.extensionMutex.Lock()
	defer l.extensionMutex.Unlock()
	if extension := l.extension.Load(); extension != nil && !extension.HasEnded() {
		return extension, nil
	}
	if err := core.RequireClusterVersion("another range", l.client.GetClusterVersion(), core.ClusterVersion3); err != nil {
		return nil, err
	}
	extension, err := l.client.acquireLease(ctx, nil, true)
	if err != nil {
		return nil, err
	}
	l.extension.Store(extension)
	l.RunAfterEnd(func() { _ = extension.End(l.client.lifetime) }) // If that fails, it expires.
	return extension, nil
}
