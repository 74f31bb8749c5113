package bench

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
)

const (
	copySetupThreadCount = 16
	maxCopyFrameSize     = 256 << 20
)

// CopyOptions configure RunCopy.
type CopyOptions struct {
	FrameCount int         `json:"frame_count"`
	FrameSize  config.Size `json:"frame_size"`
	Tools      []string    `json:"tools"`
	Binary     string      `json:"-"` // The shotfs executable.
}

// CopyRow is one run of a command.
type CopyRow struct {
	Command string  `json:"command"`
	Site    string  `json:"site"`
	Seconds float64 `json:"seconds"`
	// LinkPercent is the traffic on all links meanwhile, relative to the frames' size. It needs a dev cluster.
	LinkPercent float64 `json:"link_percent"`
}

// CopyReport is the result of RunCopy.
type CopyReport struct {
	CopyOptions
	Rows []CopyRow `json:"rows"`
}

// getArguments returns the command line of tool, without the source and the destination.
func (o CopyOptions) getArguments(tool string) []string {
	return map[string][]string{
		"cp":     {"cp", "-r"},
		"python": {"python3", "-c", "import shutil, sys; shutil.copytree(*sys.argv[1:])"},
		"rsync":  {"rsync", "-a"},
		"shotfs": {o.Binary, "cp"},
	}[tool]
}

func (o CopyOptions) validate() error {
	for _, tool := range o.Tools {
		if o.getArguments(tool) == nil {
			return core.Errorf(core.KindInvalid, "got tool %q, expected cp, python, rsync or shotfs", tool)
		}
	}
	if o.FrameCount < 1 || o.FrameSize < 1 || o.FrameSize > maxCopyFrameSize {
		return core.Errorf(core.KindInvalid, "got %d frames of %d bytes, expected at least 1, of 1 to %d", o.FrameCount, o.FrameSize, maxCopyFrameSize)
	}
	return nil
}

// visitFrames calls visit concurrently with the name of each frame.
func (o CopyOptions) visitFrames(visit func(name string) error) error {
	var visits errgroup.Group
	visits.SetLimit(copySetupThreadCount)
	for index := range o.FrameCount {
		visits.Go(func() error { return visit(fmt.Sprintf("beauty.%04d.exr", index)) })
	}
	return visits.Wait()
}

// RunCopy saves a sequence at the first site, which owns all directories, and copies it there with each tool.
// It runs `shotfs cp` at every site, and at every site `shotfs rm` on a copy that the first site owns.
func RunCopy(ctx context.Context, target Target, options CopyOptions) (*CopyReport, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	run := copyRun{CopyReport: &CopyReport{CopyOptions: options}, target: target, root: "copy-" + rand.Text()}
	if err := run.saveSource(); err != nil {
		return nil, err
	}
	for _, tool := range options.Tools {
		sites := target.Sites[:1]
		if tool == "shotfs" {
			sites = target.Sites
		}
		for _, site := range sites {
			if err := run.measureTool(ctx, tool, site); err != nil {
				return nil, fmt.Errorf("%s at %s: %w", tool, site.Name, err)
			}
		}
	}
	return run.CopyReport, nil
}

type copyRun struct {
	*CopyReport
	target Target
	root   string
}

func (r copyRun) getDirectory(site Site, name string) string {
	return site.GetPath(0, filepath.Join(r.root, name)) + "/"
}

func (r copyRun) saveSource() error {
	source := r.getDirectory(r.target.Sites[0], "source")
	if err := os.MkdirAll(source, directoryMode); err != nil {
		return err
	}
	return r.visitFrames(func(name string) error {
		data := make([]byte, r.FrameSize)
		_, _ = rand.Read(data) // It never fails.
		return os.WriteFile(source+name, data, fileMode)
	})
}

func (r copyRun) measureTool(ctx context.Context, tool string, site Site) error {
	owner, name := r.target.Sites[0], fmt.Sprint(tool, len(r.Rows))
	newCopyCommand := func(site Site, name string) []string {
		return append(r.getArguments(tool), r.getDirectory(site, "source"), r.getDirectory(site, name))
	}
	if err := r.measureCommand(ctx, "copy with "+tool, site, newCopyCommand(site, name)); err != nil {
		return err
	}
	if err := r.verifyCopy(ctx, r.getDirectory(owner, "source"), r.getDirectory(owner, name)); err != nil || tool != "shotfs" {
		return err
	}
	if err := runProgram(ctx, newCopyCommand(owner, "removed")); err != nil {
		return err
	}
	return r.measureCommand(ctx, "remove with shotfs", site, []string{r.Binary, "rm", r.getDirectory(site, "removed")})
}

func runProgram(ctx context.Context, arguments []string) error {
	if output, err := exec.CommandContext(ctx, arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w: %s", arguments, err, output)
	}
	return nil
}

func (r copyRun) measureCommand(ctx context.Context, label string, site Site, arguments []string) error {
	if err := mountcontrol.Sync(ctx, r.getDirectory(site, "")); err != nil {
		return err
	}
	initialBytes, err := r.countLinkBytes(ctx)
	if err != nil {
		return err
	}
	startTime := time.Now()
	if err := runProgram(ctx, arguments); err != nil {
		return err
	}
	seconds := time.Since(startTime).Seconds()
	finalBytes, err := r.countLinkBytes(ctx)
	r.Rows = append(r.Rows, CopyRow{label, site.Name, seconds, 100 * float64(finalBytes-initialBytes) / float64(r.FrameCount) / float64(r.FrameSize)})
	return err
}

func (r copyRun) countLinkBytes(ctx context.Context) (int64, error) {
	if r.target.DevCluster == nil {
		return 0, nil
	}
	return r.target.DevCluster.CountLinkBytes(ctx)
}

func (r copyRun) verifyCopy(ctx context.Context, source, destination string) error {
	if err := mountcontrol.Sync(ctx, destination); err != nil {
		return err
	}
	return r.visitFrames(func(name string) error {
		expected, err := os.ReadFile(source + name)
		if err != nil {
			return err
		}
		actual, err := os.ReadFile(destination + name)
		if err == nil && !bytes.Equal(expected, actual) {
			return fmt.Errorf("%s differs from %s", destination+name, source+name)
		}
		return err
	})
}

// WriteText prints the report, with tab-separated columns.
func (r *CopyReport) WriteText(writer io.Writer) {
	fmt.Fprintln(writer, "COMMAND\tSITE\tSECONDS\tLINK TRAFFIC")
	for _, row := range r.Rows {
		fmt.Fprintf(writer, "%s\t%s\t%.2f\t%.2f%%\n", row.Command, row.Site, row.Seconds, row.LinkPercent)
	}
	fmt.Fprintf(writer, "\n%d frames of %s. Link traffic includes metadata and heartbeats, and is relative to their total size.\n", r.FrameCount, r.FrameSize)
}
