// Package verify checks a delivered tree through a mount: the checksums of every
// file, and every frame sequence for missing and empty frames.
package verify

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	concurrentFileCount = 32
	listBatchSize       = 1024
	maxProblemCount     = 100_000
)

// ProblemKind classifies a Problem.
type ProblemKind string

// Kinds of problems.
const (
	KindMissing    ProblemKind = "missing"
	KindEmpty      ProblemKind = "empty"
	KindCorrupt    ProblemKind = "corrupt"
	KindUnreadable ProblemKind = "unreadable"
)

// Problem is a bad or absent file.
type Problem struct {
	Kind   ProblemKind `json:"kind"`
	Path   string      `json:"path"`
	Detail string      `json:"detail,omitempty"`
}

// Report is the result of CheckTree.
type Report struct {
	FileCount     int       `json:"file_count"`
	ByteCount     uint64    `json:"byte_count"`
	SequenceCount int       `json:"sequence_count"`
	ProblemCount  int       `json:"problem_count"`
	Problems      []Problem `json:"problems"` // At most 100,000, ordered by path.
	// UnreachableSite owns an ancestor of the path.
	UnreachableSite string `json:"unreachable_site,omitempty"`
}

type checker struct {
	frames     FrameRange
	onProgress func(fileCount int, byteCount uint64)
	workers    errgroup.Group
	rootPath   string
	// linkedDirectories are the targets outside rootPath that were checked.
	linkedDirectories []string

	mutex  sync.Mutex
	report Report
}

// CheckTree syncs the file or directory at path, which is inside a mount, and
// checks it. It follows symbolic links, except out of every mount. If frames is zero, a
// sequence must have every frame from its first to its last.
func CheckTree(ctx context.Context, path string, frames FrameRange, onProgress func(fileCount int, byteCount uint64)) (*Report, error) {
	unreachableSite, err := mountcontrol.SyncTree(ctx, path)
	if err != nil {
		return nil, err
	}
	path, err = filepath.EvalSymlinks(path)
	if err != nil {
		return nil, err
	}
	info, err := os.Lstat(path)
	if err != nil {
		return nil, err
	}
	c := &checker{rootPath: path, frames: frames, onProgress: onProgress, report: Report{Problems: []Problem{}, UnreachableSite: unreachableSite}}
	c.workers.SetLimit(concurrentFileCount)
	sequences := sequenceSet{}
	c.checkEntry(ctx, path, info, sequences)
	c.checkSequences(filepath.Dir(path), sequences)
	if err := cmp.Or(c.workers.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	if frames.isSet() && c.report.SequenceCount == 0 {
		c.addProblem(KindMissing, path, "no sequence has any of the frames "+frames.String())
	}
	slices.SortFunc(c.report.Problems, func(a, b Problem) int { return cmp.Compare(a.Path, b.Path) })
	return &c.report, nil
}

func (c *checker) addProblem(kind ProblemKind, path, detail string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.ProblemCount++
	if c.report.ProblemCount <= maxProblemCount {
		c.report.Problems = append(c.report.Problems, Problem{Kind: kind, Path: path, Detail: detail})
	}
}

func (c *checker) addError(path string, err error) {
	if core.GetKind(err) == core.KindCorrupt {
		c.addProblem(KindCorrupt, path, err.Error())
	} else if err != nil {
		c.addProblem(KindUnreadable, path, err.Error())
	}
}

// treeContent classifies what a tree holds. That of a directory is the highest of its entries.
type treeContent int

const (
	contentNone treeContent = iota // Only directories and transient files.
	contentFiles
	contentSequence
)

// checkEntry checks the entry at path, and adds a frame to the sequences of its directory.
func (c *checker) checkEntry(ctx context.Context, path string, info fs.FileInfo, sequences sequenceSet) treeContent {
	if info.IsDir() {
		content, err := c.checkDirectory(ctx, path)
		if !errors.Is(err, fs.ErrNotExist) {
			c.addError(path, err)
		}
		return content
	}
	isRequired := sequences.addFile(info.Name(), c.frames)
	if isPassLink(info) {
		if _, _, err := c.followSymlink(ctx, path); errors.Is(err, fs.ErrNotExist) {
			return contentNone
		}
	}
	if info.Mode()&fs.ModeSymlink != 0 {
		if target, err := os.Stat(path); err == nil && target.IsDir() {
			return c.checkLinkedDirectory(ctx, path)
		}
	}
	c.workers.Go(func() error {
		c.checkFile(ctx, path, info, isRequired)
		return nil
	})
	if transientNamePattern.MatchString(info.Name()) {
		return contentNone
	}
	return contentFiles
}

// isPassLink reports whether info is a symbolic link that may stand for a pass: one without a file's extension.
func isPassLink(info fs.FileInfo) bool {
	return info.Mode()&fs.ModeSymlink != 0 && filepath.Ext(info.Name()) == "" && !transientNamePattern.MatchString(info.Name())
}

// followSymlink syncs the symbolic link at path, and returns its target. That is empty if it is outside every mount.
func (c *checker) followSymlink(ctx context.Context, path string) (targetPath string, isInTree bool, err error) {
	if mountcontrol.IsOutsideMounts(ctx, path) {
		return "", false, nil
	}
	// The sync of the tree covers a link to a regular file beside it, as for a held frame.
	target, _ := os.Readlink(path)
	if info, err := os.Lstat(filepath.Join(filepath.Dir(path), target)); err != nil || !info.Mode().IsRegular() || target != filepath.Base(target) {
		if err := mountcontrol.Sync(ctx, path); err != nil {
			return "", false, err
		}
	}
	targetPath, err = filepath.EvalSymlinks(path)
	return targetPath, err == nil && mountcontrol.IsWithin(ctx, targetPath, c.rootPath), err
}

func (c *checker) checkLinkedDirectory(ctx context.Context, path string) treeContent {
	targetPath, isInTree, err := c.followSymlink(ctx, path)
	c.addError(path, err)
	// A link to an ancestor of the tree is no part of the delivery.
	if targetPath == "" || isInTree || slices.Contains(c.linkedDirectories, targetPath) || mountcontrol.IsWithin(ctx, c.rootPath, targetPath) {
		return contentFiles
	}
	c.linkedDirectories = append(c.linkedDirectories, targetPath)
	content, err := c.checkDirectory(ctx, path)
	c.addError(path, err)
	return content
}

// checkFile checks anything but a directory or a link to one.
func (c *checker) checkFile(ctx context.Context, path string, info fs.FileInfo, isRequired bool) {
	var err error
	targetPath, isCheckedElsewhere := path, false
	if info.Mode()&fs.ModeSymlink != 0 {
		targetPath, isCheckedElsewhere, err = c.followSymlink(ctx, path)
	}
	if err == nil && isRequired && targetPath != "" {
		err = mountcontrol.CheckLastSave(ctx, targetPath)
	}
	if err == nil && (isRequired || targetPath != path && targetPath != "") {
		info, err = os.Stat(path) // After CheckLastSave, this is the size of a saved version.
	}
	switch isMissing := errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP); {
	case isMissing && isRequired:
		c.addProblem(KindMissing, path, err.Error())
	case isMissing:
	case err != nil:
		c.addError(path, err)
	case info.Mode().IsRegular():
		if isRequired && info.Size() == 0 {
			c.addProblem(KindEmpty, path, "")
		}
		if targetPath != "" && !isCheckedElsewhere {
			c.checkContent(ctx, path, targetPath, info.Size(), isRequired)
		}
	}
}

