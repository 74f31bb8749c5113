package namespace

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

var seedCount = flag.Uint64("seed-count", 40, "number of seeds of TestRandomOperationsConverge")

func chooseRandom[T any](random *rand.Rand, choices ...T) T {
	return choices[random.IntN(len(choices))]
}

// choosePath returns a name, which may exist, in a directory that the site sees.
func (s *testSite) choosePath() string {
	path := ""
	for {
		path += chooseRandom(s.random, "/a", "/b", "/c", "/d")
		if s.statPath(path).GetType() != pb.FileType_FILE_TYPE_DIRECTORY || s.random.IntN(4) == 0 {
			return path
		}
	}
}

func (s *testSite) chooseOperation() proto.Message {
	path, otherPath := s.choosePath(), s.choosePath()
	id, location := s.statPath(path).GetId(), chooseRandom(s.random, 1, 2, 3, core.LocationBucket)
	exchange, noReplace := s.newRename(path, otherPath), s.newRename(path, otherPath)
	exchange.Exchange, noReplace.NoReplace = true, true
	chunks := append(s.statPath(path).GetVersion().GetChunks(), s.newChunk("frame", lonVanLocations.With(core.LocationBucket)))
	retained := chooseRandom(s.random, append(s.newExpiry().Versions, &pb.Pin{})...)
	return chooseRandom[proto.Message](s.random,
		s.newMkdir(path), s.newMkdir(path), s.newMkdir(path), s.newRemove(path), s.newRemove(path),
		s.newSave(path, "manifest"), s.newAppend(path, "line\n"), s.newCommit(path, chunks[s.random.IntN(2):]...),
		s.newInlineCommit(path, "x", chooseRandom(s.random, pb.CommitMode_COMMIT_MODE_EXCLUSIVE, pb.CommitMode_COMMIT_MODE_CREATE_OR_JOIN)),
		s.newRename(path, otherPath), s.newRename(path, otherPath), exchange, noReplace, s.newHardLink(path, otherPath),
		&pb.ReserveName{Link: s.makeLink(path), Cancel: s.random.IntN(2) == 0},
		&pb.SetAttributes{Inode: id, Attributes: &pb.AttributeChange{Mode: new(s.random.Uint32()), ModifyTime: new(s.random.Int64())}},
		s.newLock(path, pb.LockType(s.random.IntN(3)), s.random.Uint64N(5), 5+s.random.Uint64N(5)),
		&pb.SetOwner{Inodes: []uint64{id, s.statPath(otherPath).GetId()}, Site: uint32(chooseRandom(s.random, s.sites...).id)},
		s.newAddLocation(path, location), s.newDropLocation(path, chooseRandom(s.random, location, core.LocationInline)),
		&pb.RestoreVersion{Inode: retained.Inode, VersionNumber: retained.VersionNumber, NewVersionId: s.random.Uint64()},
		&pb.RestoreEntry{Link: s.makeLink(path), Inode: retained.Inode},
		&pb.RevertEntry{
			Link: s.makeLink(path), Inode: retained.Inode, ExpectedInode: id, VersionNumber: retained.VersionNumber, NewVersionId: s.random.Uint64(),
		},
		&pb.RevertEntry{
			Link: s.makeLink(path), Inode: s.statPath(otherPath).GetId(), ExpectedInode: id, Source: chooseRandom(s.random, nil, s.makeLink(otherPath)),
			VersionNumber: s.random.Uint64N(3), NewVersionId: s.random.Uint64(), Attributes: &pb.AttributeChange{Uid: new(s.random.Uint32())},
		},
		&pb.ExpireVersions{Versions: []*pb.Pin{retained}}, s.newExpiry(),
		&pb.ApplyPolicy{Source: fmt.Appendf(nil, "rules: [{name: r, match: /**, keep_versions: %ds}]", s.random.IntN(60))},
		&pb.SetNodeState{Node: fmt.Sprint("volume-", s.id), State: pb.NodeState(s.random.IntN(3))},
	)
}

