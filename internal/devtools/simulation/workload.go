package simulation

import (
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	clientsPerSite = 3
	maxThinkTime   = 400 * time.Millisecond
	// logName is the file in each fixture that clients only append to.
	logName = "log"
	// policySource makes superseded versions expire during a run.
	policySource = "rules:\n  - {name: short-retention, match: '/**', keep_versions: 1s}\n"
)

// entryNames are few, so that concurrent operations collide.
var entryNames = []string{"a", "b", "c"}

// createFixtures gives each site a client and a directory, and waits until all sites have them.
func (s *simulation) createFixtures() {
	apply := &pb.Mutation{Operation: &pb.Mutation_ApplyPolicy{ApplyPolicy: &pb.ApplyPolicy{Source: []byte(policySource)}}}
	_, err := s.sites[0].executeMutation(apply)
	s.checkError(err)
	for _, owner := range s.sites {
		creator := owner.connectClient()
		result, err := creator.executeRequest(creator.newMakeDirectory(newLink(core.RootInode, owner.getName())))
		s.checkError(err)
		s.fixtures = append(s.fixtures, core.InodeID(result.GetInode().GetId()))
		owner.startCollector()
	}
	s.runFor(time.Second)
}

func (s *simulation) startWorkload() {
	for _, started := range s.sites {
		started.startClients()
	}
	s.scheduleRepeatedly(2*time.Second, func() bool {
		s.checkTrustedSites()
		return !s.workloadStopped
	})
}

func (s *site) startClients() {
	for len(s.clients) < clientsPerSite {
		s.clients = append(s.clients, &client{site: s})
	}
	for _, started := range s.clients {
		started.scheduleOperation(nil, nil)
	}
}

// scheduleOperation is the completion of the client's previous operation.
func (c *client) scheduleOperation(result *pb.MutationResult, err error) {
	if result.GetLease() != nil {
		c.lease = result.GetLease()
	} else if core.GetKind(err) == core.KindLeaseEnded {
		c.abandonLease()
	}
	c.scheduleEvent(c.drawDuration(maxThinkTime), func() {
		switch {
		case c.workloadStopped || c.destroyed:
			c.abandonLease()
		case !c.isServing():
			c.scheduleOperation(nil, nil)
		case c.lease == nil:
			c.submitMutation(newGrantLease(), c.scheduleOperation)
		default:
			c.startOperation()
		}
	})
}

func (c *client) startOperation() {
	switch choice := c.random.IntN(100); {
	case choice < 3:
		c.syncDirectory(drawElement(c.simulation, c.fixtures), c.scheduleOperation)
	case choice < 8:
		c.submitMutation(newSetOwner(drawElement(c.simulation, c.sites), c.drawDirectory(), c.drawDirectory()), c.scheduleOperation)
	case choice < 11:
		c.pinned = c.openFile(c.drawLink())
		c.scheduleOperation(nil, nil)
	case choice < 25:
		c.changeLocations(c.findInode(c.drawLink()))
		c.scheduleOperation(nil, nil)
	case choice < 40 && len(c.failedSaves) > 0:
		c.retryFailedSave(c.scheduleOperation)
	case choice < 60:
		c.runSave(c.drawSave(), pendingsave.WaitingCaller, c.scheduleOperation)
	default:
		c.submitRequest(c.drawMutation(), c.scheduleOperation)
		if c.drawChance(0.02) {
			c.abandonLease()
		}
	}
}

func (c *client) drawSave() *save {
	link := c.drawLink()
	chunks := c.findInode(link).GetVersion().GetChunks()
	switch choice := c.random.IntN(100); {
	case choice < 30:
		drawn := c.sealSave(newLink(drawElement(c.simulation, c.fixtures), logName), pb.CommitMode_COMMIT_MODE_APPEND)
		drawn.line = c.newLine()
		return drawn
	case choice < 50: // Unlike a log, this name may be linked, renamed or removed meanwhile.
		return c.sealSave(link, pb.CommitMode_COMMIT_MODE_APPEND)
	case choice < 75 && len(chunks) == 0:
		return c.sealSave(link, pb.CommitMode_COMMIT_MODE_EXCLUSIVE)
	case choice < 75:
		drawn := c.sealSave(link, pb.CommitMode_COMMIT_MODE_REPLACE)
		drawn.reusedChunk = chunks[0]
		return drawn
	}
	return c.sealSave(link, pb.CommitMode_COMMIT_MODE_REPLACE)
}

// drawMutation includes commits without a save ID, because mounts of the previous version remain.
func (c *client) drawMutation() *pb.Mutation {
	link := c.drawLink()
	existing, choice := c.findInode(link), c.random.IntN(100)
	isDirectory := core.IsDirectory(existing)
	switch {
	case choice < 15:
		return c.newAppend(drawElement(c.simulation, c.fixtures))
	case existing == nil && choice < 65:
		return c.newMakeDirectory(link)
	case existing == nil:
		return c.newCommit(link, pb.CommitMode_COMMIT_MODE_EXCLUSIVE, nil, c.uploadChunk())
	case choice < 25:
		return newRemove(link, isDirectory)
	case choice < 45 || isDirectory:
		rename := newRename(link, c.drawLink())
		rename.GetRenameEntry().Exchange = c.drawChance(0.3)
		return rename
	case choice < 50:
		return &pb.Mutation{Operation: &pb.Mutation_LinkEntry{LinkEntry: &pb.LinkEntry{Inode: existing.GetId(), Link: c.drawLink()}}}
	case choice < 55:
		lock := &pb.Lock{Type: pb.LockType(c.random.IntN(len(pb.LockType_name))), End: c.random.Uint64N(4), Lease: c.lease.GetId()}
		return &pb.Mutation{Operation: &pb.Mutation_SetLock{SetLock: &pb.SetLock{Inode: existing.GetId(), Lock: lock}}}
	case choice < 62:
		restore := &pb.RestoreVersion{Inode: existing.GetId(), VersionNumber: existing.GetVersion().GetNumber() - 1, NewVersionId: c.allocateID()}
		return &pb.Mutation{Operation: &pb.Mutation_RestoreVersion{RestoreVersion: restore}}
	case choice < 80: // A partial overwrite reuses a chunk.
		return c.newCommit(link, pb.CommitMode_COMMIT_MODE_REPLACE, existing.GetVersion(), existing.GetVersion().GetChunks()[0], c.uploadChunk())
	}
	return c.newCommit(link, pb.CommitMode_COMMIT_MODE_REPLACE, existing.GetVersion(), c.uploadChunk())
}

func (c *client) drawLink() *pb.Link {
	return newLink(c.drawDirectory(), drawElement(c.simulation, entryNames))
}

// drawDirectory walks down from the root at random.
func (c *client) drawDirectory() core.InodeID {
	directory := core.RootInode
	for c.drawChance(0.8) {
		entries, _, err := c.getView().ListEntries(directory, nil, core.MaxListCount, namespace.DetailType)
		c.checkError(err)
		if len(entries) == 0 {
			break
		}
		if child := drawElement(c.simulation, entries).GetInode(); core.IsDirectory(child) {
			directory = core.InodeID(child.GetId())
		}
	}
	return directory
}
