package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	resultFormatVersion = 2
	resultFileSuffix    = ".result.json"
)

// Worker is one process of a run that spans machines. Workers share only their
// options and the file system under test. Each writes a result file for MergeResults.
type Worker struct {
	Site      string    `json:"site"`
	Index     int       `json:"index"`      // Within the site, from 0.
	Count     int       `json:"count"`      // Of the site's workers.
	StartTime time.Time `json:"start_time"` // Of the load. It also identifies the run.
}

// runShare is runOperations for worker's share of perSecond. The times and the indexes of
// its operations are offset by its index, so that the workers do not act in step.
func (s schedule) runShare(ctx context.Context, worker Worker, perSecond float64, operation func(ctx context.Context, index int, scheduledTime time.Time)) {
	if perSecond == 0 {
		return
	}
	// Rounding each share by itself would change the total, and start operations after the end.
	operationCount := (int(math.Round(perSecond*s.duration.Seconds())) + worker.Count - 1 - worker.Index) / worker.Count
	s.duration = time.Duration(float64(operationCount*worker.Count) / perSecond * float64(time.Second))
	s.startTime = s.startTime.Add(time.Duration(float64(worker.Index) / perSecond * float64(time.Second)))
	s.runOperations(ctx, perSecond/float64(worker.Count), func(ctx context.Context, index int, scheduledTime time.Time) {
		operation(ctx, index+worker.Index, scheduledTime)
	})
}

// Report is the outcome of a workload.
type Report interface {
	// WriteText prints the report, with tab-separated columns.
	WriteText(writer io.Writer)
	// CheckResults returns an error if the run had a wrong read or a miss.
	CheckResults() error
}

type resultFile struct {
	Version  int             `json:"version"`
	Workload string          `json:"workload"`
	Worker   Worker          `json:"worker"`
	Result   json.RawMessage `json:"result"`
}

// WriteResult stores the worker's result of workload in outputDirectory.
func (w Worker) WriteResult(outputDirectory, workload string, result any) error {
	encodedResult, err := json.Marshal(result)
	if err != nil {
		return err
	}
	content, err := json.Marshal(resultFile{Version: resultFormatVersion, Workload: workload, Worker: w, Result: encodedResult})
	if err != nil {
		return err
	}
	name := fmt.Sprintf("%s-%s-%d%s", workload, w.Site, w.Index, resultFileSuffix)
	return renameio.WriteFile(filepath.Join(outputDirectory, name), content, fileMode)
}

var mergersByWorkload = map[string]func([]resultFile) (Report, error){}

// registerMerger makes MergeResults call merge with the results of all workers of workload.
func registerMerger[Result any, MergedReport Report](workload string, merge func([]*Result) (MergedReport, error)) {
	mergersByWorkload[workload] = func(files []resultFile) (Report, error) {
		results := make([]*Result, len(files))
		for index, file := range files {
			results[index] = new(Result)
			if err := json.Unmarshal(file.Result, results[index]); err != nil {
				return nil, fmt.Errorf("result of worker %d of site %s: %w", file.Worker.Index, file.Worker.Site, err)
			}
		}
		return merge(results)
	}
}

// MergeResults combines the result files at or below paths. They must be those of all workers of one run.
func MergeResults(paths []string) (report Report, err error) {
	files, err := readResultFiles(paths)
	if err == nil {
		err = checkResultFiles(files)
	}
	if err == nil {
		report, err = mergersByWorkload[files[0].Workload](files)
	}
	if err != nil {
		return nil, core.Errorf(core.KindInvalid, "%w", err)
	}
	return report, nil
}

func readResultFiles(paths []string) (files []resultFile, err error) {
	readFile := func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, resultFileSuffix) {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		var file resultFile
		if err := json.Unmarshal(content, &file); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if file.Version != resultFormatVersion || mergersByWorkload[file.Workload] == nil {
			return fmt.Errorf("%s: this program cannot merge workload %q in format version %d", path, file.Workload, file.Version)
		}
		files = append(files, file)
		return nil
	}
	for _, path := range paths {
		if err := filepath.WalkDir(path, readFile); err != nil {
			return nil, err
		}
	}
	return files, nil
}

func checkResultFiles(files []resultFile) error {
	if len(files) == 0 {
		return fmt.Errorf("found no file named *%s", resultFileSuffix)
	}
	fileCounts := map[Worker]int{}
	for _, file := range files {
		if first := files[0]; file.Workload != first.Workload || !file.Worker.StartTime.Equal(first.Worker.StartTime) {
			return fmt.Errorf("the results are of two runs: %s at %v and %s at %v", first.Workload, first.Worker.StartTime, file.Workload, file.Worker.StartTime)
		}
		fileCounts[Worker{Site: file.Worker.Site, Index: file.Worker.Index}]++
	}
	for _, file := range files {
		for index := range file.Worker.Count {
			if count := fileCounts[Worker{Site: file.Worker.Site, Index: index}]; count != 1 {
				return fmt.Errorf("worker %d of site %s has %d results, expected 1", index, file.Worker.Site, count)
			}
		}
	}
	return nil
}

func (w *WrongReads) addCounts(other WrongReads) {
	*w = WrongReads{Stale: w.Stale + other.Stale, Torn: w.Torn + other.Torn, Dangling: w.Dangling + other.Dangling, First: cmp.Or(w.First, other.First)}
}
