package devcluster

import (
	"context"
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster/emulator"
)

// Others is the side of a partition that has everything not on the other side.
const Others = emulator.Others

// Partition silently drops all traffic between two sides until Heal. A side is a
// site, "bucket", Others or, with Topology.IntraSite, a node or mount. Partitions
// accumulate. The administrator's connections are never affected.
func (c *Cluster) Partition(ctx context.Context, side, otherSide string) error {
	partition, err := c.newPartition(side, otherSide)
	if err != nil {
		return err
	}
	return c.getEmulator().AddPartitions(ctx, partition, emulator.Partition{From: partition.To, To: partition.From})
}

// PartitionOneWay is Partition for only what from sends to to.
func (c *Cluster) PartitionOneWay(ctx context.Context, from, to string) error {
	partition, err := c.newPartition(from, to)
	if err != nil {
		return err
	}
	return c.getEmulator().AddPartitions(ctx, partition)
}

// Reconnect ends the partitions between two sides, in both directions, and no others.
func (c *Cluster) Reconnect(ctx context.Context, side, otherSide string) error {
	partition, err := c.newPartition(side, otherSide)
	if err != nil {
		return err
	}
	return c.getEmulator().ClearPartitions(ctx, partition, emulator.Partition{From: partition.To, To: partition.From})
}

// Heal ends every partition.
func (c *Cluster) Heal(ctx context.Context) error { return c.getEmulator().ClearPartitions(ctx) }

func (c *Cluster) newPartition(from, to string) (emulator.Partition, error) {
	if strings.EqualFold(from, to) {
		return emulator.Partition{}, core.Errorf(core.KindInvalid, "cannot partition %q from itself", from)
	}
	for _, side := range []string{from, to} {
		if _, err := c.Config().FindLocation(side); err == nil || side == Others {
			continue
		}
		if _, err := c.FindProcesses(side); err != nil {
			return emulator.Partition{}, err
		}
		if !c.Config().Proxy.IntraSite {
			return emulator.Partition{}, core.Errorf(core.KindInvalid, "partitioning the node %s needs a topology with intra_site: true", side)
		}
	}
	return emulator.Partition{From: strings.ToLower(from), To: strings.ToLower(to)}, nil
}
