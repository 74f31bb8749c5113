package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/meta/replication/protocol"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	saveTimeout   = 12 * time.Second
	retryInterval = 100 * time.Millisecond
)

var errNoLeader = core.Errorf(core.KindUnavailable, "the site has no leader")

// client is a mount: a lease, its requests, and at most one open version.
type client struct {
	*site

	lease             *pb.Lease
	pinned            *pb.Inode
	failedSaves       []*save
	acknowledgedSaves []*pb.SaveId
}

// completion receives the outcome of a mutation.
type completion func(*pb.MutationResult, error)

func ignoreOutcome(*pb.MutationResult, error) {}

// submitMutation retries across leader changes until saveTimeout, like the real client.
func (s *site) submitMutation(mutation *pb.Mutation, done completion) {
	mutation.Origin = uint32(s.id)
	s.activeCount++
	deadline, wasRestored := s.now+saveTimeout, s.restored
	var attempt func()
	finish := func(result *pb.MutationResult, err error) {
		if core.GetKind(err) == core.KindUnavailable && s.now < deadline {
			s.scheduleEvent(retryInterval, attempt)
			return
		}
		if s.now > deadline+retryInterval+maxTickInterval {
			s.failf("%v took longer than its timeout of %v", mutation, saveTimeout)
		}
		s.scheduleEvent(0, func() {
			s.activeCount--
			done(result, err)
		})
	}
	attempt = func() {
		switch current := s.leader; {
		case s.restored != wasRestored:
			finish(nil, context.Canceled)
		case current == nil:
			finish(nil, errNoLeader)
		default:
			var required []namespace.Object
			if s.isServing() && s.drawChance(0.5) {
				var err error
				required, err = s.getView().GetRequiredObjects(mutation)
				s.checkError(err)
			}
			current.stepEngine(func() { current.engine.Submit(mutation, required, deadline-s.now, finish) })
		}
	}
	attempt()
}

// submitRequest gives mutation a request ID and enters it into the history.
func (c *client) submitRequest(mutation *pb.Mutation, done completion) {
	// Sequences are unique in the whole simulation, so that each identifies its request.
	sequence := c.allocateID()
	mutation.RequestId = &pb.RequestId{Lease: c.lease.GetId(), Sequence: sequence, CompletedBelow: sequence}
	tracked := &request{mutation: mutation, seenVector: c.getStatus().Vector}
	c.requests[sequence] = tracked
	c.submitMutation(mutation, func(result *pb.MutationResult, err error) {
		c.logEvent("response", "mutation", mutation, "error", err)
		if err == nil {
			c.checkSuccessfulRequest(tracked)
		}
		if commit := mutation.GetCommitFile(); err == nil && commit.GetMode() == pb.CommitMode_COMMIT_MODE_APPEND {
			directory := core.InodeID(commit.GetLink().GetParent())
			c.runOnceProtected(tracked, func() {
				c.acknowledgedLines[directory] = append(c.acknowledgedLines[directory], string(commit.GetVersion().GetChunks()[0].GetInlineData()))
			})
		}
		done(result, err)
	})
}

// syncDirectory also checks that every append to the directory's log that was acknowledged before has arrived.
func (s *site) syncDirectory(directory core.InodeID, done completion) {
	current, expectedLines := s.leader, s.acknowledgedLines[directory]
	if current == nil {
		done(nil, errNoLeader)
		return
	}
	current.stepEngine(func() {
		current.engine.Sync(core.RemoteTimeout, func(unreachable []core.SiteID, err error) {
			if err == nil {
				_, err = protocol.CheckSynced(context.Background(), s.getView(), directory, unreachable, current.engine.GetPeerStatus())
			}
			if err == nil && !s.outdated && !s.retiring {
				s.countEvent("sync", "site", s.id, "unreachable", unreachable)
				s.checkLog(directory, expectedLines)
			}
			s.scheduleEvent(0, func() { done(nil, err) })
		})
	})
}

// awaitCompletion runs the simulation until the operation that start begins has finished.
func (s *simulation) awaitCompletion(start func(completion)) (result *pb.MutationResult, err error) {
	pending := errors.New("an operation has not finished")
	start(func(doneResult *pb.MutationResult, doneError error) {
		result, err, pending = doneResult, doneError, nil
	})
	s.runUntil(time.Millisecond, func() error { return pending })
	return result, errors.Join(err, s.violation)
}

func (s *site) executeMutation(mutation *pb.Mutation) (*pb.MutationResult, error) {
	return s.awaitCompletion(func(done completion) { s.submitMutation(mutation, done) })
}

func (c *client) executeRequest(mutation *pb.Mutation) (*pb.MutationResult, error) {
	return c.awaitCompletion(func(done completion) { c.submitRequest(mutation, done) })
}

func newGrantLease() *pb.Mutation {
	return &pb.Mutation{Operation: &pb.Mutation_GrantLease{GrantLease: &pb.GrantLease{}}}
}

// connectClient runs the simulation until the new client has a lease.
func (s *site) connectClient() *client {
	result, err := s.executeMutation(newGrantLease())
	s.checkError(err)
	connected := &client{site: s, lease: result.GetLease()}
	s.clients = append(s.clients, connected)
	return connected
}

