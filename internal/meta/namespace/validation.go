package namespace

import (
	"log/slog"
	"runtime/debug"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A mutation is first executed after it is committed. This file keeps it from stopping a replica or a stream.

const (
	// maxRecordSize bounds a mutation and a record. The rest of a message is for the records that precede it in a batch.
	maxRecordSize = core.MaxMessageSize / 4 * 3
	// maxRefusalLength bounds the error message that a record stores.
	maxRefusalLength = 4096
)

// SanitizeMutation removes the unknown fields of mutation, which a record would repeat. It fails
// if mutation must not be proposed or forwarded. A replica of an older build depends on this check.
func SanitizeMutation(mutation *pb.Mutation) error {
	discardUnknownFields(mutation.ProtoReflect())
	if commit := mutation.GetCommitFile(); commit.GetLink() == nil && commit.GetRetryCondition().GetNameTime() != 0 {
		return core.Errorf(core.KindInvalid, "retry_condition.name_time requires a commit with a link")
	}
	return checkRecordSize(mutation)
}

func discardUnknownFields(message protoreflect.Message) {
	if len(message.GetUnknown()) > 0 {
		message.SetUnknown(nil)
	}
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil || field.IsMap(): // No map of a mutation has messages as values.
		case field.IsList():
			for index := range value.List().Len() {
				discardUnknownFields(value.List().Get(index).Message())
			}
		default:
			discardUnknownFields(value.Message())
		}
		return true
	})
}

func checkRecordSize(change proto.Message) error {
	if size := proto.Size(change); size > maxRecordSize {
		return core.Errorf(core.KindTooLarge, "the encoded change has %d bytes, the limit is %d", size, maxRecordSize)
	}
	return nil
}

// runPlan turns a panic of plan into a refusal. A planner only reads, so every replica refuses alike and keeps its state.
func (p *planner) runPlan(plan func(*planner) error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("refused a command whose planner panicked", "cause", cause, "stack", string(debug.Stack()))
			err = core.Errorf(core.KindInvalid, "the request cannot be executed; the meta node's log has the cause")
		}
	}()
	if err := plan(p); err != nil || !p.hasClusterVersion(core.ClusterVersion4) {
		return err
	}
	return checkRecordSize(p.record)
}

// encodeRefusal returns err as a record stores it.
func (p *planner) encodeRefusal(err error) *pb.Error {
	encoded := core.EncodeError(err)
	if len(encoded.Message) > maxRefusalLength && p.hasClusterVersion(core.ClusterVersion4) {
		const keptLength = maxRefusalLength/2 - 2
		encoded.Message = slices.Concat(encoded.Message[:keptLength], []byte("..."), encoded.Message[len(encoded.Message)-keptLength:])
	}
	return encoded
}
