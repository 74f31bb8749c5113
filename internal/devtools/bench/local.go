package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

const (
	localThreadCount = 16
	maxLargeFileSize = 4 << 30 // The content is held in memory.
)

// LocalOptions configure the workload that measures one client's warm operations.
type LocalOptions struct {
	Duration      time.Duration `json:"duration_nanoseconds"` // Of each row.
	Warmup        time.Duration `json:"warmup_nanoseconds"`
	LargeFileSize config.Size   `json:"large_file_size"`
}

// NewLocalOptions returns the defaults.
func NewLocalOptions() LocalOptions {
	return LocalOptions{Duration: 2 * time.Second, Warmup: 8 * time.Second, LargeFileSize: 128 << 20}
}

// Validate returns an error of core.KindInvalid if a field is out of range.
func (o LocalOptions) Validate() error {
	if o.Duration <= 0 || o.LargeFileSize < contentHeaderSize || o.LargeFileSize > maxLargeFileSize {
		return core.Errorf(core.KindInvalid, "duration %v must be positive, and size %d between %d and %d",
			o.Duration, o.LargeFileSize, contentHeaderSize, maxLargeFileSize)
	}
	return nil
}

// LocalRow is the closed-loop rate of one operation.
type LocalRow struct {
	Operation        string  `json:"operation"`
	ThreadCount      int     `json:"thread_count"`
	PerSecond        float64 `json:"per_second"`
	MeanMicroseconds float64 `json:"mean_microseconds"`
}

// LocalReport is the result of RunLocal.
type LocalReport struct {
	LocalOptions
	Rows                []LocalRow `json:"rows"`
	ReadBytesPerSecond  float64    `json:"read_bytes_per_second"`
	WriteBytesPerSecond float64    `json:"write_bytes_per_second"`
	SaveBytesPerSecond  float64    `json:"save_bytes_per_second"` // The writes and the close.
}

// RunLocal measures the first client of target, and removes the files that it made.
func RunLocal(ctx context.Context, target Target, options LocalOptions) (report LocalReport, err error) {
	runID := rand.Uint64()
	root := target.Sites[0].GetPath(0, fmt.Sprintf("local-%016x", runID))
	defer func() { err = errors.Join(err, os.RemoveAll(root)) }()
	report.LocalOptions = options
	files, err := createSmallFiles(filepath.Join(root, "2/3/4/5/6/7"), runID)
	if err != nil {
		return report, err
	}
	defer files.directory.Close()
	if err := report.measureSmallFiles(ctx, files); err != nil {
		return report, err
	}
	err = report.measureLargeFile(ctx, newLocalFile(filepath.Join(root, "large"), contentHeader{RunID: runID, Size: int64(options.LargeFileSize)}))
	return report, err
}

// localOperation performs and checks one operation. buffer belongs to the calling thread.
type localOperation func(index int, buffer []byte) error

// measureRate repeats operation on threadCount threads for duration, and returns the operations per second.
func measureRate(ctx context.Context, duration time.Duration, threadCount int, operation localOperation) (float64, error) {
	threads, ctx := errgroup.WithContext(ctx)
	var totalCount atomic.Int64
	startTime := time.Now()
	for range threadCount {
		threads.Go(func() (err error) {
			buffer, count := make([]byte, maxBlockSize), int64(0)
			for ; err == nil && ctx.Err() == nil && (count == 0 || time.Since(startTime) < duration); count++ {
				err = operation(rand.N(smallFileCount), buffer)
			}
			totalCount.Add(count)
			return errors.Join(err, ctx.Err())
		})
	}
	err := threads.Wait()
	return float64(totalCount.Load()) / time.Since(startTime).Seconds(), err
}

func (r *LocalReport) measureSmallFiles(ctx context.Context, files *smallFileSet) error {
	if _, err := measureRate(ctx, r.Warmup, localThreadCount, func(index int, buffer []byte) error {
		return errors.Join(files.readFile(index, buffer), files.statMissingFile(index, buffer))
	}); err != nil {
		return err
	}
	for _, row := range []struct {
		name      string
		operation localOperation
	}{
		{"fstatfs (one FUSE round trip)", files.statFileSystem},
		{"stat", files.statFile},
		{"ENOENT", files.statMissingFile},
		{"open, read 64 KiB, close", files.readFile},
	} {
		for _, threadCount := range []int{1, localThreadCount} {
			rate, err := measureRate(ctx, r.Duration, threadCount, row.operation)
			if err != nil {
				return fmt.Errorf("%s: %w", row.name, err)
			}
			r.Rows = append(r.Rows, LocalRow{Operation: row.name, ThreadCount: threadCount, PerSecond: rate, MeanMicroseconds: 1e6 * float64(threadCount) / rate})
		}
	}
	return nil
}

func (r *LocalReport) measureLargeFile(ctx context.Context, file localFile) error {
	size, startTime := float64(len(file.content)), time.Now()
	writeDuration, err := file.writePages()
	if err != nil {
		return err
	}
	r.WriteBytesPerSecond, r.SaveBytesPerSecond = size/writeDuration.Seconds(), size/time.Since(startTime).Seconds()
	if err := file.verifyBytes(make([]byte, maxBlockSize)); err != nil {
		return err
	}
	rate, err := measureRate(ctx, r.Duration, 1, func(_ int, buffer []byte) error { return file.verifyBytes(buffer) })
	r.ReadBytesPerSecond = rate * size
	return err
}

// WriteText prints the report, with tab-separated columns.
func (r *LocalReport) WriteText(writer io.Writer) {
	fmt.Fprintln(writer, "OPERATION AT DEPTH 8\tTHREADS\tPER SECOND\tMEAN (µs)")
	for _, row := range r.Rows {
		fmt.Fprintf(writer, "%s\t%d\t%.0f\t%.1f\n", row.Operation, row.ThreadCount, row.PerSecond, row.MeanMicroseconds)
	}
	fmt.Fprintf(writer, "\nWarm sequential read: %.0f MB/s\nSequential write in 4 KiB calls: %.0f MB/s; with close: %.0f MB/s\n",
		r.ReadBytesPerSecond/1e6, r.WriteBytesPerSecond/1e6, r.SaveBytesPerSecond/1e6)
}