// abandonLease is the crash of the client. Its requests may still be in progress when the lease ends.
func (c *client) abandonLease() {
	if c.lease != nil {
		c.submitUntilSuccess(&pb.Mutation{Operation: &pb.Mutation_EndLease{EndLease: &pb.EndLease{Leases: []uint64{c.lease.GetId()}}}})
	}
	c.lease, c.pinned = nil, nil
}

// submitUntilSuccess repeats an idempotent mutation, unless the site is being retired.
func (s *site) submitUntilSuccess(mutation *pb.Mutation) {
	s.submitMutation(mutation, func(_ *pb.MutationResult, err error) {
		s.logEvent("response", "mutation", mutation, "error", err)
		if err != nil && !s.retiring {
			s.activeCount++
			s.scheduleEvent(time.Second, func() {
				s.activeCount--
				s.submitUntilSuccess(mutation)
			})
		}
	})
}

func newLink(parent core.InodeID, name string) *pb.Link {
	return &pb.Link{Parent: uint64(parent), Name: []byte(name)}
}

func newRename(source, destination *pb.Link) *pb.Mutation {
	return &pb.Mutation{Durable: true, Operation: &pb.Mutation_RenameEntry{RenameEntry: &pb.RenameEntry{Source: source, Destination: destination}}}
}

func newRemove(link *pb.Link, isDirectory bool) *pb.Mutation {
	return &pb.Mutation{Operation: &pb.Mutation_RemoveEntry{RemoveEntry: &pb.RemoveEntry{Link: link, Directory: isDirectory}}}
}

func newSetOwner(owner *site, inodes ...core.InodeID) *pb.Mutation {
	request := &pb.SetOwner{Site: uint32(owner.id)}
	for _, inode := range inodes {
		request.Inodes = append(request.Inodes, uint64(inode))
	}
	return &pb.Mutation{Operation: &pb.Mutation_SetOwner{SetOwner: request}}
}

func (c *client) allocateInode() uint64 { return c.lease.GetFirstInode() + c.allocateID() }

func (c *client) newMakeDirectory(link *pb.Link) *pb.Mutation {
	create := &pb.CreateInode{Link: link, Inode: c.allocateInode(), Type: pb.FileType_FILE_TYPE_DIRECTORY}
	return &pb.Mutation{Operation: &pb.Mutation_CreateInode{CreateInode: create}}
}

// newVersion lays chunks out consecutively.
func newVersion(chunks ...*pb.Chunk) *pb.Version {
	version := &pb.Version{Chunks: chunks}
	for _, chunk := range chunks {
		chunk.Offset = version.Size
		version.Size += uint64(chunk.GetLength())
	}
	return version
}

// newCommit is a commit without a save ID, as a client of cluster version 2 sends it.
func (c *client) newCommit(link *pb.Link, mode pb.CommitMode, base *pb.Version, chunks ...*pb.Chunk) *pb.Mutation {
	version := newVersion(chunks...)
	version.Id = c.allocateID()
	commit := &pb.CommitFile{Link: link, Inode: c.allocateInode(), Mode: mode, BaseVersionId: base.GetId(), Version: version}
	return &pb.Mutation{Durable: true, Operation: &pb.Mutation_CommitFile{CommitFile: commit}}
}

// newLine returns a line that no other save has.
func (c *client) newLine() []byte { return fmt.Appendf(nil, "%d\n", c.allocateID()) }

func (c *client) newInlineChunk() *pb.Chunk { return c.newChunkWithData(c.newLine()) }

func (c *client) newChunkWithData(data []byte) *pb.Chunk {
	chunk := core.NewChunk(0, data)
	chunk.Id = binary.BigEndian.AppendUint64(make([]byte, 8), c.allocateID())
	chunk.Locations, chunk.InlineData = uint64(core.NewLocationSet(core.LocationInline)), data
	return chunk
}

// uploadChunk stores a new chunk at the client's site and, unless offline mode defers that, at another location.
func (c *client) uploadChunk() *pb.Chunk {
	chunk, offSite := c.newInlineChunk(), core.LocationBucket
	if other := drawElement(c.simulation, c.getStatus().Sites); other.GetId() != uint32(c.id) && !other.GetRetired() {
		offSite = core.Location(other.GetId())
	}
	locations := core.NewLocationSet(c.id.Location(), offSite)
	if c.isOffline() && len(c.listReachableLocations(core.AllLocations)) == 0 {
		locations = locations.Without(offSite)
	}
	chunk.Locations, chunk.InlineData = uint64(locations), nil
	for location := range locations.All() {
		c.copies[copyKey{location, string(chunk.GetId())}] = &pb.ChunkStamp{Id: chunk.GetId(), Lease: c.lease.GetId()}
	}
	return chunk
}

func (c *client) newAppend(directory core.InodeID) *pb.Mutation {
	return c.newCommit(newLink(directory, logName), pb.CommitMode_COMMIT_MODE_APPEND, nil, c.newInlineChunk())
}

// findInode returns nil if link names nothing.
func (s *site) findInode(link *pb.Link) *pb.Inode {
	inode, err := s.getView().Lookup(core.InodeID(link.GetParent()), link.GetName(), true)
	if !core.IsNotFound(err) {
		s.checkError(err)
	}
	return inode
}
