package chunkcache

import (
	"errors"
	"syscall"
)

// The cache shares its disk with spilled writes and failed saves, which cannot be fetched again.
// It leaves the smaller of these two amounts free, and RetryWithEviction frees the rest on demand.
const (
	maxReservedBytes = 1 << 30
	reservedPercent  = 5
)

// getDiskLimit returns the size that the disk cache may have now.
func (c *Cache) getDiskLimit() int64 {
	var status syscall.Statfs_t
	if syscall.Statfs(c.directory, &status) != nil || status.Blocks == 0 {
		return c.diskSize
	}
	reservedBytes := min(maxReservedBytes, int64(status.Blocks)*status.Bsize/100*reservedPercent)
	return min(c.diskSize, c.disk.GetSize()+int64(status.Bavail)*status.Bsize-reservedBytes)
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// RetryWithEviction calls write, an idempotent write to the cache's disk. While that fails for
// lack of space, it evicts half of the cache and calls it again, until the cache is empty.
func (c *Cache) RetryWithEviction(write func() error) error {
	err := write()
	if !isDiskFull(err) || c.disk == nil {
		return err
	}
	c.evictorCount.Add(1)
	defer c.evictorCount.Add(-1)
	// Otherwise one caller could find the cache empty before another has deleted its last file.
	c.evictionMutex.Lock()
	defer c.evictionMutex.Unlock()
	for {
		size := c.disk.GetSize()
		err := write()
		if !isDiskFull(err) || size == 0 {
			return err
		}
		if trimError := c.disk.Trim(size / 2); trimError != nil {
			return errors.Join(err, trimError)
		}
	}
}
