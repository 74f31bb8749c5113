package namespace

import (
	"bytes"
	"cmp"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func validateLocationChanges(changes []*pb.LocationChange, highest core.Location) error {
	for _, change := range changes {
		if location := core.Location(change.GetLocation()); location == 0 || location > highest {
			return core.Errorf(core.KindInvalid, "location is %d, expected 1 to %d", location, highest)
		}
	}
	return nil
}

// filterLocationChange returns the part of change whose chunks are retained, still have
// the stamped generation and are accepted by isApplicable, or nil if that part is empty.
func (p *planner) filterLocationChange(node *inode, change *pb.LocationChange, isApplicable func(*pb.Chunk) bool) *pb.LocationChange {
	filtered := &pb.LocationChange{Location: change.Location}
	for _, stamp := range change.Chunks {
		extents := p.listChunkExtents(node, stamp.GetId())
		if len(extents) > 0 && extents[0].Chunk.Generation == stamp.Generation && isApplicable(extents[0].Chunk) {
			filtered.Chunks = append(filtered.Chunks, &pb.ChunkStamp{Id: stamp.Id})
		}
	}
	if len(filtered.Chunks) == 0 {
		return nil
	}
	if len(filtered.Chunks) == 1 && bytes.Equal(filtered.Chunks[0].Id, node.FirstExtent.GetChunk().GetId()) {
		filtered.Chunks = nil // See listChangedChunks.
	}
	return filtered
}

// listChangedChunks returns the chunks of an effect. One that lists none names the file's
// first chunk: an ID is incompressible, and would be more than half of the effect.
func listChangedChunks(node *inode, change *pb.LocationChange) []*pb.ChunkStamp {
	if len(change.GetChunks()) == 0 {
		return []*pb.ChunkStamp{{Id: node.FirstExtent.GetChunk().GetId()}}
	}
	return change.Chunks
}

func (p *planner) preloadChangedInodes(changes []*pb.LocationChange) {
	ids := make([]core.InodeID, len(changes))
	for index, change := range changes {
		ids[index] = core.InodeID(change.GetInode())
	}
	p.PreloadInodes(ids)
}

func (p *planner) planAddLocations(request *pb.AddLocations) error {
	p.preloadChangedInodes(request.GetChanges())
	owned, others, err := splitByOwner(p, request.GetChanges(), (*pb.LocationChange).GetInode)
	if err := cmp.Or(validateLocationChanges(request.GetChanges(), core.LocationBucket), err); err != nil {
		return err
	}
	if len(others) > 0 {
		rest := &pb.AddLocations{Changes: others}
		p.remainder = &pb.Mutation{Origin: uint32(p.origin), Operation: &pb.Mutation_AddLocations{AddLocations: rest}}
	}
	for _, change := range owned {
		node, location := p.loadInode(change.Inode), core.Location(change.Location)
		if !(p.getObjective(node, p.now).Allowed & p.getActiveLocations()).Contains(location) {
			continue
		}
		added := p.filterLocationChange(node, change, func(chunk *pb.Chunk) bool { return !core.GetLocations(chunk).Contains(location) })
		if added != nil {
			p.addEffect(&pb.Effect{Inode: node.id, Change: &pb.Effect_AddLocation{AddLocation: added}})
		}
	}
	return nil
}

// planDropLocations never forwards: a confirmation is fresh only at the owner that obtained it.
func (p *planner) planDropLocations(request *pb.DropLocations) error {
	if err := validateLocationChanges(request.GetChanges(), core.LocationInline); err != nil {
		return err
	}
	p.preloadChangedInodes(request.GetChanges())
	// A drop increments the generation, which voids the other drops of that chunk in this request.
	droppedIDs := map[string]bool{}
	for _, change := range request.GetChanges() {
		node, location := p.findInode(change.Inode), core.Location(change.Location)
		if node == nil || !p.isOwned(node) {
			continue
		}
		if change.Archives {
			p.planArchival(node, change, droppedIDs)
			continue
		}
		confirmed := core.LocationSet(change.ConfirmedLocations).Without(location) & p.getActiveLocations()
		dropped := p.filterLocationChange(node, change, func(chunk *pb.Chunk) bool {
			locations := core.GetLocations(chunk)
			if droppedIDs[string(chunk.Id)] || !locations.Contains(location) || !(locations & confirmed).SurvivesSiteLoss() {
				return false
			}
			droppedIDs[string(chunk.Id)] = true
			return true
		})
		if dropped != nil {
			p.addEffect(&pb.Effect{Inode: node.id, Change: &pb.Effect_DropLocation{DropLocation: dropped}})
		}
	}
	return nil
}

// dropAbandonedCopies drops the new chunks from their abandoned locations, although they do not list them. That
// deletes a copy which has arrived by then, and the higher generation lets a sweep delete one that arrives later.
func (p *versionPlan) dropAbandonedCopies() {
	if len(p.abandoning) == 0 {
		return
	}
	for location := range p.getActiveLocations().Without(core.LocationInline).All() {
		change := &pb.LocationChange{Location: uint32(location)}
		for _, chunk := range p.abandoning {
			if core.LocationSet(chunk.AbandonedLocations &^ chunk.Locations).Contains(location) {
				change.Chunks = append(change.Chunks, &pb.ChunkStamp{Id: chunk.Id})
			}
		}
		if len(change.Chunks) > 0 {
			p.addEffect(&pb.Effect{Inode: p.node.id, Change: &pb.Effect_DropLocation{DropLocation: change}})
		}
	}
}

// updateChunk applies update to the chunk in each extent that names it, and returns those extents.
func (t *transaction) updateChunk(node *inode, chunkID []byte, update func(*pb.Chunk)) []extent {
	extents := t.listChunkExtents(node, chunkID)
	node.countChunkExtents(extents, -1)
	for _, updated := range extents {
		node.countExtent(updated, -1)
		update(updated.Chunk)
		t.writeExtent(node, updated)
	}
	node.countChunkExtents(extents, 1)
	return extents
}

func (t *transaction) addLocation(node *inode, change *pb.LocationChange) {
	location := core.Location(change.GetLocation())
	for _, stamp := range listChangedChunks(node, change) {
		t.updateChunk(node, stamp.GetId(), func(chunk *pb.Chunk) {
			chunk.Locations = uint64(core.GetLocations(chunk).With(location))
			if location == core.LocationBucket {
				chunk.BucketGeneration = chunk.Generation
			}
		})
	}
}

func (t *transaction) dropLocation(node *inode, change *pb.LocationChange) {
	location := core.Location(change.GetLocation())
	for _, stamp := range listChangedChunks(node, change) {
		garbage := &pb.StoredGarbage{Locations: uint64(core.NewLocationSet(location)), Inode: node.id}
		for _, updated := range t.updateChunk(node, stamp.GetId(), func(chunk *pb.Chunk) {
			chunk.Locations = uint64(core.GetLocations(chunk).Without(location))
			chunk.Generation++
			garbage.Deletion = &pb.ChunkDeletion{Id: chunk.Id, BelowGeneration: chunk.Generation, BucketGeneration: chunk.BucketGeneration}
		}) {
			garbage.FirstVersion = updated.getBirthVersion()
			garbage.LastVersion = max(garbage.LastVersion, cmp.Or(updated.lastVersion, node.VersionNumber))
		}
		t.addGarbage(makeDropSubject(stamp.GetId(), location, garbage.Deletion.GetBelowGeneration()), garbage)
	}
}

// ListUnprotectedInodes returns up to limit linked files, with IDs above after, whose current
// version has a chunk that was stored in one failure domain only, under `durability: site`.
func (v *View) ListUnprotectedInodes(after core.InodeID, limit int) ([]core.InodeID, error) {
	pairs := v.scanAfter(tableUnprotected.makeKey(), tableUnprotected.makeKey(uint64(after)))
	return finishRead(v, collectPage(pairs, limit, func(key, _ []byte) core.InodeID { return core.InodeID(getKeyNumber(key, 0)) }), nil)
}

// FindChunk returns a chunk that some retained version names, without inline bytes,
// and its inode. For any other chunk it returns KindChunkReleased.
func (v *View) FindChunk(id core.ChunkID) (*pb.Chunk, core.InodeID, error) {
	indexed := v.findChunk(id[:])
	if indexed == nil {
		return nil, 0, cmp.Or(v.err, core.Errorf(core.KindChunkReleased, "no retained version names chunk %v", id))
	}
	chunk, err := finishRead(v, v.exportChunk(v.loadChunk(indexed)), nil)
	return chunk, core.InodeID(indexed.Inode), err
}
