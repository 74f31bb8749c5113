// Package volume is the server that stores chunks, moves them between sites and
// the bucket, caches fetched ones and keeps its site's copies redundant.
//
// A volume knows nothing of files. Callers describe each chunk, and the namespace
// is consulted only to decide whether a copy may be deleted.
//
// This package serves the requests: stripe_save.go explains the path of a saved byte. Package wan has the links and the transfers
// over them, package maintenance the background tasks, package stripe the erasure code, and package stamp the check that precedes a deletion.
package volume

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/machine"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/rpc/pacer"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/volume/maintenance"
	"github.com/tallowmere/shotfs/internal/volume/tracker"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

// metadata is the part of metaclient.Client that a volume uses.
type metadata interface {
	GetSiteState(context.Context) (*pb.SiteState, error)
	CheckDeletion(context.Context, *pb.CheckChunksRequest) (*pb.CheckChunksResponse, error)
}

type server struct {
	pb.UnimplementedVolumeServer
	endpoint    *transport.Endpoint
	node        config.Node
	location    core.Location // Of node's site.
	incarnation uint64
	meta        metadata
	disk        *disk
	stampFile   *stampFile
	admission   storeAdmission
	network     *wan.Network
	fetcher     *fetcher
	pushes      *pushState
	readers     readerCounter
	tracker     *tracker.Tracker
	mirrors     *semaphore.Weighted
	cloneMemory *semaphore.Weighted

	siteStoreMemory, nodeStoreMemory, stragglerMemory, rebuildMemory *semaphore.Weighted

	bucketSlots       bucketSlots
	saveMemory        *pacer.Budget
	replicateMemory   *pacer.Budget
	stripeWindow      *pacer.Budget       // See computeStripeWindow.
	lightStripeWindow *semaphore.Weighted // Lets a few saves that are not bulk pass a full stripeWindow.
	assemblies        assemblyTable

	fragmentMemory, forwardMemory *semaphore.Weighted

	presyncWindow                              *pacer.Budget
	presyncStoreMemory, presyncStragglerMemory *semaphore.Weighted

	extraVerificationReads *semaphore.Weighted

	senders        senderGate
	rebuildMutexes [256]sync.Mutex // By core.ChunkID.GetShard.

	saveLoad   maintenance.SaveLoad
	sweeper    *maintenance.Sweeper
	rebalancer *maintenance.Rebalancer
	repairer   *maintenance.Repairer
}

// Run serves the volume node that endpoint identifies until ctx ends.
func Run(ctx context.Context, endpoint *transport.Endpoint) error {
	meta := metaclient.New(endpoint, endpoint.Identity().Site, metaclient.Options{})
	defer meta.Close()
	s, err := openServer(endpoint, meta)
	if err != nil {
		return err
	}
	return s.serveRequests(ctx, s.sweeper.RunSweeps, s.sweeper.RunBucketSweeps, s.rebalancer.RunRebalances, s.rebalancer.RunConversions,
		s.repairer.RunScrubs, s.disk.runWriteProbes, s.sampleSaveLoad)
}

func openServer(endpoint *transport.Endpoint, meta metadata) (*server, error) {
	node, err := endpoint.GetNode()
	if err != nil {
		return nil, err
	}
	linkMemory := computeLinkMemory(endpoint.Config(), node.Site, machine.ReadMemorySize())
	s := &server{
		endpoint:          endpoint,
		node:              node,
		location:          node.Site.Location(),
		meta:              meta,
		tracker:           tracker.New(),
		mirrors:           semaphore.NewWeighted(maxConcurrentMirrors),
		bucketSlots:       newBucketSlots(),
		saveMemory:        pacer.NewBudget(int(2 * linkMemory)),
		cloneMemory:       semaphore.NewWeighted(cloneMemoryLimit),
		siteStoreMemory:   semaphore.NewWeighted(siteStoreMemoryLimit),
		nodeStoreMemory:   semaphore.NewWeighted(nodeStoreMemoryLimit),
		replicateMemory:   pacer.NewBudget(int(linkMemory * 3 / 4)), // Below that of fetches, which replication retains.
		stragglerMemory:   semaphore.NewWeighted(stragglerMemoryLimit),
		rebuildMemory:     semaphore.NewWeighted(rebuildMemoryLimit),
		lightStripeWindow: semaphore.NewWeighted(minStripeWindow),
		stripeWindow:      pacer.NewBudget(computeStripeWindow(endpoint.Config(), node.Site, linkMemory)),
		assemblies:        assemblyTable{memory: semaphore.NewWeighted(assemblyMemoryLimit)},
		fragmentMemory:    semaphore.NewWeighted(fragmentMemoryLimit),
		forwardMemory:     semaphore.NewWeighted(linkMemory),

		presyncWindow:          pacer.NewBudget(presyncWindowSize),
		presyncStoreMemory:     semaphore.NewWeighted(presyncStoreMemoryLimit),
		presyncStragglerMemory: semaphore.NewWeighted(presyncWindowSize),
		extraVerificationReads: semaphore.NewWeighted(maxExtraVerificationReads),
	}
	s.network, err = wan.NewNetwork(endpoint, node, s.admitBucket)
	if err != nil {
		return nil, err
	}
	s.disk, err = openDisk(node)
	if err != nil {
		return nil, err
	}
	s.incarnation = s.disk.store.GetRunID()
	s.stampFile, err = openStampFile(s.disk, endpoint)
	if err != nil {
		return nil, errors.Join(err, s.disk.store.Close())
	}
	s.pushes, err = openPushState(s.disk, linkMemory)
	if err != nil {
		return nil, errors.Join(err, s.disk.store.Close())
	}
	s.compareDiskIdentity()
	s.network.SetClusterVersion(s.disk.store.GetClusterVersion())
	s.fetcher = newFetcher(s.disk, linkMemory, s.network.GetPieceSize, s.downloadPiece)
	s.createMaintenanceTasks()
	return s, nil
}

