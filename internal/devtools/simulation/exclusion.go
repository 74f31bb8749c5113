package simulation

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// exclusionSettings are zero in a run with the production timeout, which exceeds faultDuration.
type exclusionSettings struct {
	exclusionTimeout time.Duration // Of the leaders that are elected from now on.
	// showsHiddenVersions breaks the protocol, to prove that the checks notice.
	showsHiddenVersions bool
}

// setExclusionTimeout replaces every leader.
func (s *simulation) setExclusionTimeout(timeout time.Duration) {
	s.exclusionTimeout = timeout
	for _, changed := range s.sites {
		changed.replaceLeader()()
	}
}

// startExclusionFaults adds cuts that outlast the exclusion timeout and the retention, and slow catch-ups that stop at many intermediate states.
func (s *simulation) startExclusionFaults() {
	s.setExclusionTimeout(drawElement(s, []time.Duration{1500 * time.Millisecond, 3 * time.Second, core.OutageTimeout + time.Second}))
	s.dropsMessage = func(_ link, envelope *pb.Envelope) bool {
		if segment := envelope.GetSegment(); segment != nil && envelope.GetChannel() != 0 && !s.workloadStopped {
			segment.Records = segment.Records[:min(len(segment.Records), 1+s.random.IntN(40))]
		}
		return false
	}
	var startCut func()
	startCut = func() {
		if !s.faultsStopped {
			duration := s.exclusionTimeout + 4*time.Second + s.drawDuration(faultDuration/3)
			s.scheduleEvent(duration, s.injectLongCut())
			s.scheduleEvent(duration*3/4+s.drawDuration(duration/2), startCut)
		}
	}
	s.scheduleEvent(s.drawDuration(2*time.Second), startCut)
	for _, writer := range s.sites {
		writer.startOverwrites()
		writer.startChunkInquiries()
	}
}

func (s *simulation) injectLongCut() (heal func()) {
	first, second, third := drawElement(s, s.sites).id, drawElement(s, s.sites).id, drawElement(s, s.sites).id
	separate := func(side ...core.SiteID) func(link) bool {
		return func(path link) bool { return slices.Contains(side, path.from) != slices.Contains(side, path.to) }
	}
	cuts := []struct {
		name  string
		isCut func(link) bool
	}{
		{"long isolation", separate(first)},
		{"long cut of a site's output", func(path link) bool { return path.from == first }},
		{"long cut of a site's input", func(path link) bool { return path.to == first }},
		{"long cut with input through one relay", func(path link) bool { return separate(first)(path) && path != link{second, first} }},
		{"long cut of two sites together", separate(first, second)},
		{"long cut of two sites apart", func(path link) bool { return separate(first)(path) || separate(second)(path) }},
		{"long partition", separate(first, second, third)},
	}
	cut := drawElement(s, cuts)
	s.countEvent(cut.name, "sites", []core.SiteID{first, second, third})
	return s.cutLinksWhere(cut.isCut)
}

// startOverwrites adds a client that keeps replacing one file of a fixture, and one that keeps opening such files. It also moves copies.
func (s *site) startOverwrites() {
	const name = "frame"
	writer, reader := &client{site: s}, &client{site: s}
	s.clients = append(s.clients, writer, reader)
	s.scheduleRepeatedly(2*maxThinkTime, func() bool {
		for _, active := range []*client{writer, reader} {
			switch {
			case s.workloadStopped || s.destroyed:
				active.abandonLease()
			case s.isServing() && active.lease == nil:
				active.requestLease()
			}
		}
		if s.isServing() && writer.lease != nil && int(s.id) <= len(s.fixtures) {
			link := newLink(drawElement(s.simulation, []core.InodeID{s.fixtures[s.id-1], s.fixtures[s.id-1], s.fixtures[0]}), name)
			writer.submitRequest(writer.newCommit(link, pb.CommitMode_COMMIT_MODE_REPLACE, s.findInode(link).GetVersion(), writer.uploadChunk()), ignoreOutcome)
		}
		if s.isServing() && reader.lease != nil && s.drawChance(0.2) {
			reader.pinned = s.openFile(newLink(drawElement(s.simulation, s.fixtures), name))
		}
		if s.isServing() && !s.workloadStopped { // Its versions last long enough to lose and gain copies.
			link := newLink(drawElement(s.simulation, s.fixtures), "texture")
			if writer.lease != nil && s.drawChance(0.05) {
				writer.submitRequest(writer.newCommit(link, pb.CommitMode_COMMIT_MODE_REPLACE, s.findInode(link).GetVersion(), writer.uploadChunk()), ignoreOutcome)
			} else if s.openFile(link) != nil {
				s.changeLocations(s.findInode(link))
			}
		}
		return !s.workloadStopped && !s.destroyed
	})
}

