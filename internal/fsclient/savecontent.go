package fsclient

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (s *save) storeContent(ctx context.Context, lease core.LeaseID, refusal error) (version *pb.Version, err error) {
	if s.version != nil && s.lease != lease && pendingsave.GetOutcome(s.state) == pendingsave.Unknown {
		s.content.RetainUploads() // Below cluster version 3 the doubt outlasts its lease, and the owner may have committed them.
	}
	s.lease, s.listedEntry, s.chunkMerge = lease, nil, nil
	defer s.store.stalledLocations.Store(0)
	defer func() { err = s.attributeToOutage(ctx, err) }()
	isAppend := s.state.GetCommit().GetMode() == pb.CommitMode_COMMIT_MODE_APPEND
	if s.content == nil {
		s.content, err = s.store.client.loadContent(ctx, s.stored, s.store)
	} else if refusal != nil {
		err = s.recoverFromRefusal(ctx, refusal)
	}
	if err == nil && isAppend {
		err = s.protectCurrentVersion(ctx)
	}
	if err != nil {
		return nil, err
	}
	version, err = s.buildVersion(ctx, lease)
	if err == nil {
		s.version, s.target = version, s.store.observed.getTarget(0)
	}
	if err == nil && isAppend {
		s.prepareChunkMerge(ctx)
	}
	return version, err
}

// attributeToOutage returns the outage that would fail the commit in place of err, if err is an unreachable source
// of a chunk. Only an outage has a duration, without which each save would wait for a whole save_timeout.
func (s *save) attributeToOutage(ctx context.Context, err error) error {
	observed := s.store.observed
	if core.GetKind(err) != core.KindUnreachable || core.GetOutageDuration(err) > 0 || observed.getVersion() == nil || observed.objective.SiteDurability {
		return err
	}
	outage := s.store.client.probeOwner(ctx, observed.current.ID(), observed.current.Link, observed.getVersion().GetSize())
	if core.GetOutageDuration(outage) > 0 {
		return outage
	}
	return err
}

// buildVersion makes every chunk durable. Chunks that were stored earlier may
// have lost a location since, so they are confirmed while the others upload, and
// uploaded again if necessary.
func (s *save) buildVersion(ctx context.Context, lease core.LeaseID) (*pb.Version, error) {
	if err := s.replaceMergedSuffixes(ctx); err != nil {
		return nil, err
	}
	s.content.UpdateLocations(s.store.observed.getVersion())
	stored := slices.DeleteFunc(s.content.ListStoredChunks(), core.IsInline)
	if len(stored) == 0 {
		return s.uploadContent(ctx, lease)
	}
	var unprotected map[string]bool
	var confirmation errgroup.Group
	confirmation.Go(func() (err error) {
		unprotected, err = s.findUnusableChunks(ctx, stored)
		return err
	})
	version, err := s.uploadContent(ctx, lease)
	if confirmationError := confirmation.Wait(); err == nil {
		err = confirmationError
	}
	if err != nil || len(unprotected) == 0 {
		return version, err
	}
	// One chunk goes first, so that a site that can store none fails without reading a large file back.
	for _, maxCount := range []int{1, len(unprotected)} {
		_, err = s.content.ReplaceChunks(ctx, func(chunk *pb.Chunk) bool {
			if !unprotected[string(chunk.GetId())] {
				return false
			}
			maxCount--
			return maxCount >= 0
		})
		if err == nil {
			version, err = s.uploadContent(ctx, lease)
		}
		if err != nil {
			return nil, err
		}
	}
	return version, nil
}

// replaceMergedSuffixes gives new IDs to the inline chunks that the current version does not have
// as they were sent. The owner merges small appends into one longer chunk with the ID of the last.
func (s *save) replaceMergedSuffixes(ctx context.Context) error {
	getLengthByID := sync.OnceValue(func() map[string]uint32 {
		lengthByID := map[string]uint32{}
		for _, chunk := range s.store.observed.getVersion().GetChunks() {
			lengthByID[string(chunk.GetId())] = chunk.GetLength()
		}
		return lengthByID
	})
	_, err := s.content.ReplaceChunks(ctx, func(chunk *pb.Chunk) bool {
		return len(chunk.GetInlineData()) > 0 && getLengthByID()[string(chunk.GetId())] != chunk.GetLength()
	})
	return err
}

