package sequence

import (
	"cmp"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// MaxSmallFileSize is the size of the largest file that an Explorer follows or fetches.
	MaxSmallFileSize = 1 << 20
	// initialCredit is added to the bytes read, so that fetching starts with the first file.
	initialCredit = 1 << 20
	// listingCost is the number of bytes charged for one listing. It ends the search of a tree that has no similar files.
	listingCost = 4 << 10
	// maxAncestorCount is how far above the directory of the latest read the search goes.
	maxAncestorCount = 3
	// Up to maxPartCount subdirectories, such as those of one asset, count as parts of the directory read.
	maxPartCount = 4
	// activeDuration is how long an exploration outlasts its latest slow read, or read of a file that it fetched.
	activeDuration = 3 * time.Second
	// maxExploredCount bounds the directories and files in memory. At that count the exploration ends.
	maxExploredCount = 1 << 16
)

// File is a regular file in a Listing.
type File struct {
	Name string
	Size int64
}

// Listing is the start of a directory.
type Listing struct {
	Parent         core.InodeID // Zero if unknown.
	Subdirectories []core.InodeID
	Files          []File
}

// Tree is the namespace that an Explorer fetches from. Failures give empty results.
type Tree interface {
	// ListDirectory returns the first entries of directory.
	ListDirectory(directory core.InodeID) Listing
	// FetchFiles starts fetching the named files of directory.
	FetchFiles(directory core.InodeID, names []string)
}

// Explorer fetches ahead of programs that read many small files of a tree in an order that only
// their contents give, such as USD layers and Python modules. After a slow read it fetches the
// files with the extensions read so far: those in the directories read, then those nearest to them.
// It limits the bytes that were fetched and not read to twice those that were read. The nearby
// directories get only 3/4 of that, so that a wrong guess leaves credit for the next directory read.
// It is safe for concurrent use, and its methods never block.
type Explorer struct {
	tree Tree

	mutex   sync.Mutex
	current *exploration
}

type exploration struct {
	expiryTime             time.Time
	extensions             map[string]bool
	listings               map[core.InodeID]*Listing // Without the files that were fetched.
	isUnreadByFile         map[fileKey]bool          // Has each file that was read or fetched.
	readDirectories        []core.InodeID            // Of the reads that have not been followed yet.
	latestDirectory        core.InodeID
	readBytes, unreadBytes int64
	isRunning              bool

	// The breadth-first search of nearby directories.
	queue    []core.InodeID
	searched map[core.InodeID]bool
}

type fileKey struct {
	directory core.InodeID
	name      string
}

// NewExplorer returns an Explorer that is inactive until RecordSlowRead.
func NewExplorer(tree Tree) *Explorer { return &Explorer{tree: tree} }

// IsExplorable excludes large files, and names such as "beauty.1001.exr", which a Predictor follows.
func IsExplorable(file File) bool {
	const minFrameDigitCount = 3
	if file.Size == 0 || file.Size > MaxSmallFileSize {
		return false
	}
	frame, isNumbered := ParseFrame(file.Name)
	return !isNumbered || frame.DigitCount < minFrameDigitCount || frame.Prefix != "" && path.Ext(frame.Prefix) != "."
}

// RecordSlowRead follows RecordRead if that read has waited for another site.
func (e *Explorer) RecordSlowRead(directory core.InodeID, file File) {
	e.mutex.Lock()
	if !e.isActive() {
		e.current = &exploration{extensions: map[string]bool{}, listings: map[core.InodeID]*Listing{}, isUnreadByFile: map[fileKey]bool{}}
	}
	e.current.expiryTime = time.Now().Add(activeDuration)
	e.mutex.Unlock()
	e.RecordRead(directory, file)
}

func (e *Explorer) isActive() bool {
	if e.current != nil && (time.Now().After(e.current.expiryTime) || len(e.current.listings)+len(e.current.isUnreadByFile) > maxExploredCount) {
		e.current = nil
	}
	return e.current != nil
}

