package fsclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/content"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/metaclient"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

// resendDelay separates the sends of a commit whose owner or second site is unreachable.
const resendDelay = 200 * time.Millisecond

// A chunk times out before its commit, because its error names the cause. The
// commit leaves time to keep the bytes before save_timeout has passed.
const (
	chunkTimeoutMargin  = 2500 * time.Millisecond
	commitTimeoutMargin = 2 * time.Second
	// keepTimeout is how much of that time Sync waits for the bytes to be kept.
	keepTimeout = time.Second
	// A shorter save_timeout reduces the margins in proportion.
	fullMarginTimeout = 10 * time.Second
)

// observation is the state of a file that is about to be saved, as of one barrier.
type observation struct {
	current   *Entry // Nil if the name does not exist or the inode was deleted. It lists chunks only if the save reuses some.
	path      string
	objective policy.Objective
}

func (o *observation) getVersion() *pb.Version {
	if o.current == nil {
		return nil
	}
	return o.current.Inode.GetVersion()
}

func (o *observation) getTarget(lease core.LeaseID) content.Target {
	return content.Target{Lease: lease, Allowed: o.objective.Allowed, Preferred: o.objective.PlaceOn, SiteOnly: o.objective.SiteDurability}
}

func setChunkListing(query *pb.Query, withChunks bool) *pb.Query {
	query.OmitChunks = !withChunks
	return query
}

// observeName observes the file that has the given name, if any does.
func (c *Client) observeName(ctx context.Context, link Link, size int64, withChunks bool) (*observation, error) {
	answers, index, err := c.meta.Query(ctx, setChunkListing(link.newLookupQuery(), withChunks), metaclient.NewPathsQuery(link.Parent))
	if err != nil {
		return nil, err
	}
	observed := &observation{}
	if observed.current, err = decodeEntry(link, answers[0], index); err != nil && !core.IsNotFound(err) {
		return nil, err
	}
	if observed.path, err = link.joinPath(answers[1]); err != nil {
		return nil, err
	}
	observed.objective, err = c.evaluatePolicy([]string{observed.path}, size)
	return observed, err
}

// observeInode observes a committed file. It fails with core.KindNotFound if the file was deleted.
func (c *Client) observeInode(ctx context.Context, id core.InodeID, link Link, size int64, withChunks bool) (*observation, error) {
	answers, index, err := c.meta.Query(ctx, setChunkListing(metaclient.NewInodeQuery(id), withChunks), metaclient.NewPathsQuery(id))
	if err != nil {
		return nil, err
	}
	current, err := decodeEntry(link, answers[0], index)
	if err != nil {
		return nil, err
	}
	if err := core.DecodeError(answers[1].GetError()); err != nil {
		return nil, err
	}
	paths := metaclient.DecodePaths(answers[1])
	if current.Inode.GetLinkCount() == 0 || len(paths) == 0 {
		return nil, core.Errorf(core.KindNotFound, "%q was deleted", link.Name)
	}
	objective, err := c.evaluatePolicy(paths, size)
	return &observation{current: current, path: paths[0], objective: objective}, err
}

// getSaveTimeout returns save_timeout less margin.
func (c *Client) getSaveTimeout(margin time.Duration) time.Duration {
	return time.Duration(c.options.Endpoint.Config().SaveTimeout) - c.scaleMargin(margin)
}

func (c *Client) scaleMargin(margin time.Duration) time.Duration {
	return min(margin, time.Duration(c.options.Endpoint.Config().SaveTimeout)/(fullMarginTimeout/margin))
}

// withSaveTimeout returns a context that ends once the uploads of s have made no progress for
// the save timeout. A large file or an overloaded link therefore slows a save but does not fail it.
func (s *chunkStore) withSaveTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return s.progress.WithIdleTimeout(ctx, s.client.getSaveTimeout(commitTimeoutMargin), errSaveTimeout)
}