// serveRequests serves and runs periodicTasks until ctx ends, and then closes s.
func (s *server) serveRequests(ctx context.Context, periodicTasks ...func(context.Context)) error {
	ctx, cancel := context.WithCancel(ctx)
	s.fetcher.lifetime = ctx
	var tasks sync.WaitGroup
	for _, task := range append(periodicTasks, s.network.RunHeartbeats, s.network.ReportLosses, s.followSiteState, s.runAdmission, s.repairer.RunRepairs, s.rebalancer.RunIndexMigration, s.runPushCollections) {
		tasks.Go(func() { task(ctx) })
	}
	grpcServer := s.endpoint.NewServer(newAccessRules(), transport.WithPrecondition(s.checkDiskAdmission)...)
	s.endpoint.HandleRaw(func(connection *transport.RawConnection) {
		if connection.IsReadStream() {
			s.serveReadStream(ctx, connection)
		} else {
			s.serveFragments(ctx, connection)
		}
	})
	pb.RegisterVolumeServer(grpcServer, s)
	pb.RegisterArchiveStoreServer(grpcServer, wan.NewArchiveStore(s.network))
	err := s.endpoint.Serve(ctx, grpcServer)
	cancel()
	tasks.Wait()
	s.fetcher.goroutines.Wait()
	s.network.CloseConnections()
	return errors.Join(err, s.disk.store.Close())
}

func newAccessRules() transport.Rules {
	volumes := []config.Role{config.RoleVolume}
	managers := []config.Role{config.RoleMeta, config.RoleAdmin}
	clients := transport.Rule{SameSite: []config.Role{config.RoleMeta, config.RoleAdmin, config.RoleMount}, AnySite: volumes}
	return transport.Rules{
		pb.Volume_SaveChunk_FullMethodName:        {SameSite: clients.SameSite, IsWrite: true},
		pb.Volume_SaveStripe_FullMethodName:       {SameSite: clients.SameSite, IsWrite: true},
		pb.Volume_AssembleChunk_FullMethodName:    {AnySite: volumes},
		pb.Volume_OfferChunk_FullMethodName:       {AnySite: volumes},
		pb.Volume_CloneChunk_FullMethodName:       {SameSite: clients.SameSite, AnySite: volumes, IsWrite: true},
		pb.Volume_ReadChunk_FullMethodName:        clients,
		pb.Volume_ConfirmChunks_FullMethodName:    clients,
		pb.Volume_DiscardChunks_FullMethodName:    {SameSite: clients.SameSite, AnySite: volumes, IsWrite: true},
		pb.Volume_GetVolumeStatus_FullMethodName:  clients,
		pb.Volume_ReplicateChunk_FullMethodName:   {SameSite: slices.Concat(managers, volumes)},
		pb.Volume_ReplicateBatch_FullMethodName:   {SameSite: managers},
		pb.Volume_CountCachedBytes_FullMethodName: {SameSite: managers},
		pb.Volume_ReadBatch_FullMethodName:        {AnySite: volumes},
		pb.Volume_ReadFragment_FullMethodName:     {SameSite: volumes},
		pb.Volume_RebuildFragments_FullMethodName: {AnySite: volumes},
		pb.Volume_GetSetDigests_FullMethodName:    {SameSite: volumes},
		pb.Volume_StoreBatch_FullMethodName:       {SameSite: volumes},
		pb.Volume_CopyChunkOffSite_FullMethodName: {SameSite: managers},
		pb.Volume_DeleteChunks_FullMethodName:     {SameSite: managers},
		pb.Volume_ReadStamp_FullMethodName:        {SameSite: managers},
		pb.Volume_WriteStamp_FullMethodName:       {SameSite: []config.Role{config.RoleMeta}},
		pb.Volume_StoreChunk_FullMethodName:       {AnySite: volumes},
		pb.Volume_PrimeConnection_FullMethodName:  {AnySite: volumes},
		pb.Volume_AcquireBandwidth_FullMethodName: {SameSite: volumes},
		pb.ArchiveStore_ServiceDesc.ServiceName:   {SameSite: []config.Role{config.RoleMeta}},
	}
}

const siteStateInterval = time.Second

// followSiteState keeps the previous state while the meta nodes are unavailable.
func (s *server) followSiteState(ctx context.Context) {
	core.RunPeriodically(ctx, siteStateInterval, func() {
		s.updateGauges()
		if state, err := s.meta.GetSiteState(ctx); err == nil {
			s.applyClusterVersion(state.GetClusterVersion())
			s.pushes.inbox.SetResidencyRevision(state.GetPolicy().GetResidencyRevision()) // Before a sweep can report that revision.
			s.network.SetSiteState(state)
		}
	})
}
