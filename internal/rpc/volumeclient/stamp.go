package volumeclient

import (
	"context"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// ListStores returns the names of the volumes of site that are not removed, and config.BucketName if there is a bucket.
func ListStores(cluster *config.Cluster, site core.SiteID, nodeStates map[string]pb.NodeState) (names []string) {
	for _, node := range cluster.ListNodes(site, config.RoleVolume) {
		if nodeStates[node.Name] != pb.NodeState_NODE_STATE_REMOVED {
			names = append(names, node.Name)
		}
	}
	if cluster.Bucket != nil {
		names = append(names, config.BucketName)
	}
	return names
}

// ReadStamp returns the stamp of one of ListStores.
func (c *Client) ReadStamp(ctx context.Context, store string) (*pb.StoreStamp, error) {
	return callStore(ctx, c, store, func(ctx context.Context, volume pb.VolumeClient, location core.Location) (*pb.StoreStamp, error) {
		return volume.ReadStamp(ctx, &pb.ReadStampRequest{Location: uint32(location)})
	})
}

// ReadBucketStamp returns the stamp that any site has in the bucket, or an empty one. It needs cluster version 4.
func (c *Client) ReadBucketStamp(ctx context.Context, site core.SiteID) (*pb.StoreStamp, error) {
	return callStore(ctx, c, config.BucketName, func(ctx context.Context, volume pb.VolumeClient, location core.Location) (*pb.StoreStamp, error) {
		return volume.ReadStamp(ctx, &pb.ReadStampRequest{Location: uint32(location), Site: uint32(site)})
	})
}

// WriteStamp replaces the stamp of one of ListStores, or fails with KindConflict if that is not previous.
func (c *Client) WriteStamp(ctx context.Context, store string, previous, stamp *pb.StoreStamp) error {
	_, err := callStore(ctx, c, store, func(ctx context.Context, volume pb.VolumeClient, location core.Location) (*pb.VolumeAcknowledgement, error) {
		return volume.WriteStamp(ctx, &pb.WriteStampRequest{Location: uint32(location), Previous: previous, Stamp: stamp})
	})
	return err
}

// callStore calls the named volume, or any volume for the bucket.
func callStore[Result any](ctx context.Context, c *Client, store string, call func(context.Context, pb.VolumeClient, core.Location) (Result, error)) (result Result, err error) {
	if store == config.BucketName {
		return callPrimary(ctx, c, []byte(store), func(ctx context.Context, volume pb.VolumeClient) (Result, error) {
			return call(ctx, volume, core.LocationBucket)
		})
	}
	peer, err := c.findVolume(store)
	if err != nil {
		return result, err
	}
	return call(ctx, peer.Control, c.site.Location())
}
