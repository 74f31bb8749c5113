package failedsave

import (
	"bytes"
	"errors"
	"hash/crc32"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/proto/pb"
)

var recordChecksumTable = crc32.MakeTable(crc32.Castagnoli)

// checksumTag starts the field PendingSave.checksum.
var checksumTag = protowire.AppendTag(nil, 31, protowire.Fixed32Type)

func appendChecksum(encoded []byte) []byte {
	return protowire.AppendFixed32(slices.Concat(encoded, checksumTag), crc32.Checksum(encoded, recordChecksumTable))
}

// encodeRecord returns the stored form of a failed save, which ends with its checksum.
func encodeRecord(state *pb.PendingSave) ([]byte, error) {
	encoded, err := proto.Marshal(state)
	return appendChecksum(encoded), err
}

// decodeRecord is the inverse of encodeRecord. It also accepts a record without a checksum.
func decodeRecord(encoded []byte, state *pb.PendingSave) error {
	size := max(len(encoded)-len(checksumTag)-protowire.SizeFixed32(), 0)
	if bytes.Equal(appendChecksum(encoded[:size]), encoded) {
		return proto.Unmarshal(encoded[:size], state)
	}
	err := proto.Unmarshal(encoded, state)
	if err == nil && (bytes.HasPrefix(encoded[size:], checksumTag) || len(state.ProtoReflect().GetUnknown()) > 0) {
		return errors.New("its checksum does not match")
	}
	return err
}
