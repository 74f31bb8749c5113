package workload

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/devtools/history"
)

// targetsDirectory, in a host's racesDirectory, has the files to which links refer. An audit reads them through those links.
const targetsDirectory = "targets"

const concurrentRenameCount = 3

// stageAndRename saves a new version of staged in one of this client's directories, as the source of rename.
func (c *client) stageAndRename(directory string, staged content, rename history.Operation, flags uint) {
	staged.Version = c.newVersion()
	stage := newOperation(history.KindStage, c.index, directory, fmt.Sprintf("staged-%d", staged.Version.Time))
	stage.Version, rename.Version, rename.Source = staged.Version, staged.Version, stage.Path
	result := c.recordOperation(stage, func(c call) error { return stageContent(c, staged) })
	if result.Outcome == history.OutcomeOK {
		c.recordRename(rename, flags)
	}
}

// stageContent creates a file, a hard link or a symbolic link. Publishing the last flips a `latest` link.
func stageContent(c call, staged content) error {
	target := filepath.Join("../..", formatPath(c.Host, racesDirectory, targetsDirectory), filepath.Base(c.Path)) // It may move to another host.
	targetPath, temporaryPath := filepath.Join(filepath.Dir(c.getPath()), target), c.getPath()+history.TemporarySuffix
	var createLink func() error
	switch rand.N(4) {
	case 0:
		createLink = func() error { return os.Link(targetPath, temporaryPath) }
	case 1:
		createLink = func() error { return os.Symlink(target, temporaryPath) }
	default:
		return c.saveContent(c.getPath(), os.O_TRUNC, staged)
	}
	if err := c.saveContent(targetPath, os.O_TRUNC, staged); err != nil {
		return err
	}
	c.beginCall()
	if err := createLink(); err != nil {
		return err
	}
	c.beginCall()
	return unix.Rename(temporaryPath, c.getPath()) // It makes the link durable.
}

// renameConcurrently lets several threads of this client compete for one name in one directory.
func (c *client) renameConcurrently() {
	claim := newOperation(history.KindClaim, c.index, racesDirectory, fmt.Sprint("concurrent-", c.newVersion().Time))
	var threads sync.WaitGroup
	for range concurrentRenameCount {
		threads.Go(func() { c.stageAndRename(racesDirectory, content{Size: inlineSize}, claim, unix.RENAME_NOREPLACE) })
	}
	threads.Wait()
}
