package replication

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// A copy has one connection per bytesPerConnection of the link's bandwidth-delay product. Linux's
	// default buffers allow 2.7 MB per round trip, but a connection is idle while its next page is encoded.
	bytesPerConnection = 1 << 20
	minConnectionCount = 8
	maxConnectionCount = 32
	// stateWindowSize bounds what each connection buffers if commits are slower than the link.
	stateWindowSize = 4 << 20
	// maxUncommittedPageCount is the number of pages in the Raft pipeline.
	maxUncommittedPageCount = 4
	// copyIdleTimeout ends a copy whose source delivers nothing, so that another site can become the source.
	copyIdleTimeout = time.Minute
)

// stateCopy downloads the missing ranges of the installation in progress, and commits their pages.
type stateCopy struct {
	*Replicator

	proposals *semaphore.Weighted
	commits   core.Progress
}

// CopyState implements protocol.Environment.
func (r *runner) CopyState(source core.SiteID, sourceLeader string, done func(error)) (cancel func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		c := &stateCopy{Replicator: r.replicator, proposals: semaphore.NewWeighted(maxUncommittedPageCount)}
		err := c.copyFromAnyNode(ctx, rankExporters(r.endpoint.Config(), source, sourceLeader))
		r.enqueueEvent(func() { done(err) })
	}()
	return cancel
}

// rankExporters returns the meta nodes of source, starting with those that its commits depend on least.
func rankExporters(cluster *config.Cluster, source core.SiteID, leader string) []config.Node {
	getCost := func(node config.Node) int {
		switch {
		case node.ReadReplica:
			return 0
		case node.Name != leader:
			return 1
		}
		return 2
	}
	nodes := cluster.ListNodes(source, config.RoleMeta)
	slices.SortStableFunc(nodes, func(a, b config.Node) int { return cmp.Compare(getCost(a), getCost(b)) })
	return nodes
}

// copyFromAnyNode tries nodes in turn. They all have the same snapshot, unless they lost it.
func (c *stateCopy) copyFromAnyNode(ctx context.Context, nodes []config.Node) error {
	c.commits.Record()
	for index, expiredCount := 0, 0; expiredCount < len(nodes); index = (index + 1) % len(nodes) {
		err := c.copyFromNode(ctx, nodes[index])
		if err == nil || time.Since(c.commits.GetTime()) > copyIdleTimeout || core.Sleep(ctx, retryInterval) != nil {
			return err
		}
		slog.Warn("the copy of a peer's state continues at its next node", "failed_node", nodes[index].Name, "error", err)
		expiredCount++
		if core.GetKind(err) != core.KindCursorExpired {
			expiredCount = 0
		}
	}
	return core.Errorf(core.KindCursorExpired, "none of the source's %d meta nodes has the snapshot", len(nodes))
}

func (c *stateCopy) copyFromNode(ctx context.Context, node config.Node) error {
	progress, err := namespace.ReadView(c.viewNamespace, (*namespace.View).GetInstallProgress)
	if err != nil {
		return err
	}
	requests := make(chan *pb.ReadStateRequest, len(progress.GetMissingRanges()))
	for _, keys := range progress.GetMissingRanges() {
		requests <- &pb.ReadStateRequest{ExportId: progress.GetExportId(), Keys: keys}
	}
	close(requests)
	link := c.options.Endpoint.Config().GetLink(node.Site.Location(), c.site.Location())
	bandwidthDelayProduct := int(float64(link.Bandwidth) * time.Duration(link.RoundTrip).Seconds())
	downloads, downloadContext := errgroup.WithContext(ctx)
	for range min(max(bandwidthDelayProduct/bytesPerConnection, minConnectionCount), maxConnectionCount) {
		downloads.Go(func() error {
			// A commit outlives a failed download, so that the next attempt reads the final progress.
			return c.downloadRanges(downloadContext, node, requests, func(page *pb.StatePage) error { return c.commitPage(ctx, page) })
		})
	}
	return downloads.Wait()
}

// downloadRanges sends requests on a connection of its own. A page is valid only during commit.
func (c *stateCopy) downloadRanges(ctx context.Context, node config.Node, requests <-chan *pb.ReadStateRequest, commit func(*pb.StatePage) error) error {
	connection, err := c.options.Endpoint.Connect(node, grpc.WithStaticStreamWindowSize(stateWindowSize))
	if err != nil {
		return err
	}
	defer connection.Close()
	for request := range requests {
		stream, err := pb.NewPeerClient(connection).ReadState(ctx, request)
		if err != nil {
			return err
		}
		if err := c.receivePages(stream, request, commit); err != nil {
			return err
		}
	}
	return nil
}

func (c *stateCopy) receivePages(stream pb.Peer_ReadStateClient, request *pb.ReadStateRequest, commit func(*pb.StatePage) error) error {
	piece := &pb.StatePiece{}
	table := &transport.Payload{Message: piece}
	for start := request.GetKeys().GetStart(); !bytes.Equal(start, request.GetKeys().GetEnd()); {
		if err := stream.RecvMsg(table); err != nil {
			return err
		}
		if end := piece.GetEndKey(); len(end) > 0 {
			if err := commit(&pb.StatePage{ExportId: request.GetExportId(), Keys: &pb.KeyRange{Start: start, End: end}, Table: table.Data}); err != nil {
				return err
			}
			start, table.Data = end, table.Data[:0]
		}
	}
	return nil
}

func (c *stateCopy) commitPage(ctx context.Context, page *pb.StatePage) error {
	if err := c.proposals.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.proposals.Release(1)
	install := &pb.InstallCommand{Step: &pb.InstallCommand_Page{Page: page}}
	if err := c.commitCommand(ctx, &pb.Command{Step: &pb.Command_Install{Install: install}}); err != nil {
		return err
	}
	c.commits.Record()
	installedBytes.Add(float64(len(page.GetTable())))
	return nil
}
