package placement

import (
	"bytes"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxListedCount bounds every list of example files in a report.
const maxListedCount = 100

// problemSource is the check that found a problem. Only the same check can clear it.
type problemSource int

const (
	sourcePlan problemSource = iota
	sourceSiteAudit
	sourceBucketAudit
)

type problemKey struct {
	inode  core.InodeID
	source problemSource
}

// problemSet is a bounded sample of the files whose last attempt failed.
type problemSet struct {
	mutex    sync.Mutex
	problems map[problemKey]error
}

var problemLogLimit = rate.Sometimes{Interval: 10 * time.Second}

func newFileProblem(f *file, err error) *pb.FileProblem {
	return &pb.FileProblem{Path: []byte(f.path), Reason: formatReason(err)}
}

func formatReason(err error) string { return strings.ToValidUTF8(err.Error(), "?") }

// setProblem records err for f, or removes what source has recorded if err is nil.
func (s *problemSet) setProblem(f *file, source problemSource, err error) {
	key := problemKey{core.InodeID(f.inode.GetId()), source}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.problems, key)
	if err == nil || core.GetKind(err) == core.KindCanceled {
		return
	}
	failures.Inc()
	problemLogLimit.Do(func() { slog.Warn("placement objective is not met; it will be retried", "path", f.path, "error", err) })
	if s.problems == nil {
		s.problems = map[problemKey]error{}
	}
	// A loss also stops the archive, so other problems must not displace the first.
	if len(s.problems) < maxListedCount || errors.Is(err, errObjectLost) && !s.containsLoss() {
		s.problems[key] = err
	}
}

// hasLostObject reports whether a problem is the loss of an archived chunk.
func (s *problemSet) hasLostObject() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.containsLoss()
}

func (s *problemSet) containsLoss() bool {
	for _, err := range s.problems {
		if errors.Is(err, errObjectLost) {
			return true
		}
	}
	return false
}

func (s *problemSet) getReason(inode uint64) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, err := range s.problems {
		if key.inode == core.InodeID(inode) {
			return formatReason(err)
		}
	}
	return ""
}

// visitProblems calls visit for each problem with the current state of its file, and forgets those of removed files.
func (r *reconciler) visitProblems(visit func(*file, problemSource, error)) error {
	r.problems.mutex.Lock()
	problems := maps.Clone(r.problems.problems)
	r.problems.mutex.Unlock()
	for key, cause := range problems {
		switch f, err := r.loadFile(key.inode); {
		case err != nil:
			return err
		case f != nil:
			visit(f, key.source, cause)
		default:
			r.problems.mutex.Lock()
			delete(r.problems.problems, key)
			r.problems.mutex.Unlock()
		}
	}
	return nil
}

// listProblems returns the problems ordered by path.
func (r *reconciler) listProblems() (reports []*pb.FileProblem, err error) {
	err = r.visitProblems(func(f *file, _ problemSource, cause error) { reports = append(reports, newFileProblem(f, cause)) })
	slices.SortFunc(reports, func(left, right *pb.FileProblem) int { return bytes.Compare(left.GetPath(), right.GetPath()) })
	return reports, err
}

// endBackoffs makes every stored retry due.
func (r *reconciler) endBackoffs() {
	r.isRetryDue.Store(true)
	r.isAuditRetryDue.Store(true)
}

// retryProblems ends the backoff of failed work, because a missing location may have become reachable.
func (r *reconciler) retryProblems() error {
	r.endBackoffs()
	return r.visitProblems(func(f *file, source problemSource, _ error) {
		if source == sourcePlan {
			r.scheduleVisit(tableRetry, getRetrySecond(0), f, 0)
			return
		}
		audit := newDirectoryTask(f.getTaskDirectory())
		audit.CheckBucket = source == sourceBucketAudit
		r.store.scheduleTask(tableAudit, getRetrySecond(0), audit)
	})
}
