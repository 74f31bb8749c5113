package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// deepDirectory puts its files at depth 9, counting the run's root.
	deepDirectory   = "shows/kestrel/sq010/sh0100/lighting/renders/v003"
	idleDuration    = 1500 * time.Millisecond // Longer than a lease and than the kernel's caches.
	idleSampleCount = 5
)

// copyScript prints the median seconds of one copy.
const copyScript = `
import os, shutil, statistics, sys, timeit
source, destination = sys.argv[1:]
print(statistics.median(timeit.timeit(lambda: shutil.copy2(f"{source}/{name}", destination), number=1) for name in sorted(os.listdir(source))))
`

func (r *pathsRun) measureIdleMount(ctx context.Context) error {
	const name, size = deepDirectory + "/shot.json", 2000
	if err := r.generateFiles(ctx, map[string]int64{name: size}); err != nil {
		return err
	}
	path := r.getLocalPath(name)
	if err := r.measureAfterIdling(ctx, "stat at depth 9, idle mount", func() error {
		_, err := os.Stat(path)
		return err
	}); err != nil {
		return err
	}
	return r.measureAfterIdling(ctx, "write and rename a manifest, idle mount", func() error {
		if _, err := writeContent(path+".tmp", r.newHeader(name, size)); err != nil {
			return err
		}
		return os.Rename(path+".tmp", path)
	})
}

func (r *pathsRun) measureAfterIdling(ctx context.Context, work string, operation func() error) error {
	latencies := latencyRecorder{timeout: coldTimeout}
	for range idleSampleCount {
		if err := core.Sleep(ctx, idleDuration); err != nil {
			return err
		}
		startTime := time.Now()
		if err := operation(); err != nil {
			return err
		}
		latencies.recordSample(time.Since(startTime), nil)
	}
	r.addFigure(work, latencies.buildSummary().P50Milliseconds, "ms")
	return nil
}

func (r *pathsRun) measureScans(ctx context.Context) error {
	const shotCount, frameCount, size = 100, 240, 1234
	sizesByName := map[string]int64{}
	for index := range shotCount * frameCount {
		sizesByName[fmt.Sprintf("sh%03d/beauty.%04d.exr", index/frameCount, index%frameCount)] = size
	}
	if err := r.generateFiles(ctx, sizesByName); err != nil {
		return err
	}
	// Each scan has a mount that has not seen the files.
	for _, command := range [][]string{{"du", "-ab", r.getLocalPath("")}, {"ls", "-lR", r.getRemotePath("")}} {
		output, duration, err := timeProgram(ctx, command[0], command[1:]...)
		if err != nil {
			return err
		}
		fileCount := 0
		for line := range strings.Lines(output) {
			if strings.HasSuffix(line, ".exr\n") && strings.Contains(line, strconv.Itoa(size)) {
				fileCount++
			}
		}
		if fileCount != len(sizesByName) {
			return fmt.Errorf("%s listed %d files of %d bytes, expected %d", command[0], fileCount, size, len(sizesByName))
		}
		r.addFigure(fmt.Sprintf("%s %s of %d files", command[0], command[1], fileCount), duration.Seconds(), "s")
	}
	return nil
}

func (r *pathsRun) measureCopies(ctx context.Context) error {
	const frameCount, size = 12, 200_000
	sizesByName := map[string]int64{}
	for index := range frameCount {
		sizesByName[fmt.Sprintf("%s/beauty.%04d.exr", deepDirectory, index)] = size
	}
	if err := r.generateFiles(ctx, sizesByName); err != nil {
		return err
	}
	for owner, kind := range []string{"own", "remote"} {
		destination := deepDirectory + "-" + kind
		if err := r.target.createDirectories(ctx, map[string]int{filepath.Join(r.root, destination): owner}); err != nil {
			return err
		}
		output, _, err := timeProgram(ctx, "python3", "-c", copyScript, r.getLocalPath(deepDirectory), r.getLocalPath(destination))
		if err != nil {
			return err
		}
		seconds, err := strconv.ParseFloat(strings.TrimSpace(output), 64)
		if err != nil {
			return err
		}
		for name := range sizesByName {
			if _, err := verifyContent(r.getWriterPath(filepath.Join(destination, filepath.Base(name))), r.newHeader(name, size)); err != nil {
				return err
			}
		}
		r.addFigure("shutil.copy2 of 200 KB, "+kind+" directory", seconds*1000, "ms")
	}
	return nil
}
