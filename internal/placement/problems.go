package placement

import (
	"bytes"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxListedCount bounds every list of example files in a report.
const maxListedCount = 100

// problemSet is a bounded sample of the files whose last attempt failed.
type problemSet struct {
	mutex    sync.Mutex
	problems map[uint64]problem
}

type problem struct {
	report *pb.FileProblem
	time   time.Time
}

var problemLogLimit = rate.Sometimes{Interval: 10 * time.Second}

func newFileProblem(f *file, err error) *pb.FileProblem {
	return &pb.FileProblem{Path: []byte(f.path), Reason: string(bytes.ToValidUTF8([]byte(err.Error()), []byte("?")))}
}

// setProblem records err for f, or removes f if err is nil.
func (s *problemSet) setProblem(f *file, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.problems, f.inode.GetId())
	if err == nil || core.GetKind(err) == core.KindCanceled {
		return
	}
	failures.Inc()
	problemLogLimit.Do(func() { slog.Warn("placement objective is not met; it will be retried", "path", f.path, "error", err) })
	if s.problems == nil {
		s.problems = map[uint64]problem{}
	}
	if len(s.problems) < maxListedCount {
		s.problems[f.inode.GetId()] = problem{newFileProblem(f, err), time.Now()}
	}
}

func (s *problemSet) getReason(inode uint64) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.problems[inode].report.GetReason()
}

// listProblems returns the problems ordered by path. One that no retry has renewed belongs to a removed file.
func (s *problemSet) listProblems() []*pb.FileProblem {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.problems, func(_ uint64, p problem) bool { return time.Since(p.time) > 2*maxRetryDelay })
	var reports []*pb.FileProblem
	for _, p := range s.problems {
		reports = append(reports, p.report)
	}
	slices.SortFunc(reports, func(left, right *pb.FileProblem) int { return bytes.Compare(left.GetPath(), right.GetPath()) })
	return reports
}
