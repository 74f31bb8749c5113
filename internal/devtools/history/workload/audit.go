package workload

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/devtools/history"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
)

const maxConcurrentAuditReads = 256

// Audit syncs the run's directory and then records a read of everything
// in it. Every client must have stopped, and every fault must have ended.
func Audit(ctx context.Context, options Options) error {
	recorder, err := options.newRecorder(options.getOutputPath("audit"))
	if err != nil {
		return err
	}
	recorder.recordOperation(history.Operation{Kind: history.KindAudit}, func(call) error {
		err = mountcontrol.Sync(ctx, recorder.runDirectory)
		if err == nil {
			err = recorder.readTree(ctx)
		}
		return err
	})
	return errors.Join(err, recorder.closeHistory())
}

func (r *recorder) readTree(ctx context.Context) error {
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentAuditReads)
	err := fs.WalkDir(os.DirFS(r.runDirectory), ".", func(path string, entry fs.DirEntry, err error) error {
		if isAncestor := strings.Count(path, "/") < 2; isAncestor || err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		read, next := readFile, error(nil)
		if entry.IsDir() {
			read, next = readDirectory, fs.SkipDir
		}
		reads.Go(func() error {
			r.recordOperation(history.Operation{Kind: history.KindFinal, Path: path}, read)
			return nil
		})
		return next
	})
	return errors.Join(err, reads.Wait())
}

// readDirectory finds the version of a directory's token, if it has one.
func readDirectory(c call) error {
	if isTree(c.Path) {
		return readStagedTree(c)
	}
	file, err := os.Open(filepath.Join(c.getPath(), tokenFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	return readVersion(c, file, decodeContent)
}
