package workload

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devtools/history"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
)

const (
	frameCount      = 4          // Per host.
	evictedFrame    = 0          // Policy evicts it from the site that saved it.
	coldFrame       = frameCount // One more, which only holdColdDescriptor reads.
	sharedFrameName = "frame"
	manifestName    = "latest"
	referenceCount  = 4 // Per manifest.

	inlineSize     = 2 << 10
	uncodedSize    = 100 << 10
	oneChunkSize   = stripe.MinChunkLength
	threeChunkSize = 8<<20 + 1
	// sizeVariation lets the size that stat returns identify a version.
	sizeVariation = 32 << 10

	// burstSize exceeds the inline budget at the peak rate, so most frames of a burst are chunks.
	burstSize           = 8 << 10
	maxBurstConcurrency = 256

	maxHoldDuration = 20 * time.Second
	hotPeriod       = time.Second
	// temporaryPeriod is the interval between a host's files that it later unlinks.
	temporaryPeriod = 4 * time.Second
)

func chooseFrameSize() int {
	size := oneChunkSize
	if percentile := rand.N(100); percentile < 3 {
		size = threeChunkSize
	} else if percentile < 35 {
		size = inlineSize
	} else if percentile < 55 {
		size = uncodedSize
	}
	return size + rand.N(sizeVariation)
}

func writeFile(c call) error {
	return c.saveContent(c.getPath(), os.O_TRUNC, content{Version: c.Version, Size: c.Size})
}

func readFile(c call) error {
	data, err := os.ReadFile(c.getPath())
	if err != nil {
		return err
	}
	if path.Base(path.Dir(c.Path)) == logsDirectory {
		c.Entries, err = decodeLog(data)
		if len(c.Entries) > 0 {
			c.Version = c.Entries[len(c.Entries)-1]
		}
		return err
	}
	if len(data) == 0 && path.Base(c.Path) == counterName {
		return nil // Locking created it.
	}
	decoded, err := decodeContent(data)
	c.Version, c.References = decoded.Version, decoded.References
	return err
}

func statFile(c call) error { return c.recordSize(os.Stat(c.getPath())) }

func (c call) recordSize(info os.FileInfo, err error) error {
	if err == nil {
		c.Size = int(info.Size())
	}
	return err
}

// recordSave reports whether the save succeeded.
func (c *client) recordSave(save history.Operation) bool { return c.recordSaveBy(save, writeFile) }

func (c *client) recordSaveBy(save history.Operation, write func(call) error) (isSaved bool) {
	c.pathLocks.tryRun(save.Path, func() {
		save.Version, save.Size = c.newVersion(), chooseFrameSize()
		isSaved = c.recordOperation(save, write).Outcome == history.OutcomeOK
	})
	return isSaved
}

// recordRead returns the recorded operation, which is empty if this client is using the file.
func (c *client) recordRead(read history.Operation) *history.Operation {
	result := &history.Operation{}
	c.pathLocks.tryRun(read.Path, func() { result = c.recordOperation(read, readFile) })
	return result
}

func (c *client) saveFrame() {
	c.recordSave(newOperation(history.KindSave, c.index, framesDirectory, rand.N(coldFrame+1)))
}

// syncFrame overwrites a frame, and saves it by fsync.
func (c *client) syncFrame() {
	save := newOperation(history.KindSave, c.index, framesDirectory, rand.N(coldFrame+1))
	c.pathLocks.tryRun(save.Path, func() {
		save.Version, save.Size = c.newVersion(), chooseFrameSize()
		c.recordCommit(save, os.O_WRONLY|os.O_TRUNC, func(c call, file *os.File) error {
			return writeDirectly(c, file, content{Version: c.Version, Size: c.Size}.encode())
		}, syncFile)
	})
}

// saveSharedFrame overwrites a file that the whole group overwrites.
func (c *client) saveSharedFrame() {
	if _, host := c.getPeriod(sharedPeriod); c.isHostReady(host) {
		c.recordSave(newOperation(history.KindSave, host, sharedDirectory, sharedFrameName))
	}
}

func (c *client) chooseFrameRead() history.Operation {
	frame := rand.N(frameCount)
	read := newOperation(history.KindRead, c.chooseHost(), framesDirectory, frame)
	read.IsHeld = read.Host == c.index && frame != evictedFrame
	return read
}

// readFrame stats a frame and then opens it.
func (c *client) readFrame() {
	read := c.chooseFrameRead()
	c.pathLocks.tryRun(read.Path, func() {
		stat := read
		stat.Kind = history.KindStat
		c.recordOperation(stat, statFile)
		c.recordOperation(read, readFile)
	})
}

// readHotFrame reads the frame that the clients of all groups read now. At a site
// with more than three mounts, the later ones get it from the earlier ones.
func (c *client) readHotFrame() {
	period, _ := c.getPeriod(hotPeriod)
	c.recordRead(newOperation(history.KindRead, period%c.options.ClientCount, framesDirectory, period/c.options.ClientCount%frameCount))
}

