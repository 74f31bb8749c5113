package consensus

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/core"
)

// ServiceName is the gRPC service that Register adds. Only meta nodes of the same site may call it.
const ServiceName = "shotfs.v1.Raft"

var errStopped = core.Errorf(core.KindUnavailable, "the Raft group is not running")

// Group is this node's replica. All methods are safe for concurrent use.
type Group struct{}

// Open opens or creates the replica and calls StateMachine.Reset.
func Open(Options) (*Group, error) { return nil, errStopped }

// Register adds the service named ServiceName to server.
func (g *Group) Register(grpc.ServiceRegistrar) {}

// Run takes part in the group until ctx ends, then hands over leadership and closes the storage.
func (g *Group) Run(context.Context) error { return errStopped }

// Propose replicates command and returns the result of its Apply on this node.
func (g *Group) Propose(context.Context, []byte) (any, error) { return nil, errStopped }

// ProposeAsync is Propose with a callback, which must not block. Commands keep the order of the calls.
func (g *Group) ProposeAsync(_ []byte, callback func(result any, err error)) {
	callback(nil, errStopped)
}

// WaitForBarrier returns once this replica has applied every entry committed before the call.
func (g *Group) WaitForBarrier(context.Context) (uint64, error) { return 0, errStopped }

// View calls read with a snapshot of the state.
func (g *Group) View(func(reader pebble.Reader, appliedIndex uint64) error) error { return errStopped }

// GetStatus returns this node's view of the group.
func (g *Group) GetStatus() Status { return Status{} }

// GetLeader returns the leader's name, or "" if it is unknown.
func (g *Group) GetLeader() string { return "" }

// RunWhileLeader calls task once per term in which this node leads. It returns when ctx ends.
func (g *Group) RunWhileLeader(context.Context, func(ctx context.Context)) {}
