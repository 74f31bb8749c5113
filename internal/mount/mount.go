package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/control"
	"github.com/tallowmere/shotfs/internal/mount/lastclose"
	"github.com/tallowmere/shotfs/internal/mount/mountpoint"
	"github.com/tallowmere/shotfs/internal/mount/pagecache"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/internal/mount/sealed"
	"github.com/tallowmere/shotfs/internal/mount/selfaccess"
	"github.com/tallowmere/shotfs/internal/mount/stage"
	"github.com/tallowmere/shotfs/internal/mount/task"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

// maxDirtyPagePercentage leaves the rest to local disks, which the mount's own spill files need.
const maxDirtyPagePercentage = 20

// Command is the argument of Options.RunCommand.
type Command = control.Command

// Options configure a mount. The endpoint's certificate selects the site, the
// subtree and whether the mount is read-only.
type Options struct {
	Endpoint       *transport.Endpoint
	MountPoint     string
	CacheDirectory string
	CacheSize      int64                   // Zero selects fsclient.DefaultDiskCacheSize.
	Fanout         *fsclient.FanoutOptions // Nil disables the sharing of hot chunks.
	// AllowUninspectedWriters lets a process write although the mount cannot read its /proc entries.
	// It is off because each close of such a process saves, even of a partial file. Turn it on
	// only for writers that publish by rename (journal/last-close.md).
	AllowUninspectedWriters bool
	// RunCommand returns the exit code of a command.
	RunCommand func(context.Context, *Command) int
}

// Run mounts the file system and serves it until ctx ends or it is unmounted.
func Run(ctx context.Context, options Options) error {
	if err := proc.CheckNamespace(); err != nil {
		return core.Errorf(core.KindUnsupported, "%w", err)
	}
	_, _, err := inspectMountPoint(options.MountPoint) // A stale mount stays until the client has connected.
	if err != nil {
		return err
	}
	fs := newFileSystem(context.WithoutCancel(ctx), options.Endpoint)
	fs.allowsUninspectedWriters, fs.runCommand = options.AllowUninspectedWriters, options.RunCommand
	if err := fs.selectFeatures(); err != nil {
		return err
	}
	fs.client, err = fsclient.Connect(ctx, fsclient.Options{
		Endpoint:             options.Endpoint,
		CacheDirectory:       options.CacheDirectory,
		DiskCacheSize:        options.CacheSize,
		Fanout:               options.Fanout,
		RetriesFailedSaves:   true,
		OnDirectoriesChanged: fs.markDirectoriesChanged,
	})
	if err != nil {
		return err
	}
	defer func() {
		if err := fs.client.Close(); err != nil {
			slog.Warn("cannot end the lease; it will expire", "error", err)
		}
	}()
	if err := fs.addRoot(ctx); err != nil {
		return err
	}
	if fs.stages, err = stage.NewTable(fs.client, stageMount{fs}, options.CacheDirectory); err != nil {
		return err
	}
	return fs.serveRequests(ctx, options.MountPoint)
}

func (fs *fileSystem) addRoot(ctx context.Context) error {
	subtree := cmp.Or(fs.endpoint.Identity().Subtree, "/")
	entry, err := fs.client.Resolve(ctx, subtree, false)
	if err != nil {
		return fmt.Errorf("open subtree %s: %w", subtree, err)
	}
	if !core.IsDirectory(entry.Inode) {
		return core.Errorf(core.KindNotDirectory, "subtree %s is not a directory", subtree)
	}
	fs.runLocked(func() { // The first ID is fuse.FUSE_ROOT_ID.
		fs.getOrAddNodeLocked(newNodeKey(entry.Inode), entry).name = subtree
	})
	return nil
}

func (fs *fileSystem) newMountOptions() *fuse.MountOptions {
	isRoot := os.Geteuid() == 0
	return &fuse.MountOptions{
		Name:        strings.TrimPrefix(mountpoint.FileSystemType, "fuse."),
		FsName:      fs.endpoint.Identity().Name,
		Options:     []string{"default_permissions"},
		DirectMount: isRoot,
		// Only root can inspect the descriptors of other users' processes.
		AllowOther:               isRoot,
		MaxWrite:                 maxRequestSize,
		MaxBackground:            pagecache.MaxBackgroundRequests,
		EnableAcl:                true,
		EnableLocks:              true,
		EnableSymlinkCaching:     true,
		ExplicitDataCacheControl: true,
		DisableReadDirPlus:       true,                        // It would return entries that expire at once.
		DisableSplice:            true,                        // Replies come from memory.
		DisabledCapabilities:     uint64(fs.disabledFeatures), // Only staged trees use passthrough.
		ExtraCapabilities: fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_HANDLE_KILLPRIV_V2 |
			fuse.CAP_DONT_MASK | fuse.CAP_SETXATTR_EXT | fuse.CAP_IOCTL_DIR | fuse.CAP_DIRECT_IO_ALLOW_MMAP,
		Logger: slog.NewLogLogger(slog.Default().Handler(), slog.LevelInfo),
		Debug:  slog.Default().Enabled(fs.ctx, slog.LevelDebug),
	}
}