// publishManifest reads frames of any site and publishes their versions by rename.
func (c *client) publishManifest() {
	manifest := content{Size: inlineSize, References: map[string]history.Version{}}
	for range referenceCount {
		if read := c.recordRead(c.chooseFrameRead()); read.Outcome == history.OutcomeOK {
			manifest.References[read.Path] = read.Version
		}
	}
	publish := newOperation(history.KindPublish, c.index, manifestsDirectory, manifestName)
	c.stageAndRename(manifestsDirectory, manifest, publish, 0)
}

// followManifest reads a manifest and then the frames that it names.
func (c *client) followManifest() {
	manifest := c.recordRead(newOperation(history.KindRead, c.chooseHost(), manifestsDirectory, manifestName))
	for framePath := range manifest.References {
		read := history.Operation{Kind: history.KindRead, Path: framePath}
		if _, err := fmt.Sscanf(framePath, "%d/", &read.Host); err == nil {
			c.recordRead(read)
		}
	}
}

// holdWarmDescriptor starts to read a frame that other descriptors read too.
func (c *client) holdWarmDescriptor(ctx context.Context) {
	c.holdDescriptor(ctx, c.chooseFrameRead(), func(c call, file *os.File) error {
		return readVersion(c, io.NewSectionReader(file, 0, entrySize), decodeHeader)
	})
}

// holdColdDescriptor opens a frame that no cache has, so that only its pin keeps it readable.
func (c *client) holdColdDescriptor(ctx context.Context) {
	c.holdDescriptor(ctx, newOperation(history.KindStat, c.chooseHost(), framesDirectory, coldFrame), func(c call, file *os.File) error {
		return c.recordSize(file.Stat())
	})
}

// holdDescriptor opens a frame and calls identify. It reads the whole frame once that has
// probably been overwritten and released. The reread spans the life of the descriptor.
func (c *client) holdDescriptor(ctx context.Context, read history.Operation, identify func(call, *os.File) error) {
	var file *os.File
	c.pathLocks.tryRun(read.Path, func() {
		read = *c.recordOperation(read, func(c call) (err error) {
			file, err = os.Open(c.getPath())
			if err != nil {
				return err
			}
			return identify(c, file)
		})
	})
	defer file.Close()
	if read.Outcome != history.OutcomeOK {
		return
	}
	reread := history.Operation{Kind: history.KindReread, Host: read.Host, Path: read.Path, Previous: read.Version, Size: read.Size}
	c.recordOperation(reread, func(c call) error {
		c.LaterCalls = append(c.LaterCalls, history.Call{Start: history.GetTime(), IsSleep: true})
		_ = core.Sleep(ctx, rand.N(maxHoldDuration))
		c.beginCall()
		if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
			return err
		}
		return readVersion(c, file, decodeContent)
	})
}

func readVersion(c call, reader io.Reader, decode func([]byte) (content, error)) error {
	data, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	decoded, err := decode(data)
	c.Version = decoded.Version
	return err
}

func newTemporaryOperation(kind history.Kind, host, period int) history.Operation {
	operation := newOperation(kind, host, framesDirectory, fmt.Sprint("temporary-", period))
	operation.IsTemporary = true
	return operation
}

// saveAndUnlink saves a file under a new name and removes it one period later.
func (c *client) saveAndUnlink(ctx context.Context) {
	period, _ := c.getPeriod(temporaryPeriod)
	isSaved := c.recordSave(newTemporaryOperation(history.KindSave, c.index, period))
	if core.Sleep(ctx, temporaryPeriod) != nil || !isSaved {
		return
	}
	c.recordUnlink(newTemporaryOperation(history.KindUnlink, c.index, period))
}

func (c *client) recordUnlink(unlink history.Operation) {
	unlink.Version = c.newVersion()
	c.recordOperation(unlink, func(c call) error {
		if err := unix.Unlink(c.getPath()); err != nil {
			return err
		}
		c.beginCall()
		return syncParent(c.getPath())
	})
}

// saveNewFrame saves a file that is never overwritten, so that the audit shows
// whether it survived all later faults.
func (c *client) saveNewFrame(size int) {
	save := newOperation(history.KindSave, c.index, framesDirectory, "")
	save.Version, save.Size = c.newVersion(), size
	save.Path += fmt.Sprintf("permanent-%d", save.Version.Time)
	c.recordOperation(save, writeFile)
}

// runBurst starts the saves of new frames on schedule, also while earlier ones are stalled.
func (c *client) runBurst(ctx context.Context) {
	var saves errgroup.Group
	saves.SetLimit(maxBurstConcurrency)
	interval := time.Minute / time.Duration(c.options.BurstRate)
	for startTime := c.options.StartTime; core.Sleep(ctx, time.Until(startTime)) == nil && ctx.Err() == nil; startTime = startTime.Add(interval) {
		saves.Go(func() error {
			c.saveNewFrame(burstSize)
			return nil
		})
	}
	_ = saves.Wait() // The saves record their errors.
}
