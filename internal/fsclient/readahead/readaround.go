package readahead

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
	"github.com/tallowmere/shotfs/internal/fsclient/pattern"
)

const (
	// MinReadAroundFileSize excludes files such as programs, whose read-arounds soon cover bytes that are needed.
	MinReadAroundFileSize = 32 << 20
	// maxDeclinedCount exceeds the 100 misses after which the kernel stops reading around.
	maxDeclinedCount = 128
)

// DeclineReadAround reports whether the caller should not read a range of file around one page that a program needs, because
// it would cross the WAN and no read is near it. isPageFault must confirm that the range is one; it is called last.
// Once the program reads a second block of a declined range, all of that is fetched.
func (r *Reader) DeclineReadAround(file File, offset, length int64, isPageFault func() bool) bool {
	if file.Inode.GetVersion().GetSize() < MinReadAroundFileSize {
		return false
	}
	around := pattern.Range{Start: offset, End: offset + length}
	if !r.isIsolated(around) || !slices.ContainsFunc(file.ListChunkRanges(around), r.fetcher.isRemote) || !isPageFault() {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.declined = append(r.declined, declinedRange{Range: around, firstBlock: -1})
	return true
}

// isRemote reports whether a read of byteRange may cross the WAN.
func (f *Fetcher) isRemote(byteRange chunkcache.Range) bool {
	return !f.isAtSite(byteRange.Chunk) && !f.options.Cache.HasPrefix(byteRange)
}

// declinedRange is a read-around that was not fetched.
type declinedRange struct {
	pattern.Range
	firstBlock int64 // The index of the first block that was read in it, or -1.
}

// isIsolated reports whether around is far from all reads, in a file whose faults have been scattered so far.
func (r *Reader) isIsolated(around pattern.Range) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.expected.IsKnown() || len(r.declined) >= maxDeclinedCount || r.denseCount > len(r.declined) {
		return false
	}
	return !r.tracker.IsNearRecentRead(r.layout.ConvertToPositions(around))
}

// completeDeclinedRange fetches the declined range in which read is the second block.
func (r *Reader) completeDeclinedRange(file File, read pattern.Range) {
	index := slices.IndexFunc(r.declined, func(other declinedRange) bool { return other.Start <= read.Start && read.Start < other.End })
	if index < 0 {
		return
	}
	if declined, block := &r.declined[index], read.Start/core.BlockSize; declined.firstBlock < 0 {
		declined.firstBlock = block
	} else if declined.firstBlock != block {
		r.fetcher.fetchToMemory(r.getContext(), file.ListChunkRanges(declined.Range))
		r.declined, r.denseCount = slices.Delete(r.declined, index, index+1), r.denseCount+1
	}
}