// collectGarbage advances stability to what every site has applied, and checks that
// no copy that any site still lists is ordered to be deleted.
func (s *testSite) collectGarbage() {
	stable := s.getVector()
	for _, site := range s.sites {
		stable = stable.Min(site.getVector())
		s.importFrom(site)
	}
	s.requireApply(&pb.StabilityCommand{StableVector: stable, PinVector: stable, TrimBeforeTime: s.now})
	for _, deletion := range s.listDeletions() {
		for _, site := range s.sites {
			if chunk, _, err := site.newView().FindChunk(core.ChunkID(deletion.Chunk.Id)); err == nil {
				require.NotZero(s.t, deletion.Chunk.BelowGeneration, "site %d retains a released chunk", site.id)
				require.GreaterOrEqual(s.t, chunk.Generation, deletion.Chunk.BelowGeneration)
			}
		}
		s.requireSuccess(&pb.AcknowledgeDeletions{TrimThrough: deletion.Sequence})
	}
}

func (s *testSite) runRandomStep() {
	// The clock also goes backward, as it does between sites.
	s.advanceTime(time.Duration(s.random.IntN(5)-1) * time.Second)
	switch choice := s.random.IntN(100); {
	case choice < 8:
		s.importBytesFrom(chooseRandom(s.random, s.sites...), s.random.IntN(2000))
	case choice < 10:
		s.endLease()
		s.renewLease()
	case choice < 12:
		s.restartMachine()
	case choice < 14:
		s.collectGarbage()
	case choice < 16:
		require.NoError(s.t, s.newView().CheckInvariants(s.t.Context()))
	default:
		mutation := s.newMutation(s.chooseOperation())
		mutation.RequestId.CompletedBelow = s.random.Uint64N(s.sequence + 1)
		if _, err := s.submitMutation(mutation); err != nil {
			require.NotEqual(s.t, core.KindInternal, core.GetKind(err), "error: %v", err)
		}
	}
}

func TestRandomOperationsConverge(t *testing.T) {
	const stepCount, retirementStep = 600, 450
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t)
			c.random = rand.New(rand.NewPCG(seed, 0))
			c.runRandomSteps(retirementStep)
			c.retireSite(c.sites[seed%3], c.sites[(seed+1)%3])
			c.replicateAll()
			c.runRandomSteps(stepCount - retirementStep)
			c.requireConvergence()
		})
	}
}

func TestRandomOperationsConvergeAcrossTheRaise(t *testing.T) {
	t.Parallel()
	const stepCount = 150
	for seed := range *seedCount {
		c := newTestClusterAt(t, core.MinClusterVersion)
		c.random = rand.New(rand.NewPCG(seed, 0))
		c.runRandomSteps(stepCount)
		c.lon.requireSuccess(&pb.RaiseClusterVersion{Version: core.MaxClusterVersion})
		c.runRandomSteps(stepCount)
		c.requireConvergence()
	}
}

func (c *testCluster) runRandomSteps(count int) {
	for range count {
		chooseRandom(c.random, c.sites...).runRandomStep()
	}
}

// FuzzMutation checks that no request can stop the state machine or corrupt the namespace.
func FuzzMutation(f *testing.F) {
	newPopulatedCluster := func(t testing.TB) *testCluster {
		c := newTestCluster(t)
		c.van.makeDirectories("/a")
		c.lon.makeDirectories("/a/b")
		c.lon.saveFrame("/b")
		c.lon.requireSuccess(c.lon.newSave("/b", "manifest"))
		return c
	}
	corpusSite := newPopulatedCluster(f).lon
	for range 60 {
		f.Add(mustGet(proto.Marshal(corpusSite.newMutation(corpusSite.chooseOperation()))))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		mutation := &pb.Mutation{}
		if proto.Unmarshal(encoded, mutation) != nil {
			t.Skip("the input is not a Mutation")
		}
		c := newPopulatedCluster(t)
		_, _ = c.lon.submitMutation(mutation) // Any refusal is acceptable.
		c.requireConvergence()
	})
}