func (s *save) uploadContent(ctx context.Context, lease core.LeaseID) (*pb.Version, error) {
	target := s.store.observed.getTarget(lease)
	if s.content.Size() <= core.MaxInlineSize && !s.isInlineRefused && !target.SiteOnly && target.Allowed.Contains(core.LocationInline) {
		return s.content.BuildInlineVersion(ctx)
	}
	return s.content.BuildVersion(ctx, target)
}

// isProtected reports whether the copies of chunk at locations meet the file's durability.
func (s *save) isProtected(chunk *pb.Chunk, locations core.LocationSet) bool {
	locations &= s.store.observed.objective.Allowed
	return survivesSiteLoss(chunk, locations) || locations.Len() >= s.getRequiredLocationCount()
}

func (s *save) getRequiredLocationCount() int {
	if objective := s.store.observed.objective; objective.SiteDurability || objective.MayDeferOffSiteCopy {
		return 1
	}
	return core.FailureDomainCount
}

// findUnprotectedChunks returns the IDs of the chunks that too few locations confirm.
func (s *save) findUnprotectedChunks(ctx context.Context, chunks []*pb.Chunk) (map[string]bool, error) {
	confirmed, err := s.confirmChunks(ctx, chunks, false)
	unprotected := map[string]bool{}
	for index, locations := range confirmed {
		if !s.isProtected(chunks[index], locations) {
			unprotected[string(chunks[index].GetId())] = true
		}
	}
	return unprotected, err
}

// recoverFromRefusal changes the content's representation so that refusal does
// not recur. It returns refusal if nothing can.
func (s *save) recoverFromRefusal(ctx context.Context, refusal error) error {
	switch core.GetKind(refusal) {
	case core.KindInlineRefused:
		if !s.isInlineRefused {
			s.isInlineRefused = true
			return nil
		}
		return s.replaceChunks(ctx, refusal, core.IsInline)
	case core.KindChunkReleased:
		isCurrent := map[string]bool{}
		for _, chunk := range s.store.observed.getVersion().GetChunks() {
			isCurrent[string(chunk.GetId())] = true
		}
		return s.replaceChunks(ctx, refusal, func(chunk *pb.Chunk) bool { return !chunk.GetNew() && !isCurrent[string(chunk.GetId())] })
	case core.KindUnprotected: // The policy or the path changed after the observation.
		if s.store.observed.getTarget(0) != s.target {
			return nil
		}
		if !s.target.SiteOnly { // Only a new chunk enters the backlog of offline mode, and only until the mode ends.
			state, err := s.store.client.meta.GetSiteState(ctx)
			if err != nil {
				return err
			}
			return s.replaceChunks(ctx, refusal, func(chunk *pb.Chunk) bool {
				return hasSingleLocation(chunk) && (!chunk.GetNew() || !s.target.MayDeferOffSiteCopy) || chunk.GetNew() && listsRetiredSite(chunk, state)
			})
		}
	}
	return refusal
}

// listsRetiredSite can be true for a new chunk, because volumes learn of a retirement up to a second late.
func listsRetiredSite(chunk *pb.Chunk, state *pb.SiteState) bool {
	return slices.ContainsFunc(state.GetSites(), func(site *pb.SiteInfo) bool {
		return site.GetRetired() && core.GetLocations(chunk).Contains(core.Location(site.GetId()))
	})
}

func (s *save) replaceChunks(ctx context.Context, refusal error, isSelected func(*pb.Chunk) bool) error {
	count, err := s.content.ReplaceChunks(ctx, isSelected)
	if err == nil && count == 0 {
		return refusal
	}
	return err
}

// listCurrentChunks reads the observed file again, with its chunks, once for each storeContent.
func (s *save) listCurrentChunks(ctx context.Context) (entry *Entry, err error) {
	if s.listedEntry == nil {
		s.listedEntry, err = s.store.client.queryEntry(ctx, Link{}, metaclient.NewInodeQuery(s.store.observed.current.ID()))
	}
	return s.listedEntry, err
}
