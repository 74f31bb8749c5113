package placement

import (
	"cmp"
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// verificationRequest asks which locations of chunk can read an intact copy.
type verificationRequest struct {
	chunk  *pb.Chunk
	intact core.LocationSet
}

// verifyCopies has no timeout, because it may download from the bucket behind other transfers.
func (e *executor) verifyCopies(ctx context.Context, bucketReader core.Location, requests []*verificationRequest) error {
	chunks := make([]*pb.Chunk, len(requests))
	for index, request := range requests {
		chunks[index] = request.chunk
	}
	results, err := e.volumes.VerifyThrough(ctx, chunks, bucketReader)
	for index, intact := range results {
		requests[index].intact = intact
	}
	return err
}

// verifyDrops returns the drops of w for which two remaining locations, or a sufficient bucket, have read an intact copy, and an
// error if there are others. Volumes repair the corruption that they find; this replaces the bucket's objects.
func (e *executor) verifyDrops(ctx context.Context, w work) (verified []chunkAction, err error) {
	requests := make([]*verificationRequest, len(w.drops))
	for index, action := range w.drops {
		requests[index] = &verificationRequest{chunk: volumeclient.DescribeChunk(action.chunk, action.getKept())}
	}
	if err := e.batchersBySite[w.bucketReader]().verifications.submitItems(ctx, requests...); err != nil {
		return nil, err
	}
	var replacementErr error
	for index, action := range w.drops {
		intact := requests[index].intact
		if (action.getKept() &^ intact).Contains(core.LocationBucket) && replacementErr == nil {
			replacementErr = replaceCopy(ctx, e.volumes, listedCopies{w.file, action.chunkPlan, bucketSet}, core.LocationBucket, w.bucketReader)
		}
		if action.desired &= intact; action.isSufficient(intact) {
			verified = append(verified, action)
		} else {
			err = action.explainRefusal()
		}
	}
	return verified, cmp.Or(err, replacementErr)
}

type dropRequest struct {
	work
	err error // Set if a chunk of this file alone was not confirmed.
}

var errUnconfirmed = core.Errorf(core.KindUnprotected, "a surplus copy is kept because fewer than %d other locations confirmed theirs", core.FailureDomainCount)

// explainRefusal returns the error of a drop that is not confirmed.
func (p chunkPlan) explainRefusal() error {
	if p.isBucketOnly {
		return errUnverified
	}
	return errUnconfirmed
}

// dropConfirmedCopies drops each surplus copy whose chunk two of the remaining
// locations confirm now. verifyDrops may have taken minutes, and a copy
// may have been lost since. The generation, which was read
// before the confirmation, makes the owner skip a drop that another has overtaken.
func (e *executor) dropConfirmedCopies(ctx context.Context, pace *pacer, requests []*dropRequest) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var chunks []*pb.Chunk
	for _, request := range requests {
		for _, action := range request.drops {
			chunks = append(chunks, volumeclient.DescribeChunk(action.chunk, action.getKept()))
		}
	}
	confirmations, err := e.volumes.Confirm(ctx, chunks)
	if err != nil {
		return err
	}
	var changes []*pb.LocationChange
	for _, request := range requests {
		var fileChanges []*pb.LocationChange
		for index, action := range request.drops {
			if confirmed := confirmations[index]; action.isSufficient(confirmed) {
				fileChanges = appendChange(fileChanges, request.file, action, confirmed)
			} else {
				request.err = action.explainRefusal()
			}
		}
		changes, confirmations = append(changes, fileChanges...), confirmations[len(request.drops):]
	}
	if len(changes) == 0 {
		return nil
	}
	return e.submitMutation(ctx, pace, &pb.Mutation{Operation: &pb.Mutation_DropLocations{DropLocations: &pb.DropLocations{Changes: changes}}})
}
