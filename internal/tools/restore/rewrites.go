package restore

import (
	"cmp"
	"context"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// findContentVersion returns the version that gave the live file of entry its bytes: the rewrites after it,
// which only added copies, are not changes to undo. versions are those of that file, newest first.
func (r Reader) findContentVersion(ctx context.Context, entry *Entry, versions []HeldVersion) (*pb.Version, error) {
	latest := entry.Live.GetVersion()
	for _, held := range versions {
		if latest == nil || held.Version.GetNumber() != latest.GetNumber()-1 {
			continue
		}
		if !latest.GetRewrite() {
			if isRewrite, err := r.isUnmarkedRewrite(ctx, entry, latest, held); !isRewrite || err != nil {
				return latest, err
			}
		}
		latest = held.Version
	}
	return latest, nil
}

// isUnmarkedRewrite recognizes the rewrite of a move out of `durability: site` before cluster version 4, which did not mark it:
// version was committed before the file got the path of entry, and kept both the bytes and the modification time of previous.
func (r Reader) isUnmarkedRewrite(ctx context.Context, entry *Entry, version *pb.Version, previous HeldVersion) (bool, error) {
	if len(entry.holders) == 0 || version.GetCommitTime() > max(entry.holders[0].startTime, entry.historyStartTime) ||
		version.GetSize() != previous.Version.GetSize() || entry.Live.GetModifyTime() > previous.Version.GetCommitTime() {
		return false, nil
	}
	id := core.InodeID(entry.Live.GetId())
	isEqual, err := r.haveEqualContent(ctx, newPastQuery(id, version), newPastQuery(id, previous.Version))
	if core.IsNotFound(err) { // previous has expired since it was listed.
		return false, nil
	}
	return isEqual, err
}

func newPastQuery(id core.InodeID, version *pb.Version) *pb.Query {
	return metaclient.NewPastInodeQuery(id, version.GetCommitTime())
}

// haveEqualContent reports whether the versions that two queries return have chunks of the same ranges and checksums.
func (r Reader) haveEqualContent(ctx context.Context, first, second *pb.Query) (bool, error) {
	answers, _, err := r.Meta.Query(ctx, first, second)
	if err != nil {
		return false, err
	}
	isEqual := slices.EqualFunc(answers[0].GetInode().GetVersion().GetChunks(), answers[1].GetInode().GetVersion().GetChunks(), func(a, b *pb.Chunk) bool {
		return a.GetOffset() == b.GetOffset() && a.GetLength() == b.GetLength() && a.GetChecksum() == b.GetChecksum()
	})
	return isEqual, core.DecodeError(cmp.Or(answers[0].GetError(), answers[1].GetError()))
}
