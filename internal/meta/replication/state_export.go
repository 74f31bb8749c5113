package replication

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/consensus"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/pacer"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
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
	pacers   [core.MaxSiteID + 1]*pacer.Pacer // By recipient, which reads from one replica at a time.
}

func newStateExporter(r *Replicator) *stateExporter {
	exporter := &stateExporter{replicator: r, encoders: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1)))}
	for site := range exporter.pacers {
		exporter.pacers[site] = pacer.New(func() float64 {
			return float64(r.options.Endpoint.Config().GetLink(r.site.Location(), core.Location(site)).Bandwidth)
		})
	}
	return exporter
}

func (s peerService) ReadState(request *pb.ReadStateRequest, stream pb.Peer_ReadStateServer) (err error) {
	sender := pageSender{s.exporter, stream, transport.GetPeerIdentity(stream.Context()).Site}
	for keys := request.GetKeys(); err == nil && !bytes.Equal(keys.GetStart(), keys.GetEnd()); {
		keys.Start, err = sender.sendPage(request.GetExportId(), keys)
	}
	return err
}

// pageSender serves one stream.
type pageSender struct {
	*stateExporter

	stream    pb.Peer_ReadStateServer
	recipient core.SiteID
}

// sendPage sends the first page of keys while it is encoded. If it sent only complete pages,
// the streams that share a pacer would fall into step, and leave the link idle while they all encode.
func (s pageSender) sendPage(exportID uint64, keys *pb.KeyRange) (endKey []byte, err error) {
	status, err := namespace.ReadView(s.replicator.viewNamespace, (*namespace.View).GetStatus)
	if err != nil {
		return nil, err
	}
	if status.FencedSites.Contains(s.recipient.Location()) {
		return nil, core.Errorf(core.KindPermission, "site %s is fenced, so it may not read the state",
			s.replicator.options.Endpoint.Config().GetLocationName(s.recipient.Location()))
	}
	if err := s.encoders.Acquire(s.stream.Context(), 1); err != nil {
		return nil, err
	}
	err = s.replicator.options.Group.ViewRetained(uint32(s.recipient), exportID, func(reader pebble.Reader, _ uint64) (err error) {
		output := bufio.NewWriterSize(s, statePieceSize)
		endKey, err = namespace.NewView(reader).ExportState(keys, statePageSize, s.recipient, output, consensus.NewTableOptions())
		return cmp.Or(output.Flush(), err)
	})
	s.encoders.Release(1)
	if err != nil {
		return nil, err
	}
	return endKey, s.stream.Send(&pb.StatePiece{EndKey: endKey})
}

// Write releases the stream's slot in encoders while it waits for the link.
func (s pageSender) Write(piece []byte) (int, error) {
	s.encoders.Release(1)
	defer func() { _ = s.encoders.Acquire(context.Background(), 1) }() // It fails only if its context ends.
	if err := s.pacers[s.recipient].Acquire(s.stream.Context(), pb.TrafficClass_TRAFFIC_CLASS_REPAIR, core.ChunkID{}, len(piece)); err != nil {
		return 0, err
	}
	sentBytes.Add(float64(len(piece)))
	return len(piece), s.stream.SendMsg(&transport.Payload{Message: &pb.StatePiece{}, Data: bytes.Clone(piece)})
}
