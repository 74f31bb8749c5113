package volumeclient

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Replicate makes a durable copy of a committed chunk at target, which is this site
// or the bucket. The copy, new or existing, is stamped with chunk.Generation. The
// source is chunk.InlineData or any of chunk.Locations.
func (c *Client) Replicate(ctx context.Context, chunk *pb.Chunk, allowed core.LocationSet, target core.Location, class pb.TrafficClass) error {
	request := &pb.ReplicateChunkRequest{Chunk: chunk, AllowedLocations: uint64(allowed), Target: uint32(target), TrafficClass: class}
	_, err := callPrimary(ctx, c, chunk.GetId(), func(ctx context.Context, volume pb.VolumeClient) (*pb.VolumeAcknowledgement, error) {
		return volume.ReplicateChunk(ctx, request)
	})
	return err
}

// Confirm asks the locations that each chunk lists, and returns for each chunk those
// that hold it now. An unreachable location is left out; an inline one is kept.
func (c *Client) Confirm(ctx context.Context, chunks []*pb.Chunk) ([]core.LocationSet, error) {
	return c.confirmChunks(ctx, chunks, &pb.ConfirmChunksRequest{}, nil)
}

// Verify is Confirm, except that a location counts only after reading an intact copy.
func (c *Client) Verify(ctx context.Context, chunks []*pb.Chunk) ([]core.LocationSet, error) {
	return c.VerifyThrough(ctx, chunks, 0)
}

// VerifyThrough is Verify in which the site bucketReader, unless it is zero, downloads the bucket's objects.
// For one chunk that lists only the bucket, it fails if the object's state is unknown.
func (c *Client) VerifyThrough(ctx context.Context, chunks []*pb.Chunk, bucketReader core.Location) ([]core.LocationSet, error) {
	intact, _, err := c.VerifyCopies(ctx, chunks, bucketReader)
	return intact, err
}

// VerifyCopies is VerifyThrough that also returns the sites with a corrupt copy or fragment, which they are repairing. Such a site may still be intact.
func (c *Client) VerifyCopies(ctx context.Context, chunks []*pb.Chunk, bucketReader core.Location) (intact, damaged []core.LocationSet, err error) {
	damaged = make([]core.LocationSet, len(chunks))
	template := &pb.ConfirmChunksRequest{Verify: true, BucketReaderSite: uint32(bucketReader)}
	intact, err = c.confirmChunks(ctx, chunks, template, func(startIndex int, response *pb.ConfirmChunksResponse) {
		for index, locations := range response.GetDamagedLocations() {
			damaged[startIndex+index] = core.LocationSet(locations)
		}
	})
	return intact, damaged, err
}

// MinBucketChecksumSize is the size from which a chunk has more bytes than the requests that make the bucket checksum it.
const MinBucketChecksumSize = 8 << 10

// SaveConfirmation holds the options of ConfirmForSave.
type SaveConfirmation struct {
	// RequiredLocationCount is the number of confirmations of each chunk after which slow holders are omitted.
	RequiredLocationCount int
	// Verify has each holder checksum its copy. The bucket does so for objects of at least MinBucketChecksumSize bytes, if it can.
	Verify bool
	// OnStall, if set, receives the holders that timed out while they were needed. Its calls may be concurrent.
	OnStall func(core.LocationSet)
}

// ConfirmForSave is Confirm with a bounded wait for remote holders.
func (c *Client) ConfirmForSave(ctx context.Context, chunks []*pb.Chunk, options SaveConfirmation) ([]core.LocationSet, error) {
	template := &pb.ConfirmChunksRequest{Verify: options.Verify, ChecksumInBucket: options.Verify, RequiredLocationCount: uint32(options.RequiredLocationCount)}
	return c.confirmChunks(ctx, chunks, template, func(_ int, response *pb.ConfirmChunksResponse) {
		if stalled := core.LocationSet(response.GetStalledLocations()); stalled != 0 && options.OnStall != nil {
			options.OnStall(stalled)
		}
	})
}

// DescribeUnlistedCopies is DescribeChunk for copies that Replicate has made and the namespace does not list.
func DescribeUnlistedCopies(chunk *pb.Chunk, locations core.LocationSet) *pb.Chunk {
	described := DescribeChunk(chunk, locations)
	described.BucketGeneration = chunk.GetGeneration()
	return described
}

// GetReachableLocations returns this site and the locations that one of its volumes reaches. It returns none if no volume answers.
func (c *Client) GetReachableLocations(ctx context.Context) core.LocationSet {
	status, err := callPrimary(ctx, c, nil, func(ctx context.Context, volume pb.VolumeClient) (*pb.VolumeStatus, error) {
		return volume.GetVolumeStatus(ctx, &pb.VolumeStatusRequest{})
	})
	if err != nil {
		return 0
	}
	return core.LocationSet(status.GetReachableLocations()).With(c.site.Location())
}

// maxConcurrentBatches bounds the calls in flight for one very large file.
const maxConcurrentBatches = 8

