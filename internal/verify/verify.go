// Package verify checks a delivered tree through a mount: the checksums of every
// file, and every frame sequence for missing and empty frames.
package verify

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mountcontrol"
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
}

type checker struct {
	frames     FrameRange
	onProgress func(fileCount int, byteCount uint64)
	workers    errgroup.Group

	mutex  sync.Mutex
	report Report
}

// CheckTree syncs the file or directory at path, which is inside a mount, and
// checks it. It follows no symbolic link below path. If frames is zero, a
// sequence must have every frame from its first to its last.
func CheckTree(ctx context.Context, path string, frames FrameRange, onProgress func(fileCount int, byteCount uint64)) (*Report, error) {
	if err := mountcontrol.Sync(ctx, path); err != nil {
		return nil, err
	}
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, err
	}
	c := &checker{frames: frames, onProgress: onProgress, report: Report{Problems: []Problem{}}}
	c.workers.SetLimit(concurrentFileCount)
	sequences := sequenceSet{}
	c.checkEntry(ctx, path, sequences)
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
	if c.report.ProblemCount++; c.report.ProblemCount <= maxProblemCount {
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

// checkEntry checks what is at path, and adds a frame to the sequences of its directory.
func (c *checker) checkEntry(ctx context.Context, path string, sequences sequenceSet) {
	switch info, err := os.Lstat(path); {
	case err != nil:
		c.addError(path, err)
	case info.IsDir():
		c.addError(path, c.checkDirectory(ctx, path))
	case info.Mode().IsRegular():
		if sequences.addFile(info.Name()) && info.Size() == 0 {
			c.addProblem(KindEmpty, path, "")
		}
		c.workers.Go(func() error {
			c.checkContent(ctx, path, info.Size())
			return nil
		})
	case sequences.addFile(info.Name()): // A held frame is often a link to another.
		if target, err := os.Stat(path); err != nil {
			c.addProblem(KindMissing, path, err.Error())
		} else if target.Mode().IsRegular() && target.Size() == 0 {
			c.addProblem(KindEmpty, path, "")
		}
	}
}

func (c *checker) checkDirectory(ctx context.Context, path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	sequences := sequenceSet{}
	for ctx.Err() == nil {
		names, err := directory.Readdirnames(listBatchSize)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return err
		}
		for _, name := range names {
			c.checkEntry(ctx, filepath.Join(path, name), sequences)
		}
	}
	c.checkSequences(path, sequences)
	return nil
}

func (c *checker) checkContent(ctx context.Context, path string, size int64) {
	request := &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_VERIFY, Name: []byte(filepath.Base(path))}
	_, err := mountcontrol.Call(ctx, filepath.Dir(path), request)
	c.addError(path, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.FileCount++
	c.report.ByteCount += uint64(size)
	c.onProgress(c.report.FileCount, c.report.ByteCount)
}

func (c *checker) checkSequences(directoryPath string, sequences sequenceSet) {
	for _, sequence := range sequences {
		expected, isSequence := sequence.getExpectedFrames(c.frames)
		if !isSequence {
			continue
		}
		c.report.SequenceCount++
		for name, detail := range sequence.findMissingFrames(expected) {
			c.addProblem(KindMissing, filepath.Join(directoryPath, name), detail)
		}
	}
}
