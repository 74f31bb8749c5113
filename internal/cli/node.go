package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	drainPollInterval = 500 * time.Millisecond
	// minMachineCount is the number of machines of a role that a site needs to survive the loss of one.
	minMachineCount = 2
)

var nodeStateNames = [...]string{"active", "drained", "removed"} // Indexed by pb.NodeState.

func init() { registerCommand(newNodeCommand) }

func newNodeCommand() *cobra.Command {
	var isCanceled, isForced bool
	drain := newNodeStateCommand("drain NODE", "Move a node's chunks or its vote to the other nodes of its site", func(n managedNode) (pb.NodeState, error) {
		if isCanceled {
			return pb.NodeState_NODE_STATE_ACTIVE, nil
		}
		return pb.NodeState_NODE_STATE_DRAINING, n.drainNode(pb.NodeState_NODE_STATE_DRAINING)
	})
	drain.Flags().BoolVar(&isCanceled, "cancel", false, "return a drained or removed node to service")
	remove := newNodeStateCommand("remove NODE", "Drain a node and remove it from its site", func(n managedNode) (pb.NodeState, error) {
		if isForced {
			return pb.NodeState_NODE_STATE_REMOVED, n.setCheckedState(pb.NodeState_NODE_STATE_REMOVED)
		}
		return pb.NodeState_NODE_STATE_REMOVED, n.drainNode(pb.NodeState_NODE_STATE_REMOVED)
	})
	remove.Flags().BoolVar(&isForced, "force", false, "skip draining, for a node that is lost; its chunks are restored from their other copies")
	return console.NewGroupCommand("node", "Take meta and volume nodes out of service", drain, remove)
}

// managedNode is the node that a command acts on.
type managedNode struct {
	config.Node
	command  *cobra.Command
	endpoint *transport.Endpoint
	meta     *metaclient.Client
}

// newNodeStateCommand returns a command that calls prepare and then gives the node the returned state.
func newNodeStateCommand(usage, description string, prepare func(managedNode) (pb.NodeState, error)) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: description, Args: cobra.ExactArgs(1)}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		endpoint, err := console.OpenEndpoint(command, "")
		if err != nil {
			return err
		}
		defer endpoint.Close()
		node, err := endpoint.Config().FindNode(arguments[0])
		if err != nil {
			return err
		}
		n := managedNode{node, command, endpoint, metaclient.New(endpoint, node.Site, metaclient.Options{})}
		defer n.meta.Close()
		state, err := prepare(n)
		if err == nil {
			err = n.setState(state, 0)
		}
		if err != nil {
			return err
		}
		return console.PrintReport(command, map[string]string{"node": node.Name, "state": nodeStateNames[state]}, func(output io.Writer) {
			fmt.Fprintf(output, "%s is %s\n", node.Name, nodeStateNames[state])
		})
	}
	console.AddConfigFlag(command)
	console.AddJSONFlag(command)
	return command
}

func (n managedNode) setState(state pb.NodeState, checkedRevision uint64) error {
	operation := &pb.Mutation_SetNodeState{SetNodeState: &pb.SetNodeState{Node: n.Name, State: state, CheckedRevision: checkedRevision}}
	_, err := n.meta.Mutate(n.command.Context(), &pb.Mutation{Operation: operation})
	return err
}

// setCheckedState sets the first of newStates, if checkRemainingMachines passes for the state that it changes.
func (n managedNode) setCheckedState(newStates ...pb.NodeState) error {
	for {
		state, err := n.meta.GetSiteState(n.command.Context())
		if err == nil {
			err = n.checkRemainingMachines(state, newStates)
		}
		if err == nil {
			err = n.setState(newStates[0], state.GetRevision())
		}
		if core.GetKind(err) != core.KindConflict {
			return err
		}
	}
}

// checkRemainingMachines fails unless the site can do without the node in each of newStates.
func (n managedNode) checkRemainingMachines(state *pb.SiteState, newStates []pb.NodeState) error {
	if n.ReadReplica {
		return nil
	}
	machines := map[string]bool{}
	for _, other := range n.endpoint.Config().ListNodes(n.Site, n.Role) {
		if other.Name != n.Name && !other.ReadReplica && state.GetNodeStates()[other.Name] == pb.NodeState_NODE_STATE_ACTIVE {
			machines[other.Machine] = true
		}
	}
	if len(machines) < minMachineCount {
		return fmt.Errorf("without %s its site would have active %s nodes on %d machine(s), and needs %d: add a node first", n.Name, n.Role, len(machines), minMachineCount)
	}
	if n.Role != config.RoleVolume {
		return nil
	}
	return n.checkStripes(state.GetNodeStates(), len(machines), newStates)
}

// drainNode starts draining and waits for its end. Draining continues if the command is interrupted.
func (n managedNode) drainNode(finalState pb.NodeState) error {
	ctx := n.command.Context()
	initial := monitor.ProbeNode(ctx, n.endpoint, n.Node)
	if initial.Err != nil {
		return fmt.Errorf("cannot drain %s; if it is lost, run `shotfs node remove --force %s`: %w", n.Name, n.Name, initial.Err)
	}
	if err := n.setCheckedState(pb.NodeState_NODE_STATE_DRAINING, finalState); err != nil {
		return err
	}
	return n.waitUntilDrained(ctx, int64(initial.Volume.GetStoredBytes()))
}

func (n managedNode) waitUntilDrained(ctx context.Context, initialBytes int64) error {
	progress := console.StartProgress(n.command, "Draining "+n.Name)
	defer progress.Stop()
	for core.Sleep(ctx, drainPollInterval) == nil {
		switch probe := monitor.ProbeNode(ctx, n.endpoint, n.Node); {
		case probe.Err != nil:
			progress.SetCompleted(0, 0, probe.Err.Error())
		case probe.Meta != nil && probe.Meta.GetReady() && !probe.Meta.GetVoter():
			return nil
		case probe.Volume.GetState() == pb.NodeState_NODE_STATE_DRAINING && probe.Volume.GetChunkCount() == 0:
			return nil
		case probe.Volume != nil:
			remainingBytes := probe.Volume.GetStoredBytes()
			progress.SetCompleted(initialBytes-int64(remainingBytes), initialBytes, config.Size(remainingBytes).String()+" left")
		}
	}
	return ctx.Err()
}
