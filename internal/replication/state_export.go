package replication

import (
	"bytes"
	"context"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/consensus"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/namespace"
	"github.com/tallowmere/shotfs/internal/transfer"
	"github.com/tallowmere/shotfs/internal/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// statePageSize is the size of a table and of a Raft entry at the recipient.
	statePageSize = 8 << 20
	// statePieceSize is the unit of pacing.
	statePieceSize = 128 << 10
)

// stateExporter sends this replica's retained snapshots to the sites that install them.
type stateExporter struct {
	replicator *Replicator
	// encoders leaves half the processors to Raft and to clients.
	encoders *semaphore.Weighted
	pacers   [core.MaxSiteID + 1]*transfer.Pacer // By recipient, which reads from one replica at a time.
}

func newStateExporter(r *Replicator) *stateExporter {
	exporter := &stateExporter{replicator: r, encoders: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1)))}
	for site := range exporter.pacers {
		exporter.pacers[site] = transfer.NewPacer(func() float64 {
			return float64(r.options.Endpoint.Config().GetLink(r.site.Location(), core.Location(site)).Bandwidth)
		})
	}
	return exporter
}

func (s peerService) ReadState(request *pb.ReadStateRequest, stream pb.Peer_ReadStateServer) error {
	recipient := transport.GetPeerIdentity(stream.Context()).Site
	for keys := request.GetKeys(); !bytes.Equal(keys.GetStart(), keys.GetEnd()); {
		page, err := s.exporter.encodePage(stream.Context(), recipient, request.GetExportId(), keys)
		if err != nil {
			return err
		}
		if err := s.exporter.sendPage(stream, recipient, page); err != nil {
			return err
		}
		keys.Start = page.GetKeys().GetEnd()
	}
	return nil
}

func (e *stateExporter) encodePage(ctx context.Context, recipient core.SiteID, exportID uint64, keys *pb.KeyRange) (page *pb.StatePage, err error) {
	if err := e.encoders.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer e.encoders.Release(1)
	status, err := namespace.ReadView(e.replicator.viewNamespace, (*namespace.View).GetStatus)
	if err != nil {
		return nil, err
	}
	if status.FencedSites.Contains(recipient.Location()) {
		return nil, core.Errorf(core.KindPermission, "site %d is fenced, so it may not read the state", recipient)
	}
	err = e.replicator.options.Group.ViewRetained(uint32(recipient), exportID, func(reader pebble.Reader, _ uint64) (err error) {
		page, err = namespace.NewView(reader).ExportState(keys, statePageSize, recipient, consensus.NewTableOptions())
		return err
	})
	return page, err
}

func (e *stateExporter) sendPage(stream pb.Peer_ReadStateServer, recipient core.SiteID, page *pb.StatePage) error {
	for piece := range slices.Chunk(page.GetTable(), statePieceSize) {
		if err := e.pacers[recipient].Acquire(stream.Context(), pb.TrafficClass_TRAFFIC_CLASS_REPAIR, core.ChunkID{}, len(piece)); err != nil {
			return err
		}
		if err := stream.SendMsg(&transport.Payload{Message: &pb.StatePiece{}, Data: piece}); err != nil {
			return err
		}
		sentBytes.Add(float64(len(piece)))
	}
	return stream.Send(&pb.StatePiece{EndKey: page.GetKeys().GetEnd()})
}