func (fs *fileSystem) serveRequests(ctx context.Context, path string) error {
	options := fs.newMountOptions()
	target, err := prepareMountTarget(path, options)
	if err != nil {
		return err
	}
	fs.mountPoint = target.path
	server, err := target.newServer(fs.addSnapshots(fs.stages.NewRouter(sealFilter{fs.newRequestHandler(), fs})), *options)
	if err != nil {
		return fmt.Errorf("mount %s: %w", fs.mountPoint, cmp.Or(mountpoint.CheckAvailable(), err))
	}
	root, err := proc.GetFileID(unix.AT_FDCWD, fs.mountPoint)
	if err != nil {
		return errors.Join(fmt.Errorf("statx %s: %w", fs.mountPoint, err), mountpoint.Detach(fs.mountPoint))
	}
	fs.device, fs.entries = root.Device, fs.client.StartEntryCache(fs.delegations)
	fs.tasks, fs.intents = task.NewTable(taskFiles{fs}), fs.newIntentTable()
	fs.seals = sealed.NewTable(fs.ctx, fs.client.Meta(), fs.client, server)
	fs.inspector = lastclose.NewInspector(fs.ctx, &fs.mutex, &fs.scanner)
	fs.denials, fs.control = fs.newDenialDetector(), fs.newControlServer()
	fs.accessor = &selfaccess.Accessor{MountPoint: fs.mountPoint, DeviceDescriptors: selfaccess.FindDeviceDescriptors(), Notifier: server}
	if err := fs.startWatchdog(); err != nil {
		slog.Warn("cannot start the watchdog; if this process is killed, it may need umount --force to exit", "error", err)
	}
	raiseDirtyPageLimit(root.Device)
	raiseKernelReadAhead(root.Device)
	holderContext, stopHolder := context.WithCancel(ctx)
	defer stopHolder()
	go fs.holdDelegations(holderContext)
	go fs.watchForStalls(holderContext)
	go fs.saveLiveFiles(holderContext)
	go fs.limitNodeCount(holderContext)
	unmounted := make(chan struct{})
	go func() {
		defer close(unmounted)
		server.Serve()
	}()
	slog.Info("mounted", "mount_point", fs.mountPoint)
	select {
	case <-unmounted:
		slog.Info("the kernel ended the FUSE connection", "mount_point", fs.mountPoint)
		return errors.Join(target.detachUncoveredMount(), fs.commitDrafts())
	case <-ctx.Done():
		slog.Info("unmounting", "mount_point", fs.mountPoint, "cause", context.Cause(ctx))
		return fs.shutDown()
	}
}

// raiseDirtyPageLimit lets the mount on device use maxDirtyPagePercentage of the
// machine's dirty pages. Only root may; other users keep the kernel's 1%.
func raiseDirtyPageLimit(device uint64) {
	if err := writeDeviceSetting(device, "max_ratio", maxDirtyPagePercentage); err != nil {
		slog.Info("the kernel's default limit of dirty pages remains, which slows bursts of writes", "error", err)
	}
}

// saveReplyDelay lets the call that started a save, such as an fsync or a rename, return before the mount exits.
const saveReplyDelay = 2 * time.Second

// shutDown lets the commits in progress finish and detaches the mount, even if it
// is in use. A file that is still open is half written, so it is not committed.
func (fs *fileSystem) shutDown() error {
	var pending []*fileHandle
	fs.runLocked(func() { pending = slices.Collect(maps.Values(fs.fileHandles)) })
	fs.waitForReleases(fs.ctx, func(handle *fileHandle) bool { return slices.Contains(pending, handle) })
	if fs.client.WaitForSaves() {
		time.Sleep(saveReplyDelay)
	}
	return mountpoint.Detach(fs.mountPoint)
}

// commitDrafts commits the closed files whose RELEASE the kernel dropped when it unmounted.
func (fs *fileSystem) commitDrafts() error {
	var files []*fsclient.File
	fs.runLocked(func() {
		for draft := range fs.drafts {
			if !draft.hasOtherWriter(nil) {
				files = append(files, draft.file)
			}
		}
	})
	var err error
	for _, file := range files {
		err = errors.Join(err, file.SyncNewChanges(fs.ctx))
	}
	return err
}
