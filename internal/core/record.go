package core

import (
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/proto/pb"
)

// Protobuf's encoding is stable only within one binary. From cluster version 3 a record therefore keeps, as
// Body, the bytes that its site hashed, and no other site encodes it again. In memory it also has the decoded fields.

// PackRecord returns the form in which to send record, which omits the fields that its Body repeats,
// other than those that identify it.
func PackRecord(record *pb.Record) *pb.Record {
	if len(record.GetBody()) == 0 {
		return record
	}
	return &pb.Record{
		Format: record.Format, Site: record.Site, Position: record.Position, Body: record.Body, Hash: record.Hash, InlineData: record.InlineData,
		DeferredCopies: record.DeferredCopies,
	}
}

// PackRecords is PackRecord for each of records.
func PackRecords(records []*pb.Record) []*pb.Record {
	packed := make([]*pb.Record, len(records))
	for index, record := range records {
		packed[index] = PackRecord(record)
	}
	return packed
}

// UnpackRecord reverses PackRecord. It does not verify the hash.
func UnpackRecord(packed *pb.Record) (*pb.Record, error) {
	if len(packed.GetBody()) == 0 {
		return packed, nil
	}
	record := &pb.Record{}
	if err := proto.Unmarshal(packed.Body, record); err != nil {
		return nil, Errorf(KindCorrupt, "decode record %d of site %d: %w", packed.Position, packed.Site, err)
	}
	record.Body, record.Hash, record.InlineData, record.DeferredCopies = packed.Body, packed.Hash, packed.InlineData, packed.DeferredCopies
	return record, nil
}
