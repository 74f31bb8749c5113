// Package consensus replicates a Pebble-backed state machine over the meta nodes
// of one site with Raft. It knows nothing of the commands that it orders.
//
// barrier.go explains linearizable reads, and recovery.go how a group is founded or rebuilt
// after it has lost its majority.
package consensus

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
)

// Command is the decoded data of an entry.
type Command struct {
	Value any
	// ReadKeys predicts the keys that Apply reads. The group reads them in parallel, ahead of it.
	ReadKeys [][]byte
}

// StateMachine is the replicated state. Keys that start with the byte 0x00 belong to this package.
//
// Decode and GetReferencedKey may run at any time, on many goroutines. The Publish of one batch may run
// during the Apply and FinishBatch of the next. The group makes no other concurrent calls.
type StateMachine interface {
	// The effects of the result of Decode must not depend on when it ran. An error stops the group once the entry is applied.
	Decode(data []byte) (Command, error)
	// GetReferencedKey continues the prediction of Command.ReadKeys from a pair that was read. It may return nil.
	GetReferencedKey(key, value []byte) []byte
	// Apply writes the effects of a Command.Value to buffer, whose batch consecutive
	// entries share. It must be deterministic. An error stops the group.
	Apply(buffer *pebbleio.WriteBuffer, index uint64, command any) (result any, err error)
	// FinishBatch adds the writes that Apply has deferred. Replicas divide the entries into different batches.
	FinishBatch(buffer *pebbleio.WriteBuffer) error
	// Publish runs on every replica after the batch that ends at index is committed,
	// and before View, WaitForBarrier or a proposer can observe it. results has one
	// element per Apply call and may be empty. Publish must not wait for the group.
	Publish(index uint64, results []any)
	// Reset runs in Open and after a checkpoint has replaced the state. reader is
	// valid only during the call.
	Reset(reader pebble.Reader, index uint64) error
}

// Member is a node that the configuration assigns to the group.
type Member struct {
	Name        string
	ReadReplica bool // The node never votes.
}

// Options configures a Group.
type Options struct {
	Name         string // This node.
	Directory    string // Holds the log and the state; created if missing.
	StateMachine StateMachine
	// GetMembers returns the desired members, this node included. It is called several
	// times a second. The leader adds and removes members to match it.
	GetMembers func() []Member
	// Connect returns a new connection to the named member. The group closes it.
	Connect func(name string) (*grpc.ClientConn, error)
	// ForceRecovery is the operator's override: with no leader, this node restarts the
	// group from the members that answer, however few. Committed changes may be lost.
	ForceRecovery bool
	// Restored means that the disks are backups. It implies ForceRecovery if only the voters that have been replaced since are missing.
	Restored bool
	// PrepareCommand is optional, and runs after each call of ProposeAsync has queued its command. If it returns a
	// function, the command and all later ones enter the log only once that has returned.
	PrepareCommand func(command []byte) (waitUntilPrepared func())
	// GetStorageAction is optional, and is called with each result of StateMachine.Apply.
	GetStorageAction func(result any) StorageAction
	// LeaderDelay is how long after its election a leader appends no command.
	LeaderDelay time.Duration

	BlockCacheSize int64        // Of the state, in bytes. Defaults to that of NewStateOptions.
	FileSystem     vfs.FS       // Defaults to the operating system's.
	Logger         *slog.Logger // Defaults to slog.Default().
}

// Status is one node's view of the group.
type Status struct {
	Leader       string // Empty if unknown.
	IsLeader     bool
	Voter        bool
	Ready        bool // The node knows a leader, has caught up and has its configured role.
	Term         uint64
	AppliedIndex uint64
	DiskBytes    uint64
	IsDiskFull   bool // As leader, the node refuses proposals.
	Voters       []string
	Learners     []string
}
