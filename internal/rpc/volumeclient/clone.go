package volumeclient

import (
	"context"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxCloneHashCount bounds the rendezvous hashes that one call of NewClone computes.
const maxCloneHashCount = 4096

// SupportsClones reports whether every volume of the cluster implements Clone.
func (c *Client) SupportsClones() bool { return c.clusterVersion.Load() >= core.ClusterVersion3 }

// NewClone describes a new chunk with the content of source. It draws IDs until one belongs on the same
// volumes as source, where a clone shares the source's bytes on disk. Failing that, it takes the closest.
func (c *Client) NewClone(source *pb.Chunk) *pb.Chunk {
	hashCount, holderCount, holdersBySite := 0, 0, map[core.SiteID][]*peers.Peer{}
	selectHolders := func(site core.SiteID, id []byte) []*peers.Peer {
		volumes := c.directory.Rank(site, id)
		hashCount += len(volumes)
		volumes = peers.SelectMachines(volumes)
		return volumes[:min(len(volumes), core.SiteCopyCount)]
	}
	for location := range core.GetLocations(source).All() {
		if site := core.SiteID(location); location.IsSite() {
			holdersBySite[site] = selectHolders(site, source.GetId())
			holderCount += len(holdersBySite[site])
		}
	}
	clone := &pb.Chunk{Length: source.GetLength(), Checksum: source.GetChecksum(), New: true}
	for bestCount := -1; bestCount < 0 || bestCount < holderCount && hashCount < maxCloneHashCount; {
		id, sharedCount := core.NewChunkID(), 0
		for site, sourceHolders := range holdersBySite {
			for _, holder := range selectHolders(site, id[:]) {
				if slices.Contains(sourceHolders, holder) {
					sharedCount++
				}
			}
		}
		if sharedCount > bestCount {
			clone.Id, bestCount = id[:], sharedCount
		}
	}
	return clone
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
