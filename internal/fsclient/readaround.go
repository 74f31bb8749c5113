package fsclient

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
	"github.com/tallowmere/shotfs/internal/fsclient/pattern"
)

const (
	// In a smaller file, such as a program, the read-arounds soon cover bytes that are needed.
	minReadAroundFileSize = 32 << 20
	// maxDeclinedCount exceeds the 100 misses after which the kernel stops reading around.
	maxDeclinedCount = 128
)

// DeclineReadAround reports whether the caller should not read a range around one page that a program needs, because
// it would cross the WAN and no read is near it. isPageFault must confirm that the range is one; it is called last.
// Once the program reads a second block of a declined range, all of that is fetched.
func (f *File) DeclineReadAround(offset, length int64, isPageFault func() bool) bool {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.isClosed || f.options.Write || f.options.Uncached || f.base == nil || f.base.Inode.GetVersion().GetSize() < minReadAroundFileSize {
		return false
	}
	around := pattern.Range{Start: offset, End: offset + length}
	isRemote := func(r chunkcache.Range) bool { return !f.client.isAtSite(r.Chunk) && !f.client.cache.HasPrefix(r) }
	if !f.readAhead.isIsolated(around) || !slices.ContainsFunc(listChunkRanges(f.base, around), isRemote) || !isPageFault() {
		return false
	}
	f.readAhead.mutex.Lock()
	defer f.readAhead.mutex.Unlock()
	f.readAhead.declined = append(f.readAhead.declined, declinedRange{Range: around, firstBlock: -1})
	return true
}

// declinedRange is a read-around that was not fetched.
type declinedRange struct {
	pattern.Range
	firstBlock int64 // The index of the first block that was read in it, or -1.
}

// isIsolated reports whether around is far from all reads, in a file whose faults have been scattered so far.
func (r *readAhead) isIsolated(around pattern.Range) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.expected.IsKnown() || len(r.declined) >= maxDeclinedCount || r.denseCount > len(r.declined) {
		return false
	}
	return !r.tracker.IsNearRecentRead(r.layout.ConvertToPositions(around))
}

// completeDeclinedRange fetches the declined range in which read is the second block.
func (r *readAhead) completeDeclinedRange(client *Client, entry *Entry, read pattern.Range) {
	index := slices.IndexFunc(r.declined, func(other declinedRange) bool { return other.Start <= read.Start && read.Start < other.End })
	if index < 0 {
		return
	}
	if declined, block := &r.declined[index], read.Start/core.BlockSize; declined.firstBlock < 0 {
		declined.firstBlock = block
	} else if declined.firstBlock != block {
		client.fetchToMemory(r.getContext(client), listChunkRanges(entry, declined.Range))
		r.declined, r.denseCount = slices.Delete(r.declined, index, index+1), r.denseCount+1
	}
}
