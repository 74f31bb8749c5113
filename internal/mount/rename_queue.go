package mount

import (
	"maps"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// Renames between directories queue for one kernel mutex, and no request says for how long. But the kernel
// walks their paths first, so the mount learns when a rename began from the first request of its call.

// maxRenameStartCount bounds the entries of calls that have ended.
const maxRenameStartCount = 4096

// renameStart is the earliest known time at which a thread was in call.
type renameStart struct {
	call proc.Call
	time time.Time
}

// renameStartTable has the latest renameStart of each thread. The zero value is ready for concurrent use.
type renameStartTable struct {
	mutex    sync.Mutex
	byThread map[uint32]renameStart
}

// getRenameWaitLimit is no lower than the limit of any other call that waits for the own site.
func (fs *fileSystem) getRenameWaitLimit() time.Duration {
	return max(core.GetOutageWaitLimit(time.Duration(fs.endpoint.Config().SaveTimeout)), core.RemoteTimeout)
}

// recordRenameStart cannot tell a call that failed before its RENAME request from its exact repetition,
// which therefore may fail earlier in an outage.
func (fs *fileSystem) recordRenameStart(thread uint32, call proc.Call) {
	if call.Operation != proc.NameRename {
		return
	}
	t := &fs.intents.renameStarts
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byThread == nil || len(t.byThread) >= maxRenameStartCount {
		t.byThread = map[uint32]renameStart{}
	}
	if t.byThread[thread].call != call {
		t.byThread[thread] = renameStart{call, time.Now()}
	}
}

func (t *renameStartTable) removeStart(thread uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.byThread, thread)
}

// checkRenameQueue fails a rename of thread during an outage of the own site, once it or one that may wait for it has reached getRenameWaitLimit.
func (fs *fileSystem) checkRenameQueue(thread uint32) error {
	outageDuration, t := fs.client.Meta().GetOutageDuration(), &fs.intents.renameStarts
	if outageDuration < core.RemoteTimeout || outageDuration >= fs.getRenameWaitLimit() || proc.ReadCall(thread).Operation != proc.NameRename {
		return nil
	}
	t.mutex.Lock()
	starts := maps.Clone(t.byThread)
	t.mutex.Unlock()
	for queued, start := range starts {
		switch duration := time.Since(start.time); {
		case duration < fs.getRenameWaitLimit()-killPollInterval:
		case start.call.HasEnded(queued):
			t.removeStart(queued)
		default:
			return core.NewOutageError(duration, "a rename has waited for %v, and the site's meta nodes have not answered for %v",
				duration.Round(time.Second), outageDuration.Round(time.Second))
		}
	}
	return nil
}