// confirmChunks passes each response to onResponse, unless that is nil, with the index of its first chunk.
func (c *Client) confirmChunks(ctx context.Context, chunks []*pb.Chunk, template *pb.ConfirmChunksRequest, onResponse func(int, *pb.ConfirmChunksResponse)) ([]core.LocationSet, error) {
	confirmed := make([]core.LocationSet, len(chunks))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxConcurrentBatches)
	for start := 0; start < len(chunks); start += core.MaxListCount {
		request := proto.CloneOf(template)
		request.Chunks = describeChunks(chunks[start:min(start+core.MaxListCount, len(chunks))])
		calls.Go(func() error {
			rankVolumes := func() []*peers.Peer { return c.rankForSaving(chunks[start].GetId()) } // Any volume can answer, and a close may be waiting.
			response, err := callInOrder(ctx, c, rankVolumes, func(ctx context.Context, volume pb.VolumeClient) (*pb.ConfirmChunksResponse, error) {
				return ConfirmChunks(ctx, volume, request)
			})
			for index, locations := range response.GetLocations() {
				confirmed[start+index] = core.LocationSet(locations)
			}
			if onResponse != nil {
				onResponse(start, response)
			}
			return err
		})
	}
	return confirmed, calls.Wait()
}

// ConfirmChunks sends request to one volume and checks that every chunk has an answer.
func ConfirmChunks(ctx context.Context, volume pb.VolumeClient, request *pb.ConfirmChunksRequest) (*pb.ConfirmChunksResponse, error) {
	response, err := volume.ConfirmChunks(ctx, request)
	if err != nil {
		return nil, err
	}
	chunkCount := len(request.GetChunks())
	if len(response.GetLocations()) != chunkCount || len(response.GetDamagedLocations()) > chunkCount ||
		request.GetScope() == pb.VolumeScope_VOLUME_SCOPE_NODE && len(response.GetStamps()) != chunkCount {
		return nil, core.Errorf(core.KindInternal, "the volume did not answer for each of %d chunks", chunkCount)
	}
	return response, nil
}

// Discard deletes chunks that were saved under lease and that no commit will ever
// name, from the locations that they list. Volumes keep every other chunk. What
// Discard cannot reach is collected after the lease ends.
func (c *Client) Discard(ctx context.Context, lease core.LeaseID, chunks []*pb.Chunk) error {
	for batch := range slices.Chunk(chunks, core.MaxListCount) {
		request := &pb.DiscardChunksRequest{Lease: uint64(lease), Chunks: describeChunks(batch)}
		_, err := callPrimary(ctx, c, batch[0].GetId(), func(ctx context.Context, volume pb.VolumeClient) (*pb.VolumeAcknowledgement, error) {
			return volume.DiscardChunks(ctx, request)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// DeleteFromVolume durably applies deletions on the volume called node.
func (c *Client) DeleteFromVolume(ctx context.Context, node string, deletions []*pb.ChunkDeletion) error {
	peer, err := c.findVolume(node)
	if err != nil {
		return err
	}
	return c.deleteFromPeer(ctx, peer, pb.DeletionTarget_DELETION_TARGET_VOLUME, deletions)
}

func (c *Client) findVolume(node string) (*peers.Peer, error) {
	if peer := c.directory.Find(c.site, node); peer != nil {
		return peer, nil
	}
	return nil, core.Errorf(core.KindInvalid, "site %s has no volume %q", c.endpoint.Config().GetLocationName(c.site.Location()), node)
}

// DeleteFromBucket deletes, for each deletion, the object of its BucketGeneration.
func (c *Client) DeleteFromBucket(ctx context.Context, deletions []*pb.ChunkDeletion) error {
	for batch := range slices.Chunk(deletions, core.MaxListCount) {
		request := &pb.DeleteChunksRequest{Target: pb.DeletionTarget_DELETION_TARGET_BUCKET, Deletions: batch}
		_, err := callPrimary(ctx, c, batch[0].GetId(), func(ctx context.Context, volume pb.VolumeClient) (*pb.DeleteChunksResponse, error) {
			return volume.DeleteChunks(ctx, request)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// EvictFromCache removes cached copies from every volume. It fails if any volume does.
func (c *Client) EvictFromCache(ctx context.Context, ids []core.ChunkID) error {
	deletions := make([]*pb.ChunkDeletion, len(ids))
	for index, id := range ids {
		deletions[index] = &pb.ChunkDeletion{Id: id[:]}
	}
	var calls errgroup.Group
	for _, peer := range c.directory.List(c.site) {
		calls.Go(func() error { return c.deleteFromPeer(ctx, peer, pb.DeletionTarget_DELETION_TARGET_CACHE, deletions) })
	}
	return calls.Wait()
}

func describeChunks(chunks []*pb.Chunk) []*pb.Chunk {
	descriptions := make([]*pb.Chunk, len(chunks))
	for index, chunk := range chunks {
		descriptions[index] = DescribeChunk(chunk, core.GetLocations(chunk))
	}
	return descriptions
}
