// Package fragmentstream carries the fragments of saves over persistent connections, on which a
// fragment costs no call, no stream and no timer of its own. See journal/byte-path.md.
//
// The client sends requests: a pb.FragmentHeader and its data. The server sends a pb.FragmentResponse
// for each Step of a request, in any order. Each message follows its length, as 32 big-endian bits.
// Requests cannot be canceled once they are sent. A server that lacks memory stops reading.
package fragmentstream

import (
	"encoding/binary"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	lengthSize     = 4
	maxMessageSize = 16 << 10
)

// Step is one of the two things that a request can ask for.
type Step uint8

const (
	// StepStore ends once the fragment is durable at the receiver.
	StepStore Step = 1 << iota
	// StepDeliver ends once the fragment is in the memory of its assembler, or durable at its off-site holder. Padding is delivered to the receiver.
	StepDeliver
)

// ReportFunction receives the result of each step of a request, once. It must not block.
type ReportFunction func(Step, error)

// stepSet is a union of Steps.
type stepSet uint8

// IsStored reports whether header asks for StepStore.
func IsStored(header *pb.FragmentHeader) bool {
	return len(header.GetTable()) > 0 && !header.GetSkipsStore()
}

func getSteps(header *pb.FragmentHeader) (steps stepSet) {
	if IsStored(header) {
		steps |= stepSet(StepStore)
	}
	if header.GetAssembler() != "" || header.GetOffSiteHolder() != "" || steps == 0 {
		steps |= stepSet(StepDeliver)
	}
	return steps
}

func (s stepSet) reportFailure(report ReportFunction, err error) {
	for _, step := range []Step{StepStore, StepDeliver} {
		if s&stepSet(step) != 0 {
			report(step, err)
		}
	}
}

func encodeMessage(message proto.Message) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint32(nil, uint32(proto.Size(message))), message)
}

// readMessage reads no byte beyond the message.
func readMessage(reader io.Reader, message proto.Message) error {
	var prefix [lengthSize]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(prefix[:])
	if size > maxMessageSize {
		return core.Errorf(core.KindTooLarge, "a message has %d bytes, expected at most %d", size, maxMessageSize)
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(reader, encoded); err != nil {
		return err
	}
	return proto.Unmarshal(encoded, message)
}
