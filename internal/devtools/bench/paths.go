package bench

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
)

const pathsWriterCount = 128

var pathsWorkloads = map[string]func(*pathsRun, context.Context) error{
	"idle": (*pathsRun).measureIdleMount, "scan": (*pathsRun).measureScans, "copy": (*pathsRun).measureCopies,
	"stage": (*pathsRun).measureStage, "imports": (*pathsRun).measureImports, "playback": (*pathsRun).measurePlayback,
}

// ListPathsWorkloads returns the names that RunPaths accepts.
func ListPathsWorkloads() []string { return slices.Sorted(maps.Keys(pathsWorkloads)) }

// PathsFigure is one measured value.
type PathsFigure struct {
	Work  string  `json:"work"`
	Value float64 `json:"value"`
	Unit  string  `json:"unit"`
}

// PathsReport is the result of RunPaths.
type PathsReport struct {
	Figures []PathsFigure `json:"figures"`
}

func (r *PathsReport) addFigure(work string, value float64, unit string) {
	r.Figures = append(r.Figures, PathsFigure{Work: work, Value: value, Unit: unit})
}

// WriteText prints the report, with tab-separated columns.
func (r *PathsReport) WriteText(writer io.Writer) {
	fmt.Fprintln(writer, "WORK\tFIGURE")
	for _, figure := range r.Figures {
		fmt.Fprintf(writer, "%s\t%.2f %s\n", figure.Work, figure.Value, figure.Unit)
	}
}

// pathsRun is one workload. Its files are saved at the first site.
type pathsRun struct {
	*PathsReport
	target Target
	root   string // Relative to each client's directory.
}

// RunPaths runs the named workloads in turn. Each is one program that walks paths or reads many
// small files, and so is closed-loop. The second site of target is the remote one.
func RunPaths(ctx context.Context, target Target, names []string) (*PathsReport, error) {
	if len(target.Sites) < 2 || slices.ContainsFunc(names, func(name string) bool { return pathsWorkloads[name] == nil }) {
		return nil, core.Errorf(core.KindInvalid, "got %d sites and workloads %v, expected at least 2 sites and some of %v",
			len(target.Sites), names, ListPathsWorkloads())
	}
	report := &PathsReport{}
	for _, name := range names {
		run := &pathsRun{PathsReport: report, target: target, root: fmt.Sprintf("paths-%016x", rand.Uint64())}
		ctx, cancel := context.WithTimeout(ctx, coldTimeout)
		err := pathsWorkloads[name](run, ctx)
		cancel()
		if err != nil {
			return nil, fmt.Errorf("workload %s: %w", name, err)
		}
	}
	return report, nil
}

func (r *pathsRun) getWriterPath(name string) string {
	return r.target.Sites[0].GetPath(0, filepath.Join(r.root, name))
}

// getLocalPath returns the path of name at another client of the writer's site, if there is one.
func (r *pathsRun) getLocalPath(name string) string {
	return r.target.Sites[0].GetPath(1, filepath.Join(r.root, name))
}

func (r *pathsRun) getRemotePath(name string) string {
	return r.target.Sites[1].GetPath(0, filepath.Join(r.root, name))
}

func (r *pathsRun) newHeader(name string, size int64) contentHeader {
	return contentHeader{RunID: xxhash.Sum64String(r.root), FileID: xxhash.Sum64String(name), Generation: 1, Size: size}
}

func (r *pathsRun) generateFiles(ctx context.Context, sizesByName map[string]int64) error {
	return r.saveFiles(ctx, slices.Collect(maps.Keys(sizesByName)), func(name string) error {
		_, err := writeContent(r.getWriterPath(name), r.newHeader(name, sizesByName[name]))
		return err
	})
}

// saveFiles creates the directories of names, calls saveFile for each, and waits until they are idle.
func (r *pathsRun) saveFiles(ctx context.Context, names []string, saveFile func(name string) error) error {
	ownersByPath := map[string]int{}
	for _, name := range names {
		ownersByPath[filepath.Join(r.root, filepath.Dir(name))] = 0
	}
	writer := Target{Sites: []Site{{Directories: r.target.Sites[0].Directories[:1]}}} // The other clients stay cold.
	if err := writer.createTrees(ctx, ownersByPath); err != nil {
		return err
	}
	if err := runForEachName(ctx, names, pathsWriterCount, saveFile); err != nil {
		return err
	}
	return core.Sleep(ctx, fsclient.MinIdleDuration+time.Second)
}

func runForEachName(ctx context.Context, names []string, threadCount int, action func(name string) error) error {
	threads, ctx := errgroup.WithContext(ctx)
	threads.SetLimit(threadCount)
	for _, name := range names {
		threads.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return action(name)
		})
	}
	return threads.Wait()
}

// timeProgram returns the output of a program, and how long it ran.
func timeProgram(ctx context.Context, name string, arguments ...string) (string, time.Duration, error) {
	startTime := time.Now()
	output, err := exec.CommandContext(ctx, name, arguments...).CombinedOutput()
	if err != nil {
		return "", 0, fmt.Errorf("run %s: %w: %.1000s", name, err, output)
	}
	return string(output), time.Since(startTime), nil
}
