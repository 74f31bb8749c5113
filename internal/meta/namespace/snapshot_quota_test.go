package namespace

import (
	"strings"
	"testing"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestQuotaDoesNotCreditAnIntermediateVersionThatASnapshotHolds(t *testing.T) {
	for name, isAlreadyPreserved := range map[string]bool{"preserved by the save": false, "preserved earlier": true} {
		t.Run(name, func(t *testing.T) {
			s := newTestCluster(t).lon
			s.makeDirectories("/show")
			s.requireSuccess(s.newQuota("/show", 15, 0))
			s.saveIntermediate(s.newSizedCommit("/show/cache", 10))
			s.saveIntermediate(s.newSizedCommit("/show/cache", 10))
			s.createSnapshot("/show", "hourly")
			if isAlreadyPreserved {
				s.requireSuccess(&pb.SetAttributes{Inode: s.statPath("/show/cache").Id, Attributes: &pb.AttributeChange{Mode: new(uint32(0o600))}})
			}
			s.requireRefusal(core.KindQuotaExceeded, s.newSizedCommit("/show/cache", 10))
			s.saveIntermediate(s.newSizedCommit("/show/cache", 5))
			s.saveIntermediate(s.newSizedCommit("/show/cache", 5))
		})
	}
}

func TestQuotaDoesNotCreditAMergedTailThatASnapshotHolds(t *testing.T) {
	const lineSize = 10
	s := newTestCluster(t).lon
	s.makeDirectories("/show")
	for range minMergeChunkCount {
		s.requireSuccess(s.newAppend("/show/log", strings.Repeat("x", lineSize)))
	}
	s.requireSuccess(s.newQuota("/show", minMergeChunkCount*lineSize+2, 0))
	s.requireSuccess(s.newAppend("/show/log", "x"))
	s.createSnapshot("/show", "hourly")
	s.requireRefusal(core.KindQuotaExceeded, s.newAppend("/show/log", "x"))
}
