package store

import (
	"bytes"
	"errors"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
)

func completeGroupIndex(t testing.TB, s *Store) {
	require.NoError(t, s.RaiseClusterVersion(core.ClusterVersion5))
	for !s.HasGroupIndex() {
		require.NoError(t, s.ExtendGroupIndex())
	}
}

// newCopyAt returns a copy whose ID has the given time and one of a few groups.
func newCopyAt(time, group byte) Copy {
	c := newTestCopy(10)
	copy(c.ID[:], []byte{0, 0, 0, time, 0, group})
	return c
}

// requireConsistentGroupIndex compares the sets and their digests with the store's copies.
func requireConsistentGroupIndex(t *testing.T, s *Store) {
	t.Helper()
	infos, err := s.List(nil, 1<<20)
	require.NoError(t, err)
	infosBySet, end := map[CopySet][]Info{}, []byte{0, 0, 0, 100}
	for _, info := range infos {
		infosBySet[info.GetKey().GetSet()] = append(infosBySet[info.GetKey().GetSet()], info)
	}
	digests, err := s.ListDigests()
	require.NoError(t, err)
	require.Len(t, digests, len(infosBySet))
	for _, stored := range digests {
		var expected, expectedBeforeEnd Digest
		for _, info := range infosBySet[stored.CopySet] {
			expected = expected.addCopy(info, 1)
			if bytes.Compare(info.ID[:], end) < 0 {
				expectedBeforeEnd = expected
			}
		}
		require.Equal(t, expected, stored.Digest)
		beforeEnd, err := s.GetDigests([]CopySet{stored.CopySet}, end)
		require.NoError(t, err)
		require.Equal(t, expectedBeforeEnd, beforeEnd[0])
		members, err := s.ListSet(stored.CopySet, nil, 1<<20)
		require.NoError(t, err)
		require.Equal(t, infosBySet[stored.CopySet], members)
	}
}

func TestMigrationResumesAfterEveryCrashAmongOtherChanges(t *testing.T) {
	memory, random := vfs.NewCrashableMem(), mathrand.New(mathrand.NewPCG(1, 2))
	s := openStore(t, memory, memoryDirectory)
	newCopy := func() Copy { return newCopyAt(byte(random.IntN(200)), byte(random.IntN(5))) }
	var copies []Copy
	for range 8 * migrationBatchSize {
		copies = append(copies, newCopy())
	}
	require.NoError(t, s.RaiseClusterVersion(core.ClusterVersion4))
	require.NoError(t, s.Put(copies...))
	coretest.RequireKind(t, core.KindUnsupported, s.ExtendGroupIndex())
	require.NoError(t, s.RaiseClusterVersion(core.ClusterVersion5))
	crashCount := 0
	for ; !s.HasGroupIndex(); crashCount++ {
		_, err := s.ListDigests()
		coretest.RequireKind(t, core.KindUnsupported, err)
		require.NoError(t, s.ExtendGroupIndex())
		for range 5 {
			added, restamped, linked := newCopy(), &copies[random.IntN(len(copies))], newCopy()
			restamped.Stamp.Generation++
			linked.Checksum = added.Checksum
			require.NoError(t, s.Put(added, *restamped))
			require.NoError(t, s.Link(added.ID, linked.Info))
			require.NoError(t, deleteCopies(s, copies[random.IntN(len(copies))].Info))
		}
		require.NoError(t, s.ExtendGroupIndex()) // Neither this step nor the next copy is synced in the index.
		require.NoError(t, s.Put(newCopy()))
		usage, changeCount := s.GetUsage(), s.GetChangeCount()
		memory = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (crashCount % 3), RNG: random})
		s = openStore(t, memory, memoryDirectory)
		require.Equal(t, usage, s.GetUsage())
		require.Equal(t, changeCount, s.GetChangeCount())
	}
	require.Greater(t, crashCount, 2)
	requireConsistentGroupIndex(t, s)
}