var errSaveTimeout = core.Errorf(core.KindTimeout, "the save did not become durable within save_timeout")

// save is one commit of a buffer against one base version. It overcomes the
// refusals that concern the representation of the content, but never a conflict.
type save struct {
	store   *chunkStore
	content *content.Buffer
	// request has a version with only an ID. The content is added to each message.
	// An inode ID that the lease cannot create, such as zero, is replaced.
	request *pb.CommitFile
	// checkLease, if set, may forbid a commit under the given lease.
	checkLease func(*metaclient.Lease) error

	// requestID is set while a commit was sent and its outcome is unknown.
	requestID       *pb.RequestId
	isInlineRefused bool
}

// commitContent commits the content. The store must have an observation.
func (s *save) commitContent(ctx context.Context) (*pb.MutationResult, error) {
	for {
		lease, err := s.store.client.getLease(ctx)
		if err == nil && s.checkLease != nil {
			err = s.checkLease(lease)
		}
		if err != nil {
			return nil, err
		}
		result, err := s.runUnderLease(ctx, lease)
		if core.GetKind(err) != core.KindLeaseEnded || s.requestID != nil || core.Sleep(ctx, reissueDelay) != nil {
			return result, err
		}
	}
}

// runUnderLease sends every representation of the content under one request ID,
// so that a delayed copy of a refused one cannot take effect as well.
func (s *save) runUnderLease(ctx context.Context, lease *metaclient.Lease) (*pb.MutationResult, error) {
	requestID := s.requestID
	if requestID == nil {
		if s.request.GetLink() != nil && !lease.OwnsInode(core.InodeID(s.request.GetInode())) {
			id, err := lease.AllocateInode()
			if err != nil {
				return nil, err
			}
			s.request.Inode = uint64(id)
		}
		requestID = lease.BeginRequest()
		defer lease.CompleteRequest(requestID)
	}
	for {
		version, err := s.buildVersion(ctx, lease.ID())
		if err != nil {
			return nil, err
		}
		result, err := s.sendCommit(ctx, lease, requestID, version)
		if err == nil {
			s.content.MarkCommitted(version)
			s.store.firstEarlyObservation.Store(nil)
			return result, nil
		}
		if err := s.recoverFromRefusal(ctx, err); err != nil {
			return nil, err
		}
	}
}

// buildVersion makes every chunk durable. Chunks that were stored earlier may
// have lost a location since, so they are confirmed while the others upload, and
// uploaded again if necessary.
func (s *save) buildVersion(ctx context.Context, lease core.LeaseID) (*pb.Version, error) {
	s.content.UpdateLocations(s.store.observed.getVersion())
	stored := slices.DeleteFunc(s.content.ListStoredChunks(), isInline)
	if len(stored) == 0 {
		return s.uploadContent(ctx, lease)
	}
	var unprotected map[string]bool
	var confirmation errgroup.Group
	confirmation.Go(func() (err error) {
		unprotected, err = s.findUnprotectedChunks(ctx, stored)
		return err
	})
	version, err := s.uploadContent(ctx, lease)
	if confirmationError := confirmation.Wait(); err == nil {
		err = confirmationError
	}
	if err != nil || len(unprotected) == 0 {
		return version, err
	}
	if _, err := s.content.ReplaceChunks(ctx, func(chunk *pb.Chunk) bool { return unprotected[string(chunk.GetId())] }); err != nil {
		return nil, err
	}
	return s.uploadContent(ctx, lease)
}

func (s *save) uploadContent(ctx context.Context, lease core.LeaseID) (*pb.Version, error) {
	target := s.store.observed.getTarget(lease)
	if s.content.Size() <= core.MaxInlineSize && !s.isInlineRefused && !target.SiteOnly && target.Allowed.Contains(core.LocationInline) {
		return s.content.BuildInlineVersion(ctx)
	}
	return s.content.BuildVersion(ctx, target)
}

