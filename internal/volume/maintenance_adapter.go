package volume

import (
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/diskcache"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/maintenance"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maintenanceAdapter implements Namespace, Disk, Layouts and Restorer of package maintenance.
type maintenanceAdapter struct{ server *server }

// cacheAdapter implements maintenance.Cache.
type cacheAdapter struct {
	*diskcache.Cache
	disk *disk
}

func (s *server) createMaintenanceTasks() {
	volume, adapter := &maintenance.Volume{Endpoint: s.endpoint, Node: s.node, Store: s.disk.store, Network: s.network}, maintenanceAdapter{s}
	s.sweeper = maintenance.NewSweeper(volume, adapter, cacheAdapter{s.disk.cache, s.disk})
	s.rebalancer = maintenance.NewRebalancer(volume, adapter, adapter, s.sweeper, &s.saveLoad)
	s.repairer = maintenance.NewRepairer(volume, adapter)
}

func (s *server) sampleSaveLoad(ctx context.Context) { s.saveLoad.RunSamples(ctx, s.disk.store) }

// GetSetDigests implements pb.VolumeServer.
func (s *server) GetSetDigests(_ context.Context, request *pb.SetDigestsRequest) (*pb.SetDigestsResponse, error) {
	if err := validateCount(len(request.GetGroups())); err != nil {
		return nil, err
	}
	return maintenance.AnswerSetDigests(s.disk.store, request)
}

func (a cacheAdapter) ReclaimSpace() {
	a.ExpirePins(time.Now())
	a.disk.trimCache()
	allocateBallast(a.disk.node.DataDirectory)
}

func (a maintenanceAdapter) CheckChunks(ctx context.Context, location core.Location, stamps []*pb.ChunkStamp) ([]pb.ChunkStatus, error) {
	return a.server.checkChunks(ctx, location, stamps)
}

func (a maintenanceAdapter) CheckChunksForDeletion(ctx context.Context, location core.Location, stamps []*pb.ChunkStamp) ([]pb.ChunkStatus, error) {
	return a.server.checkChunksForDeletion(ctx, location, stamps)
}

func (a maintenanceAdapter) ReadCopy(chunk *pb.Chunk, fragment stripe.Fragment) (core.Blocks, error) {
	return a.server.readDurableCopy(newCopyRange(chunk, fragment))
}

func (a maintenanceAdapter) HasSlowSaves() bool { return a.server.disk.saves.hasSlowSaves() }
func (a maintenanceAdapter) IsForeign() bool    { return a.server.admission.isDiskForeign.Load() }

func (a maintenanceAdapter) Admit(ctx context.Context) bool {
	if !a.server.admission.isDiskAccepted.Load() {
		a.server.admitDisk(ctx)
	}
	return a.server.admission.isDiskAccepted.Load()
}

func (a maintenanceAdapter) GetSiteLayout() stripe.Layout { return a.server.getSiteLayout() }

func (a maintenanceAdapter) GetSaveLayout(chunkLength int) stripe.Layout {
	return a.server.getSaveLayout(chunkLength)
}

func (a maintenanceAdapter) RestoreChunk(ctx context.Context, chunk *pb.Chunk, allowed core.LocationSet) error {
	return a.server.replicateChunk(ctx, newChunkRange(chunk, allowed, classRepair), a.server.location)
}

func (a maintenanceAdapter) ReplaceCorruptCopy(ctx context.Context, chunk *pb.Chunk, allowed core.LocationSet, fragment stripe.Fragment) error {
	return a.server.replaceCorruptCopy(ctx, newChunkRange(chunk, allowed, classRepair), fragment)
}

func (a maintenanceAdapter) RebuildFragments(ctx context.Context, chunk *pb.Chunk, stamp store.Stamp, targets []holding.Copy) error {
	return a.server.rebuildFragments(ctx, chunk, stamp, targets)
}
