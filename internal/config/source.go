package config

import (
	"bytes"
	"context"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

// ReloadInterval is the period at which running processes reread the
// configuration, their certificate and the revocation list.
const ReloadInterval = time.Second

// Source supplies the current configuration. It is safe for concurrent use.
type Source struct {
	cluster atomic.Pointer[Cluster]
}

// NewStaticSource returns a Source that changes only through Set.
func NewStaticSource(cluster *Cluster) *Source {
	source := &Source{}
	source.Set(cluster)
	return source
}

// Watch loads the file at path and follows its edits until ctx ends. An edit
// applies once two consecutive reads return it, so that a partly written file is
// not applied. An invalid edit is logged and ignored.
func Watch(ctx context.Context, path string) (*Source, error) {
	appliedContent, err := ReadFile(path, MaxFileSize)
	if err != nil {
		return nil, err
	}
	cluster, err := Parse(appliedContent, path)
	if err != nil {
		return nil, err
	}
	source := NewStaticSource(cluster)
	previousContent := appliedContent
	var changes changeDetector
	go core.RunPeriodically(ctx, ReloadInterval/2, func() {
		if !changes.mayHaveChanged(cluster.Path) {
			return
		}
		content, err := ReadFile(cluster.Path, MaxFileSize)
		if bytes.Equal(content, previousContent) && !bytes.Equal(content, appliedContent) {
			appliedContent = content
			if err == nil {
				err = source.applyContent(content)
			}
			if err != nil {
				slog.Error("keeping the previous configuration", "error", err)
			}
		}
		previousContent = content
	})
	return source, nil
}

// rereadCount polls after a change outlast timestamps with a granularity of 2 s.
const rereadCount = 8

// changeDetector saves the reads of a file whose size grows with the cluster.
type changeDetector struct {
	inode          uint64
	changeTime     syscall.Timespec
	unchangedCount int
}

func (d *changeDetector) mayHaveChanged(path string) bool {
	var status syscall.Stat_t
	if err := syscall.Stat(path, &status); err != nil || status.Ino != d.inode || status.Ctim != d.changeTime {
		*d = changeDetector{inode: status.Ino, changeTime: status.Ctim}
	}
	d.unchangedCount++
	return d.unchangedCount <= rereadCount
}

func (s *Source) applyContent(content []byte) error {
	cluster, err := Parse(content, s.Get().Path)
	if err != nil {
		return err
	}
	s.Set(cluster)
	slog.Info("reloaded the configuration", "path", cluster.Path)
	return nil
}

// Get returns the current configuration, which the caller must not modify. The
// pointer changes only when the configuration does.
func (s *Source) Get() *Cluster { return s.cluster.Load() }

// Set replaces the configuration.
func (s *Source) Set(cluster *Cluster) { s.cluster.Store(cluster) }
