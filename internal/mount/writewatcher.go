package mount

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"

	"golang.org/x/sys/unix"
)

// writeWatcher learns the writers of files from fanotify. The kernel merges the unread events of
// one process and file, so a write costs no request and wakes nobody. It needs CAP_SYS_ADMIN and Linux 6.8.
type writeWatcher struct {
	descriptor int
	mutex      sync.Mutex // Held until the events that were read are recorded.
}

// writeEvent is an event with FAN_REPORT_FID. See fanotify(7).
type writeEvent struct {
	unix.FanotifyEventMetadata
	_ [20]byte // The info header, the file system's ID and the header of the file handle.
	// A FUSE file handle starts with the node ID.
	NodeIDHigh, NodeIDLow uint32
}

// startWriteWatcher sets fs.writeWatcher if this kernel lets the mount watch its files.
func (fs *fileSystem) startWriteWatcher() {
	const flags = unix.FAN_REPORT_FID | unix.FAN_UNLIMITED_QUEUE | unix.FAN_UNLIMITED_MARKS | unix.FAN_NONBLOCK | unix.FAN_CLOEXEC
	descriptor, err := unix.FanotifyInit(flags, unix.O_RDONLY)
	watcher := &writeWatcher{descriptor: descriptor}
	if err == nil {
		if err = <-fs.startSelfAccess(func() error { return watcher.watchPath(fs.mountPoint) }); err == nil {
			fs.writeWatcher.Store(watcher)
			return
		}
		err = errors.Join(err, unix.Close(descriptor))
	}
	slog.Info("fanotify is unavailable, so the writers of a file are sampled", "error", err)
}

// watchPath watches the node at path until the kernel forgets it.
func (w *writeWatcher) watchPath(path string) error {
	return unix.FanotifyMark(w.descriptor, unix.FAN_MARK_ADD|unix.FAN_MARK_EVICTABLE, unix.FAN_MODIFY, unix.AT_FDCWD, path)
}

// readEvents calls record for each process and node with a write since the previous call.
func (w *writeWatcher) readEvents(record func(nodeID uint64, process uint32)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var buffer [4096]byte
	for length, _ := unix.Read(w.descriptor, buffer[:]); length > 0; length, _ = unix.Read(w.descriptor, buffer[:]) {
		var event writeEvent
		for offset := 0; offset < length; offset += int(event.Event_len) {
			if _, err := binary.Decode(buffer[offset:length], binary.NativeEndian, &event); err != nil {
				break
			}
			record(uint64(event.NodeIDHigh)<<32|uint64(event.NodeIDLow), uint32(event.Pid))
		}
	}
}
