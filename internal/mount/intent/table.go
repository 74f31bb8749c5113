// Package intent lets a mount wait for the WAN, for a barrier or for its turn without the kernel's directory lock.
//
// The kernel holds that lock during RENAME, LINK, UNLINK, MKDIR, SYMLINK and CREATE. So
// a change that needs the WAN takes three steps, all within its one system call:
//
//  1. The first request proves that the kernel permits the change. The mount stores it as the
//     thread's intent, stops the caching of its parents' attributes, and replies ESTALE.
//  2. The kernel unlocks and walks the paths again. Each check of search permission on a parent
//     is now a GETATTR. In the last one the mount commits. A failure is that request's error.
//  3. The kernel locks, looks the names up and repeats its request. The mount answers the
//     lookups as it did before step 1, and the request with the stored result.
//
// Until the commit, an intent can be canceled: the repeated request then commits, under the lock.
// After it, nothing may keep the kernel from step 3, or the call would report an error for a change
// that took effect. So the commit follows the resolution of every path, the kernel keeps the parents'
// earlier permissions, the mount removes no parent, and the source of a link is a node of its own.
//
// change.go has steps 1 and 3, repetition.go step 2, and freeze.go what protects the parents. earlylookup.go moves the
// barrier of a LOOKUP out of the lock, lockqueue.go the wait for the lock, and renamequeue.go bounds that in an outage.
//
// Locks: a freeze must change atomically with the attributes that the kernel is given, and an intent with the lookup
// counts of its nodes. So intents, freezes and answers have no mutex of their own: Options.Lock, that of the node table,
// guards them. Methods named ...Locked require it, and the others take it. It is never held during a commit or a read
// of /proc. The two queues have their own mutexes, under which no other is taken.
package intent

import (
	"context"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Node is an inode of the kernel. Its methods require Options.Lock.
type Node interface {
	GetID() uint64
	GetAttributes() *pb.Inode
}

// Nodes is the node table.
type Nodes interface {
	// FindLocked returns nil if no node has id.
	FindLocked(id uint64) Node
	// RetainLocked keeps a node in the table until ForgetLocked.
	RetainLocked(id uint64)
	ForgetLocked(id uint64)
	// InvalidateAttributes makes the kernel ask for the attributes again. It takes no lock.
	InvalidateAttributes(id uint64)
}

// Callers has the mount's state of the threads that wait for its replies.
type Callers interface {
	// WithCaller returns a context that ends if thread is killed.
	WithCaller(thread uint32) (context.Context, context.CancelFunc)
	// IsRetryingLocked reports whether thread repeats its path walk for a reason other than an intent.
	IsRetryingLocked(thread uint32) bool
	EndRetryLocked(thread uint32)
}

// Options configure a Table.
type Options struct {
	Lock      sync.Locker // Of the node table.
	Nodes     Nodes
	Callers   Callers
	MountName string // The last name of the mount point.
	// CallTimeout is how long the state of a system call outlasts its latest request.
	CallTimeout time.Duration
	// MaxRequestDelay is how long a request may take from the kernel's permission check to its handler.
	MaxRequestDelay time.Duration
}

// callReader identifies the system call of an intent. Tests replace it.
type callReader interface {
	WaitForCall(thread uint32) proc.Call
	HasEnded(thread uint32, call proc.Call) bool
}

type procCallReader struct{}

func (procCallReader) WaitForCall(thread uint32) proc.Call { return proc.WaitForCall(thread) }

func (procCallReader) HasEnded(thread uint32, call proc.Call) bool { return call.HasEnded(thread) }

// Table has the progress of each thread through a system call that needs a directory's lock.
type Table struct {
	options      Options
	calls        callReader
	lockQueues   lockQueueTable
	renameStarts renameStartTable

	// options.Lock guards the rest.
	intentsByThread map[uint32]*Intent
	// spentRetries has the threads whose current call may have had its one ESTALE for another reason.
	spentRetries map[uint32]*time.Timer
	earlyLookups map[uint32]*earlyLookup
	answers      answerTable
}

// NewTable returns an empty Table.
func NewTable(options Options) *Table {
	return &Table{
		options: options, calls: procCallReader{},
		intentsByThread: map[uint32]*Intent{}, spentRetries: map[uint32]*time.Timer{}, earlyLookups: map[uint32]*earlyLookup{},
	}
}

// runLocked calls action with the lock held.
func (t *Table) runLocked(action func()) {
	t.options.Lock.Lock()
	defer t.options.Lock.Unlock()
	action()
}

// HasIntentLocked reports whether thread is repeating its walk for an intent.
func (t *Table) HasIntentLocked(thread uint32) bool { return t.intentsByThread[thread] != nil }

// CanRetryLocked reports whether the kernel would repeat the call of thread after ESTALE.
func (t *Table) CanRetryLocked(thread uint32) bool {
	return t.spentRetries[thread] == nil && !t.HasIntentLocked(thread)
}

// RecordAnswerLocked precedes the reply to a LOOKUP that AnswerLookupLocked did not answer. pending is the result
// of FindIntent. It reports whether the thread's previous name had the same node.
func (t *Table) RecordAnswerLocked(thread uint32, pending *Intent, answer Answer, status fuse.Status) (repeatsNode bool) {
	if !status.Ok() {
		if pending != nil && pending.state == intentWalking {
			pending.cancel()
		}
		t.dropEarlyAnswersLocked(thread)
	}
	return t.answers.addAnswer(thread, answer)
}

// FindAnswerLocked returns the node that thread has just found under name in the node parentID, or zero.
func (t *Table) FindAnswerLocked(thread uint32, parentID uint64, name string) (nodeID uint64) {
	nodeID, _ = t.answers.findNode(thread, parentID, name)
	return nodeID
}

// HasFoundElsewhereLocked reports whether thread has just found name in a directory other than the node parentID.
func (t *Table) HasFoundElsewhereLocked(thread uint32, parentID uint64, name string) bool {
	return t.answers.hasFoundElsewhere(thread, parentID, name)
}
