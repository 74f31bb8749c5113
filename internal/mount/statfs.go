package mount

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	capacityMaxAge  = 10 * time.Second
	statfsBlockSize = 4096
	// quotaAbsenceMaxAge is less than a `quota set` needs from its commit to its exit.
	quotaAbsenceMaxAge = 5 * time.Millisecond
)

// capacityCache keeps statfs, which some programs call for every file, away from the volumes.
type capacityCache struct {
	mutex                      sync.Mutex
	updateTime, quotaQueryTime time.Time
	totalBytes, availableBytes uint64
}

// StatFs reports the usable space of this site's reachable volumes, or the quotas of the node's tree.
func (fs *fileSystem) StatFs(_ <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	if proc.IsThreadOf(proc.Self, header.Pid) {
		return fuse.OK // fanotify_mark needs no figures, and a write waits for it.
	}
	*out = fs.getSiteCapacity()
	if n := fs.getNode(header.NodeId); n != nil && fs.needsQuotaQuery() {
		applyQuotas(out, fs.client.ListLimitedTrees(fs.ctx, n.inode))
	}
	return fuse.OK
}

// needsQuotaQuery spares a burst of calls their barriers while the cluster has no quota. Only a barrier tells of the first.
func (fs *fileSystem) needsQuotaQuery() bool {
	capacity := &fs.capacity
	capacity.mutex.Lock()
	defer capacity.mutex.Unlock()
	if !fs.client.Meta().HasQuotas() && time.Since(capacity.quotaQueryTime) < quotaAbsenceMaxAge {
		return false
	}
	capacity.quotaQueryTime = time.Now()
	return true
}

// applyQuotas reports, for bytes and for files, the limit that has the least room. No more is available than the site has.
func applyQuotas(out *fuse.StatfsOut, trees []*pb.TreeUsage) {
	freeBytes, freeFiles := core.GetHeadroom(trees...)
	for _, tree := range trees {
		byteCount, fileCount := core.GetHeadroom(tree)
		if limit := tree.GetQuota().GetByteLimit(); limit != 0 && byteCount == freeBytes {
			out.Blocks, out.Bfree = (limit+statfsBlockSize-1)/statfsBlockSize, uint64(freeBytes)/statfsBlockSize
			out.Bavail = min(out.Bavail, out.Bfree)
		}
		if limit := tree.GetQuota().GetFileLimit(); limit != 0 && fileCount == freeFiles {
			out.Files, out.Ffree = limit, uint64(freeFiles)
		}
	}
}

func (fs *fileSystem) getSiteCapacity() fuse.StatfsOut {
	capacity := &fs.capacity
	capacity.mutex.Lock()
	defer capacity.mutex.Unlock()
	if time.Since(capacity.updateTime) > capacityMaxAge {
		capacity.totalBytes, capacity.availableBytes = 0, 0
		overhead := fs.client.Volumes().GetSiteLayout().GetOverhead()
		for _, volume := range fs.client.Volumes().GetStatus(fs.ctx) {
			capacity.totalBytes += uint64(float64(volume.Status.GetCapacityBytes()) / overhead)
			capacity.availableBytes += uint64(float64(volume.Status.GetAvailableBytes()) / overhead)
		}
		capacity.updateTime = time.Now()
	}
	return fuse.StatfsOut{
		Blocks:  capacity.totalBytes / statfsBlockSize,
		Bfree:   capacity.availableBytes / statfsBlockSize,
		Bavail:  capacity.availableBytes / statfsBlockSize,
		Files:   1 << core.SiteShift,
		Ffree:   1 << core.SiteShift,
		Bsize:   statfsBlockSize,
		Frsize:  statfsBlockSize,
		NameLen: core.MaxNameLength,
	}
}
