package transport

import (
	"encoding/binary"
	"slices"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
)

// DataMessage is a message with a bytes field called data.
type DataMessage interface {
	proto.Message
	GetData() []byte
}

// Payload stands for Message with Data as its data field, in SendMsg and RecvMsg.
// Without TotalLength the wire format is that of Message, so the other end need not use a Payload.
//
// SendMsg does not copy Data, so the caller must never modify it afterwards.
// RecvMsg appends to Data, and allocates it if it is empty.
type Payload struct {
	Message DataMessage
	Data    []byte
	// TotalLength, if known, is the length of the data of all Payloads of the call.
	TotalLength int
	// Buffer is the memory under Data, if it can be reused. A sender holds it until SendMsg
	// returns. RecvMsg sets it, and makes the caller its holder, once an attachment is complete.
	Buffer *core.Buffer
}

// attachedPayload is a Payload whose data may be in the call's attachment. It is then encoded
// as attachmentTag, attachedLength and the message's other fields.
type attachedPayload struct {
	*Payload
	attachedLength int
}

// attachmentTag starts no protobuf message, because its field number is zero.
const attachmentTag = 1

func (p *Payload) encodeDataTag() uint64 {
	return protowire.EncodeTag(p.Message.ProtoReflect().Descriptor().Fields().ByName("data").Number(), protowire.BytesType)
}

// payloadCodec is the protobuf codec, extended to *Payload and switchMarker.
type payloadCodec struct{ encoding.CodecV2 }

var codec = payloadCodec{encoding.GetCodecV2(grpcproto.Name)}

// Marshal puts the data field first, where Unmarshal looks for it.
func (c payloadCodec) Marshal(value any) (mem.BufferSlice, error) {
	if _, isMarker := value.(switchMarker); isMarker {
		return mem.BufferSlice{mem.SliceBuffer{0}}, nil
	}
	if attached, ok := value.(*attachedPayload); ok {
		encoded, err := proto.MarshalOptions{}.MarshalAppend(protowire.AppendVarint([]byte{attachmentTag}, uint64(attached.attachedLength)), attached.Message)
		return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
	}
	payload, ok := value.(*Payload)
	if !ok {
		return c.CodecV2.Marshal(value)
	}
	payload.Buffer.Retain() // It is never released, because gRPC may read Data at any later time.
	prefix := protowire.AppendVarint(protowire.AppendVarint(nil, payload.encodeDataTag()), uint64(len(payload.Data)))
	otherFields, err := proto.Marshal(payload.Message)
	return mem.BufferSlice{mem.SliceBuffer(prefix), mem.SliceBuffer(payload.Data), mem.SliceBuffer(otherFields)}, err
}

func (c payloadCodec) Unmarshal(encoded mem.BufferSlice, value any) error {
	if received, ok := value.(*messageOrMarker); ok {
		received.isMarker = encoded.Len() == 1 && encoded.Materialize()[0] == 0
		if received.isMarker {
			return nil
		}
		value = received.message
	}
	attached, acceptsAttachment := value.(*attachedPayload)
	if acceptsAttachment {
		value = attached.Payload
	}
	payload, ok := value.(*Payload)
	if !ok {
		return c.CodecV2.Unmarshal(encoded, value)
	}
	reader := encoded.Reader()
	defer reader.Close()
	tag, tagErr := binary.ReadUvarint(reader)
	length, lengthErr := binary.ReadUvarint(reader)
	if acceptsAttachment && tag == attachmentTag && lengthErr == nil && length <= core.MaxChunkSize {
		attached.attachedLength = int(length)
		return proto.Unmarshal(appendFromReader(nil, reader, reader.Remaining()), payload.Message)
	}
	if tagErr != nil || lengthErr != nil || tag != payload.encodeDataTag() || length > uint64(reader.Remaining()) {
		err := c.CodecV2.Unmarshal(encoded, payload.Message)
		payload.Data = append(payload.Data, payload.Message.GetData()...)
		return err
	}
	payload.Data = slices.Grow(payload.Data, max(payload.TotalLength-len(payload.Data), 0))
	payload.Data = appendFromReader(payload.Data, reader, int(length))
	return proto.Unmarshal(appendFromReader(nil, reader, reader.Remaining()), payload.Message)
}

// appendFromReader requires that reader has length bytes left.
func appendFromReader(data []byte, reader *mem.Reader, length int) []byte {
	data = slices.Grow(data, length)
	count, _ := reader.Read(data[len(data) : len(data)+length])
	return data[:len(data)+count]
}
