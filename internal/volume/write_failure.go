package volume

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/wan"
)

const writeProbeName = "write-probe"

// writeHealth tells a disk that fails every write, as after a read-only remount, from one failed write.
type writeHealth struct {
	isSuspected atomic.Bool
	failure     atomic.Pointer[error] // Of the latest probe. Nil if it passed.
}

// isDiskFailure excludes a lack of space, which the status reports as such.
func isDiskFailure(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS) || errors.Is(err, os.ErrPermission)
}

// runWriteProbes probes the disk after a failed write, until a probe passes.
func (d *disk) runWriteProbes(ctx context.Context) {
	core.RunPeriodically(ctx, wan.HeartbeatInterval, func() {
		if !d.writes.isSuspected.Swap(false) && d.writes.failure.Load() == nil {
			return
		}
		if err := d.probeWrite(); isDiskFailure(err) {
			d.writes.failure.Store(&err)
		} else {
			d.writes.failure.Store(nil)
		}
	})
}

func (d *disk) probeWrite() error {
	defer d.operations.beginOperation()()
	file, err := os.OpenFile(filepath.Join(d.node.DataDirectory, "chunks", writeProbeName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.Sync(), file.Close(), os.Remove(file.Name()))
}
