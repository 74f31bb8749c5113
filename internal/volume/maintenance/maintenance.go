// Package maintenance has the background tasks that keep a volume's copies needed, intact and on their holders.
//
// A Sweeper deletes garbage. A Rebalancer moves, refills and converts copies, as rebalance.go explains. A Repairer scrubs
// the disk and queues what is corrupt or lost. Each has its own state, and declares what it needs of the volume as interfaces.
// Beside the periodic loops, single passes and some of their steps are exported for the tests that need running volumes.
package maintenance

import (
	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	classRepair = pb.TrafficClass_TRAFFIC_CLASS_REPAIR
	scopeNode   = pb.VolumeScope_VOLUME_SCOPE_NODE
)

// Volume is what every task knows of the volume on which it runs.
type Volume struct {
	Endpoint *transport.Endpoint
	Node     config.Node
	Store    *store.Store
	Network  *wan.Network
}

// CopyReader reads a volume's durable copies.
type CopyReader interface {
	// ReadCopy reads all of one fragment of chunk in the background, and schedules its repair if it is corrupt.
	ReadCopy(chunk *pb.Chunk, fragment stripe.Fragment) (core.Blocks, error)
}
