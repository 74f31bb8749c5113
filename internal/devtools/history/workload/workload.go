// Package workload runs file operations on mounts and records them for package history.
//
// Clients coordinate only through the file system and the clock. Each is the host of
// one directory tree, which its site therefore owns, and works in the trees of its group.
package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devtools/history"
)

// Policy has the rules for a cluster that runs the workload. They keep garbage
// collection, copying and eviction active.
const Policy = `rules:
- {match: /faults-*/**, keep_versions: 0}
- {match: /faults-*/*/frames/0, place_on: bucket, evict_origin: true}
`

const minLoad, maxLoad = 0.001, 1000

// minGroupSize keeps the contention for each file independent of the number of clients.
const minGroupSize = 12

// The directories of each host.
const (
	framesDirectory    = "frames"
	manifestsDirectory = "manifests"
	logsDirectory      = "logs"
	sharedDirectory    = "shared"
	racesDirectory     = "races" // Created last.
)

// Options describes one client of a run.
type Options struct {
	Site      string
	Directory string // A mount point, or the same directory below each.
	// Index is unique in the run. A client that joins later has one of ClientCount or above.
	Index, ClientCount int
	StartTime          time.Time // The same for all clients. It also names the run's directory.
	Load               float64   // Scales the rate of every activity.
	BurstRate          int       // Further new frames a minute.
	HasQuota           bool      // Also saves into the limited directories.
	HasSnapshots       bool      // Also creates, reads and deletes snapshots.
	Turnover           Turnover
	OldFrameCount      int // See SaveOldFrames.
	OutputDirectory    string
}

// ValidateLoad checks a value of Options.Load.
func ValidateLoad(load float64) error {
	if isInRange := load >= minLoad && load <= maxLoad; !isInRange {
		return core.Errorf(core.KindInvalid, "load is %v, expected %v to %v", load, minLoad, maxLoad)
	}
	return nil
}

// GetHistoryPath returns the file that Record creates once the client is ready.
func (o Options) GetHistoryPath() string { return o.getOutputPath("client") }

func (o Options) getOutputPath(prefix string) string {
	return filepath.Join(o.OutputDirectory, fmt.Sprintf("%s-%d%s", prefix, o.Index, history.FileSuffix))
}

func (o Options) getRunDirectory() string {
	return filepath.Join(o.Directory, fmt.Sprintf("faults-%d", o.StartTime.Unix()))
}

func (o Options) newRecorder(outputPath string) (*recorder, error) {
	if err := os.MkdirAll(o.OutputDirectory, 0o755); err != nil {
		return nil, err
	}
	writer, err := history.CreateFile(outputPath, o.Index, o.Site)
	return &recorder{index: o.Index, runDirectory: o.getRunDirectory(), writer: writer}, err
}

// listGroup returns the hosts that the client works with. Groups are pseudorandom,
// so that each spans sites however indexes were assigned.
func (o Options) listGroup() []int {
	groupCount := max(1, o.ClientCount/minGroupSize)
	permutation := rand.New(rand.NewPCG(uint64(o.StartTime.Unix()), 0)).Perm(o.ClientCount)
	var group []int
	for index, position := range permutation {
		if position%groupCount == permutation[o.Index%o.ClientCount]%groupCount {
			group = append(group, index)
		}
	}
	return group
}

type client struct {
	*recorder
	options    Options
	group      []int
	readyHosts sync.Map
	// pathLocks keep a client from opening a file that it is writing: a mount shows its own uncommitted writes.
	pathLocks    pathLockTable
	textureSave  sync.Once
	prefetchTime atomic.Int64  // See history.Operation.PrefetchTime.
	settlement   core.Progress // Advances with each failed save that the client takes up.
}

// activity is a loop that pauses for interval, on average, between calls of run.
type activity struct {
	interval time.Duration
	run      func()
}

