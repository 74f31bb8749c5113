package mount

import (
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/dispatch"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/internal/mount/selfaccess"
)

const (
	// minStreamOffset spares small files, whose few writes alternate with other requests.
	minStreamOffset = 32 << 10
	// maxShortWriteSize is copied in about the time that it takes to wake a thread.
	maxShortWriteSize = 256 << 10
)

// isShortWrite excludes the writes that may wait for a save, and the last of a chunk, which passes a barrier.
func isShortWrite(input *fuse.WriteIn) bool {
	return input.Offset >= minStreamOffset && input.Size <= maxShortWriteSize && input.Offset%core.MaxChunkSize+uint64(input.Size) < core.MaxChunkSize &&
		input.WriteFlags&fuse.WRITE_CACHE == 0 && input.Flags&(syscall.O_APPEND|syscall.O_DSYNC) == 0
}

// dispatchingServer is a fuse.Server whose requests package dispatch reads.
type dispatchingServer struct {
	*fuse.Server
	options dispatch.Options
}

// Serve returns once the connection has ended.
func (s dispatchingServer) Serve() {
	if s.options.Descriptor < 0 {
		s.Server.Serve()
		return
	}
	dispatch.Serve(s.options)
}

// newServer mounts fs, unless the target is already mounted.
func (t mountTarget) newServer(fs fuse.RawFileSystem, options fuse.MountOptions) (dispatchingServer, error) {
	path, descriptor, inherited := t.path, t.mountedDevice, selfaccess.FindDeviceDescriptors()
	if t.mountedDevicePath != "" {
		path, options.DirectMount = t.mountedDevicePath, false // It would take the descriptor's path for a mount point.
	}
	server, err := fuse.NewServer(fs, path, &options)
	if t.mountedDevicePath == "" {
		descriptor = findAddedDevice(inherited)
	}
	return dispatchingServer{server, dispatch.Options{Descriptor: descriptor, Server: server, FileSystem: fs, Mount: &options, IsShortWrite: isShortWrite}}, err
}

// findAddedDevice returns the descriptor of /dev/fuse that is not among inherited, or -1 if /proc does not show it. go-fuse does not expose its own.
func findAddedDevice(inherited []proc.Descriptor) int {
	for _, descriptor := range selfaccess.FindDeviceDescriptors() {
		if !slices.ContainsFunc(inherited, func(other proc.Descriptor) bool { return other.Number == descriptor.Number }) {
			return descriptor.Number
		}
	}
	return -1
}
