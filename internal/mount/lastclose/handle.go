// Package lastclose decides whether the close of a descriptor saves its file, discards it or leaves it to a later close.
//
// The kernel sends FLUSH for every close of a descriptor, also of one that dup or fork copied and
// of those of a killed process. RELEASE marks the last close of a handle, but close does not wait
// for it. So FLUSH must decide whether to save. rule.go has the rule, decision.go its entry points and inspection.go
// the search for its facts. jobs.go, pools.go, mappers.go, database.go and samba.go each interpret one kind of program.
//
// Invariants:
//   - A fact is false unless it is proven, and a close about which nothing is proven saves.
//   - A close returns success without a save only if it is proven to have nothing to make durable.
//   - The package saves and discards nothing by itself. The mount applies each decision.
//
// Locks: a discard must take effect before a concurrent FLUSH can see the closer as finished, and a change must have
// its author before a close can see it. So Handle and Writers have no mutex of their own: the Inspector's lock, that of
// the mount's handles, guards them. Methods named ...Locked require it, and the others take it. It is never held during
// a read of /proc that may block, so an inspection works on a Snapshot, and is repeated if handles came or went.
package lastclose

import (
	"iter"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// Open has the constant properties of a handle. A reader has only Target.
type Open struct {
	Target     proc.Target
	Opener     uint32 // A process.
	Time       time.Time
	ForkMark   proc.ForkMark
	IsReadable bool // It has O_RDWR, and so can be mapped for writing.
}

// State is the mount's changing state of one handle and its draft. Counts are values of fsclient.File.GetChangeCount.
type State interface {
	TakeSnapshotLocked() Snapshot
	GetInodeWritersLocked() InodeWriters
	DescribeStoresLocked() Stores
	DescribeChangesLocked() Changes
	// IsLiveLocked reports whether a rule saves the file while it grows.
	IsLiveLocked() bool
	// ListOpenFilesLocked describes this handle, and every handle of the mount.
	ListOpenFilesLocked() (own OpenFile, all iter.Seq[OpenFile])
}

// InodeWriters has the write handles of all nodes of one inode.
type InodeWriters struct {
	HandleCount int
	LatestID    uint64 // Of the handle that was opened last.
}

// WriteHandle has those fields of Open.
type WriteHandle struct {
	Opener     uint32
	IsReadable bool
}

// Snapshot describes a draft at the start of an inspection.
type Snapshot struct {
	InodeWriters InodeWriters
	WriteHandles []WriteHandle // Those of the draft that are not released.
	SavedCount   uint64
	// AwaitsFirstWrite means that a save would publish only the open's own creation or truncation.
	AwaitsFirstWrite bool
	IsNewName        bool
	ErasesContent    bool // The save would only replace a version that has bytes with an empty one.
	HasOnlyAppends   bool // The draft has no other unsaved change.
	// PublishesOverwrite means that a save would show other mounts what the handle has overwritten.
	PublishesOverwrite bool
}

// Stores describes the stores to mappings that may have gone through a handle.
type Stores struct {
	Count         uint64 // Of the last.
	IsUnsaved     bool
	UsesFcntlLock bool
}

// Changes describes a handle and its draft at the time of a decision.
type Changes struct {
	IsDirty             bool // The draft has unsaved changes.
	HasOtherOpen        bool // Another write handle of the draft awaits its last close.
	IsAppender          bool // The handle has O_APPEND, or its unsaved changes are appends.
	IsUnchanged         bool // It has neither an unsaved change nor an unreported failure.
	HasUnsavedOverwrite bool
	HasFlush            bool // It has had a FLUSH.
	IsClosed            bool // The latest Decision.IsClosed, unless it was written since.
}

// Handle is this package's state of one open file description. It must not be copied.
type Handle struct {
	open    Open
	writers *Writers
	state   State

	sambaSockets []string
	openerExit   *proc.ExitWatch // Nil if the handle is certain to get a FLUSH.
	// killedTask is the latest `shotfs exec` with this file whose command a signal has ended. Its exit counts as a kill.
	killedTask atomic.Uint32

	killedProducer   *killedProducer
	hasForeignStores bool // The opener was killed, and the stores are those of another process.
}

// InspectOpener runs while thread, of the process opener, waits in a write open. Close or Inspector.DecideRelease must follow.
func (h *Handle) InspectOpener(opener, thread uint32) {
	h.sambaSockets, h.openerExit = listSambaSockets(opener), proc.WatchIndirectOpener(opener, thread)
}

// AttachLocked precedes the first decision. All handles of a draft share writers.
func (h *Handle) AttachLocked(open Open, writers *Writers, state State) {
	h.open, h.writers, h.state = open, writers, state
}

// Close follows an open that failed.
func (h *Handle) Close() { h.openerExit.Close() }

// ExpectsFlush is false for a handle that may be outside the descriptor table, such as a direct descriptor of io_uring.
func (h *Handle) ExpectsFlush() bool { return h.openerExit == nil }

// HasForeignStoresLocked reports whether the opener was killed, and the unsaved stores are those of another process.
func (h *Handle) HasForeignStoresLocked() bool { return h.hasForeignStores }

// MarkInterrupted makes the exit of process count as a kill.
func (h *Handle) MarkInterrupted(process uint32) { h.killedTask.Store(process) }

// CancelInterruption undoes MarkInterrupted for a process that changes the file afterwards.
func (h *Handle) CancelInterruption(process uint32) { h.killedTask.CompareAndSwap(process, 0) }

// IsEndedAbnormallyBy reports whether closer is killed, or is an smbd that closes h because its client or session has gone.
func (h *Handle) IsEndedAbnormallyBy(closer proc.Status) bool {
	isKilledTask := closer.IsExiting && closer.Process != 0 && closer.Process == h.killedTask.Load()
	return isKilledTask || closer.IsKilled() || h.IsSambaHandle() && closer.Process == h.open.Opener && proc.RunProbe(func() bool {
		return isDisconnected(h.open.Opener, h.sambaSockets) || isSambaTeardown(sambaStacks.ListCallers(closer.Thread))
	})
}
