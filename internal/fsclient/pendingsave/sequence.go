package pendingsave

import (
	"bytes"

	"github.com/tallowmere/shotfs/proto/pb"
)

// Failed saves of one file that began during one outage all have the same base version. Each
// passes its result on to the next, so that they commit in order but replace no other client's version.

// IsSameFile reports whether two saves address one name or one inode.
func IsSameFile(a, b *pb.PendingSave) bool {
	link, inode := a.GetLink(), a.GetCommit().GetInode()
	return (link.GetParent() != 0 && link.GetParent() == b.GetLink().GetParent() && bytes.Equal(link.GetName(), b.GetLink().GetName())) ||
		(inode != 0 && inode == b.GetCommit().GetInode())
}

// Rebase updates next, the failed save that follows previous in their file.
// result is that of previous, or nil if previous was discarded.
func Rebase(next, previous *pb.PendingSave, result *pb.MutationResult) {
	commit, nextBaseID := previous.GetCommit(), next.GetCommit().GetBaseVersionId()
	if next.GetCommit() == nil || (nextBaseID != previous.GetOriginalBaseVersionId() && nextBaseID != commit.GetBaseVersionId()) {
		return
	}
	// A writer that read the base version has not seen previous, and would undo it.
	hasUnseenContent := next.GetPreviousVersionId() != commit.GetVersion().GetId() && commit.GetVersion().GetSize() > 0
	if next.GetDependsOnBase() && hasUnseenContent {
		return
	}
	next.Commit.BaseVersionId, next.BaseVersionNumber = commit.GetBaseVersionId(), previous.GetBaseVersionNumber()
	if result != nil {
		rebaseOnResult(next, previous, result)
	}
}

func rebaseOnResult(next, previous *pb.PendingSave, result *pb.MutationResult) {
	// An append or a join may have followed a version of another client.
	if commit := previous.GetCommit(); commit.GetMode() == pb.CommitMode_COMMIT_MODE_REPLACE || result.GetVersionNumber() == previous.GetBaseVersionNumber()+1 {
		next.Commit.BaseVersionId, next.BaseVersionNumber = commit.GetVersion().GetId(), result.GetVersionNumber()
	}
}

// RebaseOnIncludedSave updates save once the doubt of its IncludedSave has ended. result is nil unless that was committed.
func RebaseOnIncludedSave(save *pb.PendingSave, result *pb.MutationResult) {
	if result != nil && save.GetCommit().GetBaseVersionId() == save.GetOriginalBaseVersionId() {
		rebaseOnResult(save, save.GetIncludedSave(), result)
	}
	save.IncludedSave = nil
}