func (c *client) listActivities(ctx context.Context) []activity {
	activities := []activity{
		{300 * time.Millisecond, c.saveFrame},
		{2 * time.Second, c.syncFrame},
		{time.Second, c.saveSharedFrame},
		{time.Second, c.copyFrame},
		{3 * time.Second, c.killFrameWriter},
		{3 * time.Second, func() { c.retryFailedSaves(c.index%2 == 0) }},
		{500 * time.Millisecond, c.publishManifest},
		{4 * time.Second, c.renameConcurrently},
		{50 * time.Millisecond, c.readFrame},
		{200 * time.Millisecond, c.readHotFrame},
		{100 * time.Millisecond, c.readSharedFile},
		{100 * time.Millisecond, c.followManifest},
		{time.Second, func() { c.holdWarmDescriptor(ctx) }},
		{time.Second, func() { c.holdColdDescriptor(ctx) }},
		{time.Second, func() { c.saveAndUnlink(ctx) }},
		{500 * time.Millisecond, c.appendEntry},
		{500 * time.Millisecond, c.updateCounter},
		{2 * time.Second, func() { c.prefetchTexture(ctx) }},
		{time.Second, c.readTexture},
		{time.Second, func() { c.replaceRelease(ctx) }},
		{100 * time.Millisecond, c.readRelease},
		{time.Second, c.probeSeal},
		{0, func() { c.joinRace(ctx) }},
		{0, func() { c.stageToken(ctx) }},
	}
	if c.options.Turnover.Rate == 0 { // These frames and trees are never deleted.
		activities = append(activities, activity{2 * time.Second, func() { c.saveNewFrame(oneChunkSize) }},
			activity{time.Second, c.readRecentTree}, activity{0, func() { c.saveTree(ctx) }})
	}
	if c.options.OldFrameCount > 0 {
		activities = append(activities, activity{300 * time.Millisecond, c.readOldFrame})
	}
	if c.options.HasQuota {
		activities = append(activities, activity{30 * time.Millisecond, c.saveLimitedFile})
	}
	if c.options.HasSnapshots {
		activities = append(activities, activity{300 * time.Millisecond, c.newSnapshotTaker()}, activity{100 * time.Millisecond, c.readSnapshot})
	}
	return activities
}

// Record runs one client from options.StartTime until ctx ends, and then waits up
// to history.OperationTimeout for the operations in progress, and as long for each failed save that remains.
func Record(ctx context.Context, options Options) error {
	if err := ValidateLoad(options.Load); err != nil {
		return err
	}
	for err := createDirectories(options); err != nil; err = createDirectories(options) {
		if core.Sleep(ctx, time.Second) != nil {
			return fmt.Errorf("create the directories of client %d: %w", options.Index, err)
		}
	}
	recorder, err := options.newRecorder(options.GetHistoryPath())
	if err != nil {
		return err
	}
	c := &client{recorder: recorder, options: options, group: options.listGroup()}
	var running sync.WaitGroup
	for _, activity := range c.listActivities(ctx) {
		running.Go(func() {
			for delay := time.Until(options.StartTime); core.Sleep(ctx, delay) == nil && ctx.Err() == nil; {
				activity.run()
				delay = time.Duration(rand.ExpFloat64() * float64(activity.interval) / options.Load)
			}
		})
	}
	if options.BurstRate > 0 {
		running.Go(func() { c.runBurst(ctx) })
	}
	if options.Turnover.Rate > 0 {
		running.Go(func() { c.runTurnover(ctx) })
	}
	<-ctx.Done()
	drainContext, cancel := c.settlement.WithIdleTimeout(context.WithoutCancel(ctx), history.OperationTimeout, context.DeadlineExceeded)
	go func() {
		running.Wait()
		c.settleFailedSaves()
		cancel()
	}()
	<-drainContext.Done()
	return c.closeHistory()
}

func createDirectories(options Options) error {
	for _, name := range append(options.Turnover.listDirectories(),
		framesDirectory, manifestsDirectory, logsDirectory, sharedDirectory, limitedDirectory, sealedDirectory, filepath.Join(racesDirectory, targetsDirectory)) {
		if err := os.MkdirAll(filepath.Join(options.getRunDirectory(), formatPath(options.Index, name, "")), 0o755); err != nil {
			return err
		}
	}
	return syncParent(filepath.Join(options.getRunDirectory(), formatPath(options.Index, racesDirectory, targetsDirectory)))
}

// syncParent makes a change to the name path durable.
func syncParent(path string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func formatPath(host int, directory string, name any) string {
	return fmt.Sprintf("%d/%s/%v", host, directory, name)
}

func newOperation(kind history.Kind, host int, directory string, name any) history.Operation {
	return history.Operation{Kind: kind, Host: host, Path: formatPath(host, directory, name)}
}

func (c *client) chooseHost() int { return c.group[rand.N(len(c.group))] }

// getPeriod returns the number of whole periods since the start, and the host that
// all clients of the group use during the current one.
func (c *client) getPeriod(length time.Duration) (number, host int) {
	number = max(0, int(time.Since(c.options.StartTime)/length))
	return number, c.group[number%len(c.group)]
}

// isHostReady reports whether this client has ever seen the directories of host.
func (c *client) isHostReady(host int) bool {
	if _, isReady := c.readyHosts.Load(host); isReady {
		return true
	}
	_, err := os.Stat(filepath.Join(c.runDirectory, formatPath(host, racesDirectory, "")))
	if err == nil {
		c.readyHosts.Store(host, nil)
	}
	return err == nil
}

type pathLockTable struct{ lockedPaths sync.Map }

// tryRun calls run unless another call for path is in progress.
func (t *pathLockTable) tryRun(path string, run func()) {
	if _, isLocked := t.lockedPaths.LoadOrStore(path, nil); !isLocked {
		defer t.lockedPaths.Delete(path)
		run()
	}
}
