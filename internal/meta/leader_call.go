package meta

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/core"
)

// leaderWaitTimeout is how long a replica holds a client's request while the site has no leader.
const leaderWaitTimeout = time.Second

// leaderCall is a call that a replica makes for its clients.
type leaderCall struct {
	name       string
	connection *grpc.ClientConn
	ctx        context.Context // Ends once this replica no longer takes that node for the leader.
	finish     func()          // Ends ctx and releases it.
}

// connectToLeader returns a call of the leader, which may be this node. Unless it fails, the caller must call finish.
func (s *server) connectToLeader(ctx context.Context) (leaderCall, error) {
	waitContext, stopWaiting := context.WithTimeout(ctx, leaderWaitTimeout)
	defer stopWaiting()
	name, tenure, err := s.group.WaitForLeader(waitContext)
	if err != nil {
		return leaderCall{}, core.Errorf(core.KindNotLeader, "%s knows no leader", s.node.Name)
	}
	node, err := s.endpoint.Config().FindNode(name)
	if err != nil {
		return leaderCall{}, &core.Error{Kind: core.KindNotLeader, Message: err.Error(), Leader: name}
	}
	connection, err := s.endpoint.GetConnection(node)
	if err != nil {
		return leaderCall{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	stopCancellation := context.AfterFunc(tenure, cancel)
	return leaderCall{name: name, connection: connection, ctx: ctx, finish: func() {
		stopCancellation()
		cancel()
	}}, nil
}

// convertError makes a client retry at this replica after a failure of the leader, so that
// an election opens no connection.
func (c leaderCall) convertError(err error) error {
	if err == nil {
		return nil
	}
	return core.Errorf(core.KindNotLeader, "call of the leader %s: %v", c.name, err)
}