// checkDirectory returns contentFiles with an error, because the directory is then not known to be empty.
func (c *checker) checkDirectory(ctx context.Context, path string) (treeContent, error) {
	directory, err := os.Open(path)
	if err != nil {
		return contentFiles, err
	}
	defer directory.Close()
	sequences, content := sequenceSet{}, contentNone
	var emptyPaths []string
	for ctx.Err() == nil {
		// Readdir omits an entry that another task removes or renames during the listing.
		infos, err := directory.Readdir(listBatchSize)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return contentFiles, err
		}
		for _, info := range infos {
			entryPath := filepath.Join(path, info.Name())
			entryContent := c.checkEntry(ctx, entryPath, info, sequences)
			if entryContent == contentNone && (info.IsDir() || isPassLink(info)) && !auxiliaryDirectoryPattern.MatchString(info.Name()) {
				emptyPaths = append(emptyPaths, entryPath)
			}
			content = max(content, entryContent)
		}
	}
	if content == contentSequence {
		for _, emptyPath := range emptyPaths {
			c.addProblem(KindMissing, emptyPath, "the directory has no frames, but one beside it has")
		}
	}
	if c.checkSequences(path, sequences) {
		content = contentSequence
	}
	return content, nil
}

// checkContent skips a file that has been removed since it was listed, unless isRequired.
func (c *checker) checkContent(ctx context.Context, path, targetPath string, size int64, isRequired bool) {
	request := &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_VERIFY, Name: []byte(filepath.Base(targetPath))}
	_, err := mountcontrol.Call(ctx, filepath.Dir(targetPath), request)
	if !isRequired && (core.GetKind(err) == core.KindNotFound || errors.Is(err, fs.ErrNotExist)) {
		return
	}
	c.addError(path, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.FileCount++
	c.report.ByteCount += uint64(size)
	c.onProgress(c.report.FileCount, c.report.ByteCount)
}

func (c *checker) checkSequences(directoryPath string, sequences sequenceSet) (hasSequence bool) {
	for _, sequence := range sequences {
		expected, isSequence := sequence.getExpectedFrames(c.frames)
		if !isSequence {
			continue
		}
		hasSequence = true
		c.report.SequenceCount++
		for name, detail := range sequence.findMissingFrames(expected) {
			c.addProblem(KindMissing, filepath.Join(directoryPath, name), detail)
		}
	}
	return hasSequence
}
