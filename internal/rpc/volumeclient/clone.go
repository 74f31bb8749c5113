package volumeclient

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// SupportsClones reports whether every volume of the cluster implements Clone.
func (c *Client) SupportsClones() bool { return c.clusterVersion.Load() >= core.ClusterVersion3 }

// NewClone describes a new chunk with the content of source. In the placement group of source it belongs on the same volumes,
// where whole copies share their bytes on disk. Fragments share none, so the clones of a stripe spread over all groups.
func (c *Client) NewClone(source *pb.Chunk) *pb.Chunk {
	id := core.NewChunkID()
	sourceID, err := core.ParseChunkID(source.GetId())
	if err == nil && !c.GetExpectedLayout(source).IsCoded() {
		id = core.NewChunkIDInGroup(sourceID.GetGroup())
	}
	id = id.WithShow(sourceID.GetShow())
	return &pb.Chunk{Id: id[:], Length: source.GetLength(), Checksum: source.GetChecksum(), New: true}
}

// Clone is Save for a request.Chunk from NewClone(source), and ignores request.Data. The locations that it
// returns are among those of source. It does not wait out an outage of another location.
func (c *Client) Clone(ctx context.Context, source *pb.Chunk, request SaveRequest) (core.LocationSet, error) {
	message := &pb.CloneChunkRequest{Source: DescribeChunk(source, core.GetLocations(source)), Clone: request.encodeHeader()}
	response, err := callPrimary(ctx, c, source.GetId(), func(ctx context.Context, volume pb.VolumeClient) (*pb.SaveChunkResponse, error) {
		return volume.CloneChunk(ctx, message)
	})
	return core.LocationSet(response.GetLocations()), err
}
