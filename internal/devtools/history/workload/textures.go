package workload

import (
	"context"
	"io"
	"path/filepath"

	"github.com/tallowmere/shotfs/internal/devtools/history"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
)

// textureName is a file that each host saves once, and that a client of another site pins.
const textureName = "texture"

func (c *client) newTextureRead() history.Operation {
	host := (c.index + c.options.ClientCount/2) % c.options.ClientCount
	return newOperation(history.KindRead, host, framesDirectory, textureName)
}

// prefetchTexture renews the pin of another host's texture.
func (c *client) prefetchTexture(ctx context.Context) {
	c.textureSave.Do(func() {
		save := newOperation(history.KindSave, c.index, framesDirectory, textureName)
		c.pathLocks.tryRun(save.Path, func() {
			save.Version, save.Size = c.newVersion(), uncodedSize
			c.recordOperation(save, writeFile)
		})
	})
	startTime := history.GetTime()
	located, err := mountcontrol.Locate(ctx, filepath.Join(c.runDirectory, c.newTextureRead().Path))
	if err != nil {
		return
	}
	if exitCode, err := located.RunCommand(ctx, []string{"prefetch", "--pin=10m"}, io.Discard, io.Discard); err == nil && exitCode == 0 {
		c.prefetchTime.Store(int64(startTime))
	}
}

func (c *client) readTexture() {
	read := c.newTextureRead()
	if read.PrefetchTime = history.Time(c.prefetchTime.Load()); read.PrefetchTime != 0 {
		c.recordRead(read)
	}
}
