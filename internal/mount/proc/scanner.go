package proc

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// maxUncachedCount is the size of the largest descriptor table that every search reads again.
	maxUncachedCount = 128
	// indexLifetimeFactor is the lifetime of an index as a multiple of the time that it took
	// to build. So a process that closes many files spends at most 5% of its time on scans.
	indexLifetimeFactor = 20
	// recheckedCount is how many of the lowest numbers, and of the lowest free ones, a search checks
	// in addition to a cached index. Those are the numbers that dup2 and dup usually assign.
	recheckedCount = 12
	// maxInstallDelay is how long after its OPEN or CREATE a descriptor may still be missing from its table.
	maxInstallDelay = time.Second
)

// Scanner finds descriptors. The zero value is ready, and safe for concurrent use.
//
// It keeps an index of each large descriptor table for a short time, so that closing n files costs
// O(n). An index only suggests candidates: an outdated one can hide a descriptor, but never invents one.
type Scanner struct {
	mutex            sync.Mutex // Also guards the indexes.
	indexesByProcess map[uint32]*tableIndex
}

type tableIndex struct {
	startTime, expiryTime time.Time
	numbersByFile         map[FileID][]int
	freeNumbers           []int // Ascending. All numbers from endNumber on are free too.
	endNumber             int
}

// recordDescriptor takes the result of identifyFile.
func (i *tableIndex) recordDescriptor(number int, file FileID) {
	position, wasFree := slices.BinarySearch(i.freeNumbers, number)
	isFree := file == FileID{}
	switch {
	case isFree && !wasFree:
		i.freeNumbers = slices.Insert(i.freeNumbers, position, number)
	case !isFree && wasFree:
		i.freeNumbers = slices.Delete(i.freeNumbers, position, position+1)
	}
	if position, isKnown := slices.BinarySearch(i.numbersByFile[file], number); !isFree && !isKnown {
		i.numbersByFile[file] = slices.Insert(i.numbersByFile[file], position, number)
	}
}

// listCandidates returns the numbers that file is likely to have.
func (i *tableIndex) listCandidates(file FileID) []int {
	for ; len(i.freeNumbers) < recheckedCount; i.endNumber++ {
		i.freeNumbers = append(i.freeNumbers, i.endNumber)
	}
	candidates := slices.Concat(i.numbersByFile[file], i.freeNumbers[:recheckedCount])
	for number := range recheckedCount {
		candidates = append(candidates, number)
	}
	slices.Sort(candidates)
	return slices.Compact(candidates)
}

// FindWriteDescriptors returns the descriptors of owner that have target open
// for writing. It uses no index that began before openTime plus maxInstallDelay. It may block.
func (s *Scanner) FindWriteDescriptors(owner Status, target Target, openTime time.Time) []Descriptor {
	if owner.IsExiting {
		return nil
	}
	t, startTime := newTable(owner), time.Now()
	index, numbers := s.findIndex(owner.Process, target.FileID, openTime)
	var files []FileID
	for _, number := range numbers {
		files = append(files, t.identifyFile(number))
	}
	if index == nil {
		numbers, files = t.listFiles()
	}
	var descriptors []Descriptor
	for position, number := range numbers {
		if files[position] != target.FileID {
			continue
		}
		if descriptor, matches := t.matchDescriptor(number, target); matches {
			descriptors = append(descriptors, descriptor)
		}
	}
	if index == nil && len(numbers) <= maxUncachedCount {
		return descriptors
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index == nil {
		index = s.addIndexLocked(owner.Process, numbers, startTime)
	}
	for position, number := range numbers {
		index.recordDescriptor(number, files[position])
	}
	return descriptors
}

// findIndex returns nil if process has no valid index.
func (s *Scanner) findIndex(process uint32, file FileID, openTime time.Time) (index *tableIndex, candidates []int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index = s.indexesByProcess[process]
	// A scan that began before the descriptor was installed can miss it, and still find a later copy.
	if index == nil || index.startTime.Sub(openTime) < maxInstallDelay || time.Now().After(index.expiryTime) {
		return nil, nil
	}
	return index, index.listCandidates(file)
}

// addIndexLocked returns an index that has no files yet. usedNumbers ascend.
func (s *Scanner) addIndexLocked(process uint32, usedNumbers []int, startTime time.Time) *tableIndex {
	now := time.Now()
	index := &tableIndex{startTime: startTime, expiryTime: now.Add(indexLifetimeFactor * now.Sub(startTime)), numbersByFile: map[FileID][]int{}}
	for _, used := range usedNumbers {
		for number := index.endNumber; number < used && len(index.freeNumbers) < len(usedNumbers); number++ {
			index.freeNumbers = append(index.freeNumbers, number)
		}
		index.endNumber = used + 1
	}
	if s.indexesByProcess == nil {
		s.indexesByProcess = map[uint32]*tableIndex{}
	}
	maps.DeleteFunc(s.indexesByProcess, func(_ uint32, other *tableIndex) bool { return now.After(other.expiryTime) })
	s.indexesByProcess[process] = index
	return index
}
