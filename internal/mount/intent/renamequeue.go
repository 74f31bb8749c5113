package intent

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

// RecordRenameStart cannot tell a call that failed before its RENAME request from its exact repetition,
// which therefore may fail earlier in an outage.
func (t *Table) RecordRenameStart(thread uint32, call proc.Call) {
	if call.Operation != proc.NameRename {
		return
	}
	table := &t.renameStarts
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.byThread == nil || len(table.byThread) >= maxRenameStartCount {
		table.byThread = map[uint32]renameStart{}
	}
	if table.byThread[thread].call != call {
		table.byThread[thread] = renameStart{call, time.Now()}
	}
}

func (t *renameStartTable) removeStart(thread uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.byThread, thread)
}

// CheckRenameQueue fails a rename of thread during an outage of the own site, once it or one that may wait for it
// has reached a limit, which is no lower than that of any other call that waits for the own site.
func (t *Table) CheckRenameQueue(thread uint32, outageDuration, saveTimeout time.Duration) error {
	table, waitLimit := &t.renameStarts, max(core.GetOutageWaitLimit(saveTimeout), core.RemoteTimeout)
	if outageDuration < core.RemoteTimeout || outageDuration >= waitLimit || proc.ReadCall(thread).Operation != proc.NameRename {
		return nil
	}
	table.mutex.Lock()
	starts := maps.Clone(table.byThread)
	table.mutex.Unlock()
	for queued, start := range starts {
		switch duration := time.Since(start.time); {
		case duration < waitLimit-proc.KillPollInterval:
		case start.call.HasEnded(queued):
			table.removeStart(queued)
		default:
			return core.NewOutageError(duration, "a rename has waited for %v, and the site's meta nodes have not answered for %v",
				duration.Round(time.Second), outageDuration.Round(time.Second))
		}
	}
	return nil
}