func TestMigrationSkipsACommitThatBeganBeforeTheRaise(t *testing.T) {
	s := openStore(t, vfs.NewMem(), memoryDirectory)
	require.NoError(t, s.submitRequest(&request{stage: func(g *group) error {
		return errors.Join(s.RaiseClusterVersion(core.ClusterVersion5), g.migrateBatch(), g.addCopy(&request{}, newTestCopy(10)))
	}}))
	completeGroupIndex(t, s)
	requireConsistentGroupIndex(t, s)
}

func TestDigestsAreEqualExactlyIfStampsCoverEachOther(t *testing.T) {
	info := newTestCopy(10).Info
	getDigest := func(stamp Stamp) Digest {
		info.Stamp = stamp
		return Digest{}.addCopy(info, 1)
	}
	stamps := []Stamp{{}, {Lease: 7}, {Lease: 8}, {Generation: 1}, {Generation: 1, Lease: 7}}
	for _, a := range stamps {
		for _, b := range stamps {
			require.Equal(t, a.Covers(b) && b.Covers(a), getDigest(a) == getDigest(b), "%v and %v", a, b)
		}
	}
}

func TestEarlierRunsExposeAnOlderDisk(t *testing.T) {
	memory := vfs.NewCrashableMem()
	first := openStore(t, memory, memoryDirectory)
	require.Empty(t, first.ListEarlierRuns())
	completeGroupIndex(t, first)
	require.NoError(t, first.Put(newTestCopy(10)))
	snapshot := memory.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, first.Put(newTestCopy(10)))

	memory = memory.CrashClone(vfs.CrashCloneCfg{})
	second := openStore(t, memory, memoryDirectory)
	require.Equal(t, []Run{{first.GetRunID(), 2}}, second.ListEarlierRuns())
	third := openStore(t, memory.CrashClone(vfs.CrashCloneCfg{}), memoryDirectory)
	require.Equal(t, []Run{{second.GetRunID(), 2}, {first.GetRunID(), 2}}, third.ListEarlierRuns())
	require.Equal(t, []Run{{first.GetRunID(), 1}}, openStore(t, snapshot, memoryDirectory).ListEarlierRuns())
}

func TestCopyIsUncheckedUntilACheckFollowsItsLatestChange(t *testing.T) {
	s := openStore(t, vfs.NewMem(), memoryDirectory)
	completeGroupIndex(t, s)
	copyByName := map[string]Copy{}
	var keys []Key
	for _, name := range []string{"checked", "deleted", "restamped", "kept"} {
		copyByName[name] = newTestCopy(10)
		keys = append(keys, copyByName[name].GetKey())
		require.NoError(t, s.Put(copyByName[name]))
	}
	requireUnchecked := func(expected ...string) {
		t.Helper()
		infos, err := s.ListUnchecked(nil, 10)
		require.NoError(t, err)
		require.ElementsMatch(t, expected, slices.DeleteFunc(slices.Collect(maps.Keys(copyByName)), func(name string) bool {
			return !slices.ContainsFunc(infos, func(info Info) bool { return info.ID == copyByName[name].ID })
		}))
	}
	changeCount, restamped := s.GetChangeCount(), copyByName["restamped"]
	restamped.Stamp.Generation++
	require.NoError(t, s.Put(restamped))
	require.NoError(t, deleteCopies(s, copyByName["deleted"].Info))
	require.NoError(t, s.Delete([]Deletion{{ID: copyByName["kept"].ID, Condition: func(Stamp) bool { return false }}}))
	require.NoError(t, s.MarkChecked(keys, changeCount))
	requireUnchecked("restamped", "kept")
	require.NoError(t, s.MarkChecked(keys, s.GetChangeCount()))
	requireUnchecked()
	require.NoError(t, s.MarkUnchecked(keys[:2]))
	requireUnchecked("checked")
}
