package mount

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

const (
	capacityMaxAge  = 10 * time.Second
	statfsBlockSize = 4096
)

// capacityCache keeps statfs, which some programs call for every file, away from the volumes.
type capacityCache struct {
	mutex                      sync.Mutex
	updateTime                 time.Time
	totalBytes, availableBytes uint64
}

// StatFs reports the usable space of this site's reachable volumes.
func (fs *fileSystem) StatFs(_ <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	if proc.IsThreadOf(proc.Self, header.Pid) {
		return fuse.OK // fanotify_mark needs no figures, and a write waits for it.
	}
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
	*out = fuse.StatfsOut{
		Blocks:  capacity.totalBytes / statfsBlockSize,
		Bfree:   capacity.availableBytes / statfsBlockSize,
		Bavail:  capacity.availableBytes / statfsBlockSize,
		Files:   1 << core.SiteShift,
		Ffree:   1 << core.SiteShift,
		Bsize:   statfsBlockSize,
		Frsize:  statfsBlockSize,
		NameLen: core.MaxNameLength,
	}
	return fuse.OK
}
