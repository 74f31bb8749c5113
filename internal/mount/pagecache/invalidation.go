package pagecache

import (
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/fsclient/content"
)

// maxReadRangeCount is the number of ranges above which an invalidationState merges them into one.
const maxReadRangeCount = 64

// invalidationState finds the pages that an invalidation has made outdated.
//
// write(2) copies its bytes into a cached page and unlocks it before it sends the WRITE. If the page is then dropped,
// and read again before the WRITE is applied, the kernel keeps it without those bytes. It runs one write of a node at a time.
type invalidationState struct {
	mutex       sync.Mutex
	activeCount int
	// mayOverlapWrite is set from the start of an invalidation until the first WRITE after its end.
	mayOverlapWrite bool
	// hadDirectReader means that the kernel can drop the pages unasked, as it does for each mmap of such a handle.
	hadDirectReader bool
	// read has the READs while either is set, and earlierRead those whose pages an active invalidation will drop.
	read, earlierRead content.RangeSet
	// writeOffset and writeData are those of the WRITE in progress, unless it appends.
	writeOffset int64
	writeData   []byte
}

func (s *invalidationState) startInvalidation() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.activeCount == 0 {
		s.read, s.earlierRead = nil, s.read
	}
	s.activeCount++
	s.mayOverlapWrite = true
}

func (s *invalidationState) finishInvalidation() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activeCount--
	s.earlierRead = nil
}

func (s *invalidationState) recordDirectReader() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hadDirectReader = true
}

func (s *invalidationState) isActive() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.activeCount > 0
}

// startWrite precedes the application of a WRITE. data must stay valid until finishWrite.
func (s *invalidationState) startWrite(offset int64, data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeOffset, s.writeData = offset, data
}

// addMissingBytes copies the WRITE in progress into those of pages that may lack it.
// A store to a mapping can have made such a page dirty, and its writeback would undo the WRITE.
func (s *invalidationState) addMissingBytes(offset int64, pages []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	overlap := content.Range{Start: max(offset, s.writeOffset), End: min(offset+int64(len(pages)), s.writeOffset+int64(len(s.writeData)))}
	if overlap.Start >= overlap.End {
		return
	}
	for _, missing := range slices.Concat(s.read.Intersect(overlap), s.earlierRead.Intersect(overlap)) {
		copy(pages[missing.Start-offset:missing.End-offset], s.writeData[missing.Start-s.writeOffset:])
	}
}

// recordRead precedes a READ that fills the page cache.
func (s *invalidationState) recordRead(read content.Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.mayOverlapWrite || s.hadDirectReader {
		s.read = s.read.Add(read)
	}
	if len(s.read) > maxReadRangeCount {
		s.read = content.RangeSet{{Start: s.read[0].Start, End: s.read[len(s.read)-1].End}}
	}
}

// mayLackWrite reports whether the kernel may have pages without the bytes of a WRITE that was just applied.
func (s *invalidationState) mayLackWrite(written content.Range) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.read.Intersect(written))+len(s.earlierRead.Intersect(written)) > 0
}

func (s *invalidationState) finishWrite() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.mayOverlapWrite, s.read, s.earlierRead, s.writeData = s.activeCount > 0, nil, nil, nil
}
