package failedsave

import (
	"context"
	"slices"

	"github.com/tallowmere/shotfs/proto/pb"
)

// A farm kills tasks all day, so only the latest abandoned files are kept.
const (
	MaxAbandonedCount = 100
	maxAbandonedSize  = 1 << 30
)

// KeepAbandonedSave stores the dataSize bytes of export, from a writer that was killed, as a save that is never retried.
func (s *Store) KeepAbandonedSave(ctx context.Context, state *pb.PendingSave, dataSize uint64, export ExportFunc) {
	state.IsAbandoned, state.RetryPolicy, state.DataSize = true, pb.RetryPolicy_RETRY_POLICY_NEVER, dataSize
	if dataSize > maxAbandonedSize {
		state.Commit, state.DataSize = nil, 0
	}
	s.KeepBytes(ctx, s.AddSave(state), export)
	s.trimAbandonedSaves(ctx)
}

func (s *Store) trimAbandonedSaves(ctx context.Context) {
	var totalSize uint64
	saves := s.ListSaves((*pb.PendingSave).GetIsAbandoned)
	for index, failed := range slices.Backward(saves) {
		totalSize += failed.state.Load().GetDataSize()
		if (len(saves)-index > MaxAbandonedCount || totalSize > maxAbandonedSize) && failed.Lock(ctx) == nil {
			LogUpdateError(s.RemoveSave(failed, nil))
			failed.Unlock()
		}
	}
}
