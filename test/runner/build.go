package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

const (
	modulePrefix = "github.com/tallowmere/shotfs/"
	buildTags    = "-tags=failpoints"
)

func runCommand(ctx context.Context, directory string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	var stderr bytes.Buffer
	command.Dir, command.Stderr = directory, &stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s%s", strings.Join(arguments, " "), err, output, &stderr)
	}
	return string(output), nil
}

// runCommands runs commands in order, and stops at the first error.
func runCommands(ctx context.Context, commands ...[]string) error {
	for _, arguments := range commands {
		if _, err := runCommand(ctx, "", arguments...); err != nil {
			return err
		}
	}
	return nil
}

// buildJobs builds shotfs into binaryDirectory and the test binary of every package, and returns all jobs.
// With isFullRun it also builds what the tests would build themselves, so that no compiler runs beside a time bound.
func buildJobs(ctx context.Context, binaryDirectory string, isFullRun bool) ([]*job, error) {
	listing, err := runCommand(ctx, "", "go", "list", buildTags, "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}", "./...")
	if err != nil {
		return nil, err
	}
	var racePackages, plainPackages []string
	for directory := range strings.FieldsSeq(strings.ReplaceAll(listing, modulePrefix, "")) {
		if getStage(directory) == stageRace {
			racePackages = append(racePackages, directory)
		} else {
			plainPackages = append(plainPackages, directory)
		}
	}
	binary := filepath.Join(binaryDirectory, "shotfs")
	if err := os.Chmod(binaryDirectory, 0o755); err != nil {
		return nil, err
	}
	if err := os.Setenv("SHOTFS_TEST_BINARY", binary); err != nil {
		return nil, err
	}
	// Concurrent go commands would each compile the dependencies that they share, so only those with different flags overlap.
	var raceJobs, plainJobs []*job
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		raceJobs, err = buildPackages(ctx, racePackages, "-race")
		return err
	})
	group.Go(func() (err error) {
		if err := runCommands(ctx, []string{"go", "build", buildTags, "-buildvcs=false", "-o", binary, "./cmd/shotfs"}); err != nil {
			return err
		}
		if isFullRun {
			group.Go(func() error {
				return runCommands(ctx, []string{"go", "test", buildTags, "-count=1", "-run=^TestEarlierReleasesRun$", "./" + casesPackage})
			})
			group.Go(func() error {
				return runCommands(ctx, []string{"go", "build", "./..."}, []string{"go", "list", "-export", "-test", "./internal/devtools/simulation"})
			})
		}
		plainJobs, err = buildPackages(ctx, plainPackages)
		return err
	})
	if isFullRun {
		group.Go(func() error { return runCommands(ctx, []string{"make", "dist", "DIST_DIRECTORY=bin/dist"}) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	lintJob := &job{name: stageLint, stage: stageLint, command: []string{"make", "lint"}, testCount: 1}
	return slices.Concat(raceJobs, plainJobs, []*job{lintJob}), nil
}

// buildPackages links the test binary of each of directories, and returns their jobs.
func buildPackages(ctx context.Context, directories []string, flags ...string) ([]*job, error) {
	compileCommand := slices.Concat([]string{"go", "list", "-export", "-test", "-f={{/* Only compile. */}}", buildTags}, flags)
	for _, directory := range directories {
		compileCommand = append(compileCommand, "./"+directory)
	}
	if err := runCommands(ctx, compileCommand); err != nil {
		return nil, err
	}
	jobs := make([][]*job, len(directories))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + runtime.NumCPU()/2)
	for index, directory := range directories {
		group.Go(func() error {
			binary, err := filepath.Abs(filepath.Join("bin/test/packages", directory+".test"))
			if err != nil {
				return err
			}
			if err := runCommands(ctx, slices.Concat([]string{"go", "test", "-c", buildTags, "-ldflags=-w", "-o", binary}, flags, []string{"./" + directory})); err != nil {
				return err
			}
			listing, err := runCommand(ctx, directory, binary, "-test.list=^(Test|Fuzz|Example)")
			if err == nil {
				jobs[index], err = createJobs(directory, binary, strings.Fields(listing))
			}
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(jobs...), err
}
