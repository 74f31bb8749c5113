package namespace

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// saveNewFile saves a file with a random name, which may be in one failure domain. It may rename the file at once.
func (s *testSite) saveNewFile(previous *pb.SaveId) *pb.SaveId {
	path := chooseRandom(s.random, "", "/scratch", s.choosePath()) + fmt.Sprint("/frame.", s.random.Uint32())
	locations := chooseRandom(s.random, lonVanLocations, core.NewLocationSet(s.id.Location()))
	commit := chooseRandom(s.random, s.newSave(path, "manifest"), s.newCommit(path), s.newCommit(path, s.newChunk("head", locations), s.newChunk("tail", locations)))
	commit.SaveId = &pb.SaveId{Time: s.now - s.random.Int64N(int64(time.Minute)), Nonce: s.random.Uint64()}
	if previous != nil {
		commit.AcknowledgedSaves = []*pb.SaveId{previous}
	}
	if _, err := s.submitMutation(s.newMutation(commit)); err == nil && s.random.IntN(4) == 0 {
		_, _ = s.submitMutation(s.newMutation(s.newRename(path, s.choosePath()))) // Any refusal is acceptable.
	}
	return chooseRandom(s.random, commit.SaveId, nil)
}

// The sites precompute each import from the settings just before it. One replica precomputes none, and another some, from older settings.
func TestStoredBytesDoNotDependOnPrecomputation(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount / 4 {
		m := &snapshotModel{testCluster: newTestCluster(t), expectedByID: map[uint64]describedTree{}}
		m.random = rand.New(rand.NewPCG(seed, 2))
		m.lon.makeDirectories("/scratch")
		m.lon.applyPolicy("{name: scratch, match: /scratch/**, durability: site}")
		m.replicateAll()
		var previous *pb.SaveId
		for range 400 {
			m.collectRecords()
			switch site, choice := chooseRandom(m.random, m.sites...), m.random.IntN(40); {
			case choice == 0:
				site.applyStep(&pb.ExcludedSites{Sites: uint64(core.NewLocationSet(chooseRandom(m.random, m.sites...).id.Location()))})
			case choice == 1:
				site.requireSuccess(&pb.ExpireSaveOutcomes{BeforeTime: m.now})
			case choice < 5:
				m.runSnapshotStep(site)
			case choice < 20:
				previous = site.saveNewFile(previous)
			default:
				site.runRandomStep()
			}
		}
		m.requireConvergence()
		for _, site := range m.sites {
			for _, share := range []float64{0, 0.8} {
				replica := (&testCluster{t: t, random: m.random}).openSite(site.id)
				if count := replica.applyInBatches(site.appliedCommands, share); site != m.lon { // lon owns most directories, and so imports few files.
					require.Equal(t, share > 0, count > 0)
				}
				require.Equal(t, site.computeStoreChecksum(), replica.computeStoreChecksum(), "seed %d, site %d, share %v", seed, site.id, share)
			}
		}
	}
}

// changeRandomRestriction submits a quota, a seal or a residency rule. Any refusal is acceptable.
func (s *testSite) changeRandomRestriction() {
	directory := mustGet(s.newView().GetInode(core.InodeID(s.makeLink(s.choosePath()).Parent), false))
	seal := &pb.ChangeSeal{
		Directory: directory.Id, State: pb.SealState(s.random.IntN(len(pb.SealState_name))),
		ExpectedGeneration: directory.Seal.GetGeneration(), CacheTimeoutNanoseconds: int64(time.Minute),
	}
	if directory.Id == rootInode { // Its seal would refuse every later save.
		seal.State = pb.SealState_SEAL_STATE_NONE
	}
	_, _ = s.submitMutation(s.newMutation(chooseRandom[proto.Message](s.random, seal, seal,
		&pb.SetQuota{Directory: directory.Id, FileLimit: new(100 + s.random.Uint64N(100))},
		&pb.ApplyPolicy{Source: []byte("rules: [{match: /a/**, confine_to: [lon, van]}, {match: /scratch/**, durability: site}]")},
	)))
}

// The backlog has records of both formats, and each site counts its totals at another time.
func TestStoredBytesDoNotDependOnPrecomputationAcrossTheRaise(t *testing.T) {
	t.Parallel()
	precomputedCount := 0
	for seed := range *seedCount / 8 {
		c := newTestClusterAt(t, core.ClusterVersion4)
		c.random = rand.New(rand.NewPCG(seed, 3))
		c.lon.makeDirectories("/scratch")
		c.replicateAll()
		for step := range 400 {
			switch site, choice := chooseRandom(c.random, c.sites...), c.random.IntN(40); {
			case step == 50:
				c.lon.requireSuccess(&pb.RaiseClusterVersion{Version: core.ClusterVersion5})
			case choice == 0:
				_, _ = site.submitMutation(site.newMutation(&pb.BackfillUsage{})) // A site refuses it before it has the raise.
			case choice < 5:
				site.changeRandomRestriction()
			case choice < 20:
				site.saveNewFile(nil)
			default:
				site.runRandomStep()
			}
		}
		c.requireConvergence()
		for _, site := range c.sites {
			for _, share := range []float64{0, 0.8} {
				replica := (&testCluster{t: t, random: c.random}).openSite(site.id)
				precomputedCount += replica.applyInBatches(site.appliedCommands, share)
				require.Equal(t, site.computeStoreChecksum(), replica.computeStoreChecksum(), "seed %d, site %d, share %v", seed, site.id, share)
			}
		}
	}
	require.Positive(t, precomputedCount)
}

// A catch-up after a long cut has such records, and would silently lose most of its rate if they needed the state.
func TestCreationUnderExclusionAndSnapshotIsMergedUntilTheSettingsChange(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.lon.makeDirectories("/shot")
	c.lon.createSnapshot("/shot", "first")
	c.lon.saveFrame("/shot/first") // It preserves the directory.
	c.lon.requireApply(&pb.ExcludedSites{Sites: uint64(core.NewLocationSet(c.mum.id.Location()))})
	c.replicateAll()
	c.lon.saveFrame("/shot/frame")
	records := mustGet(c.lon.newView().GetRecordsAfter(c.mum.getVector(), math.MaxInt, c.mum.id))
	command := PrepareCommand(&pb.Command{Step: &pb.Command_Import{Import: &pb.ImportCommand{Records: records}}})
	machine := c.mum.machine
	machine.Precompute(command)
	canMerge := func() bool {
		machine.view.reader = c.mum.db
		return (&transaction{View: &machine.view, machine: machine}).canMergeCreation(command.imports[0].creation)
	}
	require.True(t, canMerge())
	c.mum.renewLease()
	require.True(t, canMerge())
	c.mum.requireApply(&pb.ExcludedSites{Sites: uint64(core.NewLocationSet(c.van.id.Location()))})
	require.False(t, canMerge())
}