// requestLease ends a lease that arrives after another, or after the workload.
func (c *client) requestLease() {
	c.submitMutation(newGrantLease(), func(result *pb.MutationResult, _ error) {
		if c.lease == nil && !c.workloadStopped {
			c.lease = result.GetLease()
		} else {
			(&client{site: c.site, lease: result.GetLease()}).abandonLease()
		}
	})
}

func (s *site) isExcluded() bool {
	isExcluded, err := s.getView().IsExcluded(s.id)
	s.checkError(err)
	return isExcluded
}

// startChunkInquiries stands for the lookups that a meta node refuses. It never forgets an answer.
func (s *site) startChunkInquiries() {
	s.scheduleRepeatedly(time.Second, func() bool {
		if s.leader != nil && s.isServing() && s.isExcluded() {
			s.locateChunks(s.askAcrossCuts)
			s.locateChunks(s.askThroughEngine)
		}
		return !s.destroyed
	})
}

// locateChunks asks for the chunks of every hidden version.
func (s *site) locateChunks(ask func([]*pb.Chunk, func([]*pb.Chunk, error))) {
	var missing []*pb.Chunk
	for _, inode := range s.listInodes() {
		versions, err := s.getView().ListVersions(core.InodeID(inode.GetId()), false)
		s.checkError(err)
		for _, version := range versions {
			missing = append(missing, s.listUnlocatedChunks(inode.GetId(), version)...)
		}
	}
	if len(missing) > 0 {
		ask(missing, func(located []*pb.Chunk, _ error) {
			for _, chunk := range located {
				s.counts["located chunk"]++
				s.locatedChunks[string(chunk.GetId())] = chunk
			}
		})
	}
}

func (s *site) askThroughEngine(chunks []*pb.Chunk, done func([]*pb.Chunk, error)) {
	asker := s.leader
	asker.stepEngine(func() { asker.engine.LocateChunks(chunks, done) })
}

// askAcrossCuts reads the state of any peer, because an answer must be safe at every instant.
func (s *site) askAcrossCuts(chunks []*pb.Chunk, done func([]*pb.Chunk, error)) {
	if peers := slices.DeleteFunc(s.listTrustedSites(), func(peer *site) bool { return peer == s }); len(peers) > 0 {
		peer := drawElement(s.simulation, peers)
		done(peer.getView().LocateChunks(peer.id, s.id, chunks))
	}
}

func (s *site) listExcludedChunks(inode uint64, version *pb.Version) []*pb.Chunk {
	chunks, err := s.getView().ListExcludedChunks(s.id, core.InodeID(inode), version.GetNumber())
	s.checkError(err)
	return chunks
}

func (s *site) listUnlocatedChunks(inode uint64, version *pb.Version) []*pb.Chunk {
	return slices.DeleteFunc(s.listExcludedChunks(inode, version), func(chunk *pb.Chunk) bool {
		return namespace.IsLocated(chunk, s.locatedChunks[string(chunk.GetId())])
	})
}

// showVersion returns version as a meta node of this site would show it, or nil if that would refuse it.
func (s *site) showVersion(inode uint64, version *pb.Version) *pb.Version {
	if s.showsHiddenVersions || len(s.listExcludedChunks(inode, version)) == 0 {
		return version
	} else if len(s.listUnlocatedChunks(inode, version)) > 0 {
		return nil
	}
	shown := proto.CloneOf(version)
	for _, chunk := range shown.GetChunks() {
		namespace.RelocateChunk(chunk, s.locatedChunks[string(chunk.GetId())])
	}
	return shown
}