// RecordRead reports that most of an explorable file is being read.
func (e *Explorer) RecordRead(directory core.InodeID, file File) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isActive() {
		return
	}
	current, key := e.current, fileKey{directory, file.Name}
	if isUnread, isKnown := current.isUnreadByFile[key]; isUnread {
		current.unreadBytes -= file.Size
		current.expiryTime = time.Now().Add(activeDuration)
	} else if isKnown {
		return
	}
	current.readBytes += file.Size
	current.isUnreadByFile[key], current.latestDirectory = false, directory
	if extension := path.Ext(file.Name); !current.extensions[extension] {
		current.extensions[extension], current.searched, current.queue = true, map[core.InodeID]bool{}, nil
	}
	if !slices.Contains(current.readDirectories, directory) {
		current.readDirectories = append(current.readDirectories, directory)
	}
	if !current.isRunning {
		current.isRunning = true
		go e.exploreTree(current)
	}
}

// exploreTree runs until the credit or the tree is exhausted. It and its callees release the mutex for I/O.
func (e *Explorer) exploreTree(current *exploration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for e.current == current {
		credit := 2 * (current.readBytes + initialCredit)
		searchCredit := credit * 3 / 4
		if len(current.readDirectories) > 0 {
			directory := current.readDirectories[0]
			current.readDirectories = current.readDirectories[1:]
			e.fetchDirectory(current, directory, credit)
			if subdirectories := current.listings[directory].Subdirectories; len(subdirectories) <= maxPartCount {
				for _, subdirectory := range subdirectories {
					e.fetchDirectory(current, subdirectory, credit)
				}
			}
		} else if current.unreadBytes >= searchCredit || !e.searchNextDirectory(current, searchCredit) {
			break
		}
	}
	current.isRunning = false
}

// searchNextDirectory reports whether the search can continue.
func (e *Explorer) searchNextDirectory(current *exploration, maxUnreadBytes int64) bool {
	ancestor := current.latestDirectory
	for count := 0; len(current.queue) == 0; count++ {
		if ancestor == 0 || count > maxAncestorCount {
			return false
		}
		if !current.searched[ancestor] {
			current.queue = append(current.queue, ancestor)
		}
		ancestor = e.getListing(current, ancestor).Parent
	}
	directory := current.queue[0]
	if !e.fetchDirectory(current, directory, maxUnreadBytes) {
		return len(current.readDirectories) > 0
	}
	if len(current.queue) > 0 { // A new extension may have restarted the search.
		if !current.searched[directory] {
			current.queue = append(current.queue, current.listings[directory].Subdirectories...)
		}
		current.searched[directory], current.queue = true, current.queue[1:]
	}
	return true
}

func (e *Explorer) getListing(current *exploration, directory core.InodeID) *Listing {
	if current.listings[directory] == nil {
		e.mutex.Unlock()
		listing := e.tree.ListDirectory(directory)
		listing.Files = slices.Clone(slices.DeleteFunc(listing.Files, func(file File) bool { return !IsExplorable(file) }))
		slices.SortFunc(listing.Files, func(a, b File) int { return cmp.Compare(a.Size, b.Size) }) // Each file saves one round trip.
		e.mutex.Lock()
		current.listings[directory] = &listing
		current.unreadBytes += listingCost
	}
	return current.listings[directory]
}

// fetchDirectory reports whether maxUnreadBytes allowed all files with the extensions read.
func (e *Explorer) fetchDirectory(current *exploration, directory core.InodeID, maxUnreadBytes int64) (isComplete bool) {
	var names []string
	listing, isComplete := e.getListing(current, directory), true
	listing.Files = slices.DeleteFunc(listing.Files, func(file File) bool {
		key := fileKey{directory, file.Name}
		if _, isKnown := current.isUnreadByFile[key]; isKnown || !current.extensions[path.Ext(file.Name)] {
			return isKnown
		}
		if current.unreadBytes+file.Size > maxUnreadBytes {
			isComplete = false
			return false
		}
		current.unreadBytes += file.Size
		current.isUnreadByFile[key], names = true, append(names, file.Name)
		return true
	})
	if len(names) > 0 {
		go e.tree.FetchFiles(directory, names)
	}
	return isComplete
}
