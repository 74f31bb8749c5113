package tracing

import (
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// recentDuration is how long after a change a lookup counts as a part of its publish.
const recentDuration = 5 * time.Second

// RecordMutation records a span if mutation, which returned result, is a publish.
func RecordMutation(mutation *pb.Mutation, result *pb.MutationResult, stage Stage, start, end time.Time) {
	if inode := result.GetInode(); inode != nil && (mutation.GetRenameEntry() != nil || hasInlineData(mutation.GetCommitFile().GetVersion())) {
		RecordSpan(getInodeTraceID(inode), stage, start, end)
	}
}

// RecordLookups records a StageBarrier from start until now for each answer that is a recently changed small file.
func RecordLookups(answers []*pb.Answer, start time.Time) {
	for _, answer := range answers {
		inode := answer.GetInode()
		if size := inode.GetVersion().GetSize(); size > 0 && size <= core.MaxInlineSize && start.Sub(time.Unix(0, inode.GetChangeTime())) < recentDuration {
			RecordSpan(getInodeTraceID(inode), StageBarrier, start, time.Now())
		}
	}
}

// FindTraceID returns the trace of record, if it is a publish.
func FindTraceID(record *pb.Record) (id TraceID, isPublish bool) {
	for _, event := range record.GetEvents() {
		if event.GetPreviousLink() != nil || len(record.GetInlineData()) > 0 {
			return TraceID{Inode: event.GetInode(), Version: event.GetVersionNumber()}, true
		}
	}
	return TraceID{}, false
}

func getInodeTraceID(inode *pb.Inode) TraceID {
	return TraceID{Inode: inode.GetId(), Version: inode.GetVersion().GetNumber()}
}

func hasInlineData(version *pb.Version) bool {
	return slices.ContainsFunc(version.GetChunks(), func(chunk *pb.Chunk) bool { return len(chunk.GetInlineData()) > 0 })
}
