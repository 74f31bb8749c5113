package workload

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devtools/history"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
)

const (
	// sealedDirectory is sealed, except while its host saves releaseName there.
	sealedDirectory = "sealed"
	releaseName     = "release"
	sealedDuration  = 3 * time.Second
)

func newSealOperation(kind history.Kind, host int) history.Operation {
	return newOperation(kind, host, sealedDirectory, "")
}

// replaceRelease unseals the host's directory, saves a new version of its file, and seals it again.
func (c *client) replaceRelease(ctx context.Context) {
	if c.recordSealCommand(history.KindUnseal, "unseal") && c.recordSave(newOperation(history.KindSave, c.index, sealedDirectory, releaseName)) &&
		c.recordSealCommand(history.KindSeal, "seal", "--cache-timeout="+core.MinSealCacheTimeout.String()) {
		_ = core.Sleep(ctx, sealedDuration) // The caller checks ctx.
	}
}

// recordSealCommand has the mount run a command, and reports whether it succeeded.
func (c *client) recordSealCommand(kind history.Kind, arguments ...string) bool {
	return c.recordOperation(newSealOperation(kind, c.index), func(operation call) error {
		return runMountedCommand(operation.getPath(), arguments...)
	}).Outcome == history.OutcomeOK
}

func runMountedCommand(directory string, arguments ...string) error {
	var stderr bytes.Buffer
	exitCode, err := (&mountcontrol.Path{Directory: directory}).RunCommand(context.Background(), arguments, io.Discard, &stderr)
	if err == nil && exitCode != 0 {
		return fmt.Errorf("%s exited with %d: %s", arguments[0], exitCode, &stderr)
	}
	return err
}

// readRelease keeps the kernel's cache of a sealed tree in use. A stat shows what it has cached.
func (c *client) readRelease() {
	read := newOperation(history.KindRead, c.chooseHost(), sealedDirectory, releaseName)
	if rand.N(2) == 0 {
		c.recordRead(read)
		return
	}
	read.Kind = history.KindStat
	c.pathLocks.tryRun(read.Path, func() { c.recordOperation(read, statFile) })
}

func (c *client) probeSeal() {
	if host := c.chooseHost(); c.isHostReady(host) {
		c.recordOperation(newSealOperation(history.KindSealProbe, host), func(operation call) error {
			return convertToRefusal(os.Chtimes(operation.getPath(), time.Now(), time.Now()), unix.EROFS)
		})
	}
}