// openFile is findInode as a client sees it.
func (s *site) openFile(link *pb.Link) *pb.Inode {
	inode := s.findInode(link)
	if inode.GetVersion() != nil {
		if inode.Version = s.showVersion(inode.GetId(), inode.GetVersion()); inode.Version == nil {
			s.counts["hidden version"]++
			return nil
		}
	}
	return inode
}

// getShownLocations returns the locations that a client of this site could ask for a copy of chunk, which inode names.
func (s *site) getShownLocations(inode core.InodeID, chunk *pb.Chunk) (locations core.LocationSet) {
	if !s.isExcluded() {
		return core.GetLocations(chunk)
	}
	versions, err := s.getView().ListVersions(inode, true)
	s.checkError(err)
	isSame := func(other *pb.Chunk) bool { return bytes.Equal(other.GetId(), chunk.GetId()) }
	for _, version := range versions {
		if index := slices.IndexFunc(version.GetChunks(), isSame); index >= 0 && !hasInlineBytes(chunk) {
			if shown := s.showVersion(uint64(inode), version); shown != nil {
				locations |= core.GetLocations(shown.GetChunks()[index])
			}
		}
	}
	return locations
}

func hasInlineBytes(chunk *pb.Chunk) bool {
	return core.GetLocations(chunk).Contains(core.LocationInline)
}

// checkExclusionCommand checks every state of a site that is excluded, and the first one after that.
func (s *site) checkExclusionCommand(command *pb.Command, result *namespace.Result) {
	if s.exclusionTimeout == 0 {
		return
	}
	if command.GetExcludeSites() != nil && len(result.Records) > 0 {
		s.countEvent("change of exclusions", "site", s.id, "excluded", command.GetExcludeSites().GetSites())
	}
	mayShowMore := command.GetRecovery() != nil || command.GetImport() != nil && (result.ControlChanged || s.isExcluded())
	if mayShowMore && !s.retiring && !s.outdated && s.isServing() {
		s.checkCopies()
		s.checkSnapshotCopies()
	}
}

// checkSnapshotCopies checks that each version that a client could open in a snapshot has every listed copy.
func (s *site) checkSnapshotCopies() {
	for _, complete := range slices.DeleteFunc(s.listSnapshots(), (*pb.Snapshot).GetPending) {
		snapshot, err := s.getView().OpenSnapshot(complete.Id)
		s.checkError(err)
		for pending := []core.InodeID{snapshot.GetDirectory()}; len(pending) > 0 && s.violation == nil; pending = pending[1:] {
			entries, _, err := snapshot.ListEntries(pending[0], nil, core.MaxListCount, namespace.DetailChunks)
			s.checkError(err)
			for _, entry := range entries {
				switch inode := entry.GetInode(); {
				case core.IsDirectory(inode):
					pending = append(pending, core.InodeID(inode.GetId()))
				case slices.ContainsFunc(s.showVersion(inode.GetId(), inode.GetVersion()).GetChunks(), s.lacksListedCopy):
					s.failf("site %d shows inode %d in snapshot %d, although a listed copy of %v is deleted", s.id, inode.GetId(), complete.Nonce, inode.GetVersion())
				case slices.ContainsFunc(inode.GetVersion().GetChunks(), s.lacksListedCopy):
					s.counts["hidden snapshot of a deleted copy"]++
				}
			}
		}
	}
}

// lacksListedCopy ignores a chunk with inline bytes, and the sites that have lost their volumes.
func (s *simulation) lacksListedCopy(chunk *pb.Chunk) bool {
	return !hasInlineBytes(chunk) && slices.ContainsFunc(slices.Collect(core.GetLocations(chunk).All()), func(location core.Location) bool {
		return s.copies[copyKey{location, string(chunk.GetId())}] == nil && (!location.IsSite() || !s.getSite(core.SiteID(location)).hasLostState())
	})
}
