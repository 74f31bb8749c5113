package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/meta/replication/protocol"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
	"github.com/tallowmere/shotfs/proto/pb"
)

// site is one Raft group with its state.
type site struct {
	*simulation

	id         core.SiteID
	clockSkew  time.Duration
	fileSystem vfs.FS
	store      *pebble.DB
	exports    map[core.SiteID]stateExport // By recipient. A power loss clears it.
	machine    *namespace.Machine
	log        [][]byte   // The committed commands, which are durable.
	checkpoint checkpoint // What a power loss leaves of store.
	term       uint64
	leader     *leader // Nil during an election or an outage.
	deposed    *leader // An earlier leader that does not know of its successor.
	clients    []*client

	offlineActions []func()             // See runOnceProtected.
	locatedChunks  map[string]*pb.Chunk // By ID. See startChunkInquiries.

	destroyed bool
	retiring  bool
	restored  bool
	outdated  bool // Restored, and not yet recovered.
	// isUnconfirmed lasts from a restart of all voters until Engine.ConfirmState succeeds. Only runs with a bucket model it.
	isUnconfirmed bool
}

// checkpoint is a copy of a store.
type checkpoint struct {
	batch     []byte
	logLength int
	term      uint64
}

func (s *simulation) createSite() *site {
	created := &site{simulation: s, id: core.SiteID(len(s.sites) + 1), clockSkew: s.drawDuration(5 * time.Second), locatedChunks: map[string]*pb.Chunk{}}
	s.sites = append(s.sites, created)
	created.loadCheckpoint(checkpoint{})
	return created
}

func (s *simulation) getSite(id core.SiteID) *site { return s.sites[id-1] }

// listTrustedSites returns the sites whose state the guarantees cover now.
func (s *simulation) listTrustedSites() []*site {
	var trusted []*site
	for _, candidate := range s.listSurvivors() {
		if !candidate.outdated && candidate.isServing() {
			trusted = append(trusted, candidate)
		}
	}
	return trusted
}

func (s *simulation) listSurvivors() []*site {
	var survivors []*site
	for _, candidate := range s.sites {
		if !candidate.retiring {
			survivors = append(survivors, candidate)
		}
	}
	return survivors
}

func (s *site) getName() string { return fmt.Sprintf("site%d", s.id) }

func (s *site) getView() *namespace.View { return namespace.NewView(s.store) }

func (s *site) isServing() bool { return !s.destroyed && protocol.CheckServing(s.getView()) == nil }

func (s *site) getStatus() namespace.Status {
	status, err := s.getView().GetStatus()
	s.checkError(err)
	return status
}

func (s *site) computeStateHash() [32]byte {
	hash, err := s.getView().ComputeStateHash(context.Background())
	s.checkError(err)
	return hash
}

func (s *site) listInodes() []*pb.Inode {
	inodes, err := s.getView().ListInodes(0, core.MaxListCount, false)
	s.checkError(err)
	return inodes
}

func (s *site) commitCommand(command *pb.Command) *namespace.Result {
	encoded, err := proto.Marshal(command)
	s.checkError(err)
	s.log = append(s.log, encoded)
	checkResult := func(*namespace.Result) {}
	if s.observeMutation != nil && command.GetMutation() != nil {
		checkResult = s.observeMutation(s, command.GetMutation())
	}
	result := s.applyEntry(len(s.log) - 1)
	checkResult(result)
	if command.GetRecovery() != nil && !command.GetRecovery().GetRecovering() && result.Refusal == nil {
		s.outdated = false
		s.countEvent("recovery", "site", s.id)
	}
	if command.GetInstall().GetEnd() {
		s.countEvent("state transfer", "site", s.id)
	}
	if result.InstallBegan {
		s.countEvent("installation", "site", s.id)
	}
	s.checkOfflineCommand(command, result)
	s.checkExclusionCommand(command, result)
	if command.GetImport() == nil {
		for _, record := range result.Records {
			s.checkEmittedRecord(record)
		}
	}
	return result
}

func (s *site) applyEntry(index int) *namespace.Result {
	command, batch := &pb.Command{}, s.store.NewIndexedBatch()
	defer batch.Close()
	s.checkError(proto.Unmarshal(s.log[index], command))
	result, err := s.machine.Apply(batch, uint64(index+1), command)
	if err != nil {
		s.failf("site %d cannot apply %v: %w", s.id, command, err)
		return &namespace.Result{Refusal: err}
	}
	if result.Replacement != nil {
		s.checkError(result.Replacement.Apply(s.store, s.fileSystem, "page"))
	}
	s.checkError(batch.Commit(pebble.NoSync))
	s.updateExports(result)
	return result
}

func (s *site) createCheckpoint() checkpoint {
	var batch pebble.Batch
	iterator, err := s.store.NewIter(nil)
	s.checkError(err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		s.checkError(batch.Set(iterator.Key(), iterator.Value(), nil))
	}
	s.checkError(iterator.Close())
	return checkpoint{batch: batch.Repr(), logLength: len(s.log), term: s.term}
}

func (s *site) loadCheckpoint(source checkpoint) {
	if s.store != nil {
		s.releaseExports()
		s.checkError(s.store.Close())
	}
	var err error
	s.fileSystem, s.exports = vfs.NewMem(), map[core.SiteID]stateExport{}
	s.store, err = pebble.Open("", &pebble.Options{FS: s.fileSystem, FormatMajorVersion: pebbleio.Format, DisableWAL: true, Logger: pebbleio.NewLogger(slog.Default())})
	s.checkError(err)
	if source.batch != nil {
		var batch pebble.Batch
		s.checkError(batch.SetRepr(append([]byte(nil), source.batch...)))
		s.checkError(s.store.Apply(&batch, pebble.NoSync))
	}
	s.machine, s.checkpoint, s.isUnconfirmed = namespace.NewMachine(s.id), source, s.bucket != nil
	s.checkError(s.machine.Reset(s.store))
}
