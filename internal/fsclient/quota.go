// The owner enforces quotas at the commit. This file reports most refusals earlier, at the create or the write,
// where applications expect EDQUOT and before the bytes are uploaded. It refuses only on totals that it has just read.

package fsclient

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	headroomMaxAge = time.Second
	// usageQueryTimeout keeps an election from delaying a write or a statfs.
	usageQueryTimeout = 500 * time.Millisecond
)

// headroom is what the quotas of a directory had left, less what this client has written there since.
type headroom struct{ byteCount, fileCount int64 }

// headroomTable forgets all its directories at once, so that none is older than headroomMaxAge.
type headroomTable struct {
	mutex       sync.Mutex
	startTime   time.Time
	byDirectory map[uint64]headroom
}

// tryConsume reports whether directory is known to have room for needed, and subtracts that.
func (t *headroomTable) tryConsume(directory uint64, needed headroom) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.startTime) > headroomMaxAge {
		t.startTime, t.byDirectory = time.Now(), map[uint64]headroom{}
	}
	left, isKnown := t.byDirectory[directory]
	if !isKnown || needed.byteCount > left.byteCount || needed.fileCount > left.fileCount {
		return false
	}
	t.byDirectory[directory] = headroom{left.byteCount - needed.byteCount, left.fileCount - needed.fileCount}
	return true
}

func (t *headroomTable) setHeadroom(directory uint64, left headroom) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byDirectory[directory] = left
}

// ListLimitedTrees returns the trees with a quota that contain an inode. It returns none if the meta nodes do not answer promptly.
func (c *Client) ListLimitedTrees(ctx context.Context, id core.InodeID) []*pb.TreeUsage {
	if c.meta.GetClusterVersion() < core.ClusterVersion5 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, usageQueryTimeout)
	defer cancel()
	usage, _ := c.meta.GetUsage(ctx, id)
	return usage.GetLimitedTrees()
}

// checkQuotas fails with core.KindQuotaExceeded if directory has no room for the result of countUnsaved,
// which it calls only if added, the latest part of that, may not fit.
func (c *Client) checkQuotas(ctx context.Context, directory uint64, added headroom, countUnsaved func() headroom) error {
	if !c.meta.HasQuotas() || c.headrooms.tryConsume(directory, added) {
		return nil
	}
	trees, unsaved := c.ListLimitedTrees(ctx, core.InodeID(directory)), countUnsaved()
	for _, tree := range trees {
		if err := core.CheckQuota(tree, unsaved.byteCount, unsaved.fileCount); err != nil {
			return err
		}
	}
	byteCount, fileCount := core.GetHeadroom(trees...)
	c.headrooms.setHeadroom(directory, headroom{byteCount - unsaved.byteCount, fileCount - unsaved.fileCount})
	return nil
}

func (c *Client) checkCreationQuotas(ctx context.Context, link Link) error {
	added := headroom{fileCount: 1}
	return c.checkQuotas(ctx, uint64(link.Parent), added, func() headroom { return added })
}

// checkWriteQuotas follows a write of byteCount bytes. It needs File.mutex.
func (f *File) checkWriteQuotas(ctx context.Context, byteCount int) error {
	if byteCount == 0 || f.isDeleted() {
		return nil
	}
	return f.client.checkQuotas(ctx, f.inode.GetParent(), headroom{byteCount: int64(byteCount)}, func() headroom {
		return headroom{byteCount: f.content.CountUncommittedBytes()}
	})
}