// isProtected reports whether copies at locations meet the file's durability.
func (s *save) isProtected(locations core.LocationSet) bool {
	objective := s.store.observed.objective
	locations &= objective.Allowed
	return locations.SurvivesSiteLoss() || (objective.SiteDurability && locations != 0)
}

// findUnprotectedChunks returns the IDs of the chunks that too few locations confirm.
func (s *save) findUnprotectedChunks(ctx context.Context, chunks []*pb.Chunk) (map[string]bool, error) {
	confirmed, err := s.store.client.volumes.Confirm(ctx, chunks)
	unprotected := map[string]bool{}
	for index, locations := range confirmed {
		if !s.isProtected(locations) {
			unprotected[string(chunks[index].GetId())] = true
		}
	}
	return unprotected, err
}

// isRefusal reports whether err proves that a mutation had no effect.
func isRefusal(err error) bool {
	switch core.GetKind(err) {
	case core.KindInternal, core.KindCanceled, core.KindTimeout, core.KindUnavailable, core.KindUnreachable, core.KindRequestExpired:
		return false
	default:
		return true
	}
}

// sendCommit repeats one commit, under one request ID, until it has an outcome or ctx ends.
func (s *save) sendCommit(ctx context.Context, lease *metaclient.Lease, requestID *pb.RequestId, version *pb.Version) (*pb.MutationResult, error) {
	request := proto.CloneOf(s.request)
	request.Version.Size, request.Version.Chunks = version.GetSize(), version.GetChunks()
	mutation := &pb.Mutation{
		RequestId: requestID, Durable: !s.store.observed.objective.SiteDurability, Operation: &pb.Mutation_CommitFile{CommitFile: request},
	}
	for {
		wasSent := s.requestID != nil
		s.requestID = requestID
		result, err := lease.Mutate(ctx, mutation)
		kind := core.GetKind(err)
		// These two refusals precede deduplication, so an earlier send may have taken effect.
		isInconclusive := kind == core.KindInlineRefused || (kind == core.KindLeaseEnded && wasSent) || errors.Is(err, metaclient.ErrResent)
		if err == nil || (isRefusal(err) && !isInconclusive) {
			s.requestID = nil
			return result, err
		}
		if isTransient := kind == core.KindUnreachable || kind == core.KindTimeout; !isTransient || core.Sleep(ctx, resendDelay) != nil {
			return nil, err
		}
	}
}

// recoverFromRefusal changes the content's representation so that refusal does
// not recur. It returns refusal if nothing can.
func (s *save) recoverFromRefusal(ctx context.Context, refusal error) error {
	switch core.GetKind(refusal) {
	case core.KindInlineRefused:
		if !s.isInlineRefused {
			s.isInlineRefused = true
			_, err := s.store.refreshObservation(ctx) // A new residency rule may be the cause.
			return err
		}
		return s.replaceChunks(ctx, refusal, isInline)
	case core.KindChunkReleased:
		observed, err := s.store.refreshObservation(ctx)
		if err != nil {
			return err
		}
		isCurrent := map[string]bool{}
		for _, chunk := range observed.getVersion().GetChunks() {
			isCurrent[string(chunk.GetId())] = true
		}
		return s.replaceChunks(ctx, refusal, func(chunk *pb.Chunk) bool { return !chunk.GetNew() && !isCurrent[string(chunk.GetId())] })
	case core.KindUnprotected: // The policy or the path changed after the observation.
		previous := s.store.observed.getTarget(0)
		if observed, err := s.store.refreshObservation(ctx); err != nil || observed.getTarget(0) != previous {
			return err
		}
	}
	return refusal
}

func (s *save) replaceChunks(ctx context.Context, refusal error, isSelected func(*pb.Chunk) bool) error {
	count, err := s.content.ReplaceChunks(ctx, isSelected)
	if err == nil && count == 0 {
		return refusal
	}
	return err
}
