package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/shotfs/proto/pb"
)

// outbox has the messages of one critical section of Group.mutex.
type outbox struct {
	messages []addressedMessage
	// lastAcknowledgement is the last successful MsgAppResp since the last tick.
	lastAcknowledgement acknowledgement
}

type addressedMessage struct {
	outgoingMessage
	name string
}

type acknowledgement struct{ toID, term, index uint64 }

// sendEnvelope queues entries at once, which keeps them in order. Other messages wait for unlockAndSend.
func (r *replica) sendEnvelope(name string, envelope *pb.RaftEnvelope, message *raftpb.Message) {
	switch outgoing := (outgoingMessage{envelope, message}); {
	case name == "" || r.outbox.isRepeatedAcknowledgement(message):
	case message.GetType() == raftpb.MsgApp:
		r.group.peers.getStream(streamKey{name: name, carriesEntries: true}).enqueueMessage(outgoing)
	default:
		r.outbox.messages = append(r.outbox.messages, addressedMessage{outgoing, name})
	}
}

// isRepeatedAcknowledgement is true for the answer to a MsgApp that only advanced the commit index. If the
// first acknowledgement was lost, the leader asks again after a heartbeat, and a tick has passed by then.
func (o *outbox) isRepeatedAcknowledgement(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgAppResp || message.GetReject() {
		return false
	}
	previous := o.lastAcknowledgement
	o.lastAcknowledgement = acknowledgement{message.GetTo(), message.GetTerm(), message.GetIndex()}
	return o.lastAcknowledgement == previous
}

// unlockAndSend releases g.mutex, and then sends the outbox from the calling goroutine. It never blocks.
func (g *Group) unlockAndSend() {
	var messages []addressedMessage
	if g.replica != nil {
		messages, g.replica.outbox.messages = g.replica.outbox.messages, nil
	}
	g.mutex.Unlock()
	for _, message := range messages {
		g.peers.getStream(streamKey{name: message.name}).sendOrEnqueueMessage(message.outgoingMessage)
	}
}
