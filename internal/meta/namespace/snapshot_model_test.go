package namespace

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// treeLister is View.ListEntries or SnapshotView.ListEntries.
type treeLister func(directory core.InodeID, afterName []byte, limit int, detail Detail) ([]*pb.DirectoryEntry, bool, error)

// describedTree has a description of each inode by its path, and the set of chunk IDs.
type describedTree struct {
	inodes map[string]string
	chunks map[core.ChunkID]bool
}

func describeTree(list treeLister, top *pb.Inode) describedTree {
	tree := describedTree{inodes: map[string]string{}, chunks: map[core.ChunkID]bool{}}
	tree.addInode(list, "", top)
	return tree
}

// addInode omits the fields that a snapshot does not preserve. It lists in pages of two entries.
func (d describedTree) addInode(list treeLister, path string, node *pb.Inode) {
	d.inodes[path] = fmt.Sprint(node.Id, node.Type, node.Mode, node.Uid, node.Gid, node.Xattrs, node.AccessTime)
	if !core.IsDirectory(node) {
		d.inodes[path] += fmt.Sprint(" ", node.LinkCount, node.ModifyTime, node.ChangeTime, node.Version.GetId(), node.Version.GetSize())
		for _, chunk := range node.Version.GetChunks() {
			d.inodes[path] += fmt.Sprintf(" %x@%d", chunk.Id, chunk.Offset)
			d.chunks[core.ChunkID(chunk.Id)] = true
		}
		return
	}
	for afterName, hasMore := []byte(nil), true; hasMore; {
		entries, more, err := list(core.InodeID(node.Id), afterName, 2, DetailChunks)
		for _, entry := range mustGet(entries, err) {
			d.addInode(list, path+"/"+string(entry.Name), entry.Inode)
			afterName = entry.Name
		}
		hasMore = more
	}
}

func (s *testSite) describeSnapshot(id uint64) describedTree {
	snapshot := mustGet(s.newView().OpenSnapshot(id))
	return describeTree(snapshot.ListEntries, mustGet(snapshot.GetInode(snapshot.GetDirectory(), true)))
}

func (s *testSite) reviewPreserved() {
	for cursor := []byte(nil); ; {
		ids, next, err := s.newView().ListReviewable(s.id, cursor, 5)
		require.NoError(s.t, err)
		s.requireApply(setOneof(&pb.Mutation{}, &pb.ReviewPreserved{Ids: ids}))
		if cursor = next; cursor == nil {
			return
		}
	}
}

// snapshotModel computes the expected tree of a snapshot without its mechanism: a new site imports exactly the records that do not follow the marker.
type snapshotModel struct {
	*testCluster
	records      []*pb.Record // In a causal order.
	recordedUpTo core.Vector
	expectedByID map[uint64]describedTree
}

func (m *snapshotModel) collectRecords() {
	for _, site := range m.sites {
		m.records = append(m.records, mustGet(site.newView().GetRecordsAfter(m.recordedUpTo, math.MaxInt, site.id))...)
		m.recordedUpTo = m.recordedUpTo.Max(site.getVector())
	}
}

func (m *snapshotModel) computeExpectedTree(snapshot *pb.Snapshot) describedTree {
	marker := m.records[slices.IndexFunc(m.records, func(record *pb.Record) bool {
		return slices.ContainsFunc(record.Effects, func(effect *pb.Effect) bool { return effect.GetSnapshot().GetBegin().GetId() == snapshot.Id })
	})]
	observer := (&testCluster{t: m.t}).openSite(1)
	observer.requireApply(&pb.BootstrapCommand{Sites: testSites, ClusterVersion: core.MaxClusterVersion})
	observer.requireApply(&pb.RecoveryCommand{Recovering: true})
	cut := slices.DeleteFunc(slices.Clone(m.records), func(record *pb.Record) bool {
		return core.Vector(record.Dependencies).Get(core.SiteID(marker.Site)) >= marker.Position
	})
	require.Len(m.t, observer.requireApply(&pb.ImportCommand{Records: cut}).Records, len(cut))
	view := observer.newView()
	return describeTree(view.ListEntries, mustGet(view.GetInode(core.InodeID(snapshot.Directory), true)))
}

// completeSnapshot is a synchronous model of the protocol. It leaves out a random site, unless that owns a part of the tree.
func (m *snapshotModel) completeSnapshot(s *testSite, snapshot *pb.Snapshot) {
	skipped := chooseRandom(m.random, m.sites...)
	for _, site := range m.sites {
		if site != skipped {
			site.importFrom(s)
			s.importFrom(site)
		}
	}
	if mustGet(s.newView().FindSnapshotOwner(m.t.Context(), snapshot, core.NewLocationSet(skipped.id.Location()))) != 0 {
		skipped.importFrom(s)
		s.importFrom(skipped)
	}
	if _, err := s.submitMutation(s.newMutation(&pb.FinishSnapshot{Directory: snapshot.Directory, Id: snapshot.Id})); err == nil {
		m.expectedByID[snapshot.Id] = s.describeSnapshot(snapshot.Id)
	}
}

func (m *snapshotModel) runSnapshotStep(s *testSite) {
	snapshots := mustGet(s.newView().ListAllSnapshots(0, math.MaxInt))
	snapshot := chooseRandom(m.random, append(snapshots, nil)...)
	switch choice := m.random.IntN(10); {
	case choice < 3 || snapshot == nil:
		directory := s.makeLink(s.choosePath()).Parent
		_, _ = s.submitMutation(s.newMutation(&pb.CreateSnapshot{Directory: directory, Name: fmt.Append(nil, m.random.IntN(8)), Nonce: m.random.Uint64()}))
	case choice < 5:
		s.reviewPreserved()
	case choice < 6:
		_, _ = s.submitMutation(s.newMutation(&pb.DeleteSnapshot{Directory: snapshot.Directory, Id: snapshot.Id})) // The directory may be gone.
	default:
		if pending := mustGet(s.newView().ListPendingSnapshots()); len(pending) > 0 {
			m.completeSnapshot(s, chooseRandom(m.random, pending...))
		}
	}
}

// checkSnapshots requires that a site shows each complete snapshot as it was first read, and has not released its chunks.
func (m *snapshotModel) checkSnapshots(s *testSite) {
	for _, snapshot := range slices.DeleteFunc(mustGet(s.newView().ListAllSnapshots(0, math.MaxInt)), (*pb.Snapshot).GetPending) {
		require.Equal(m.t, m.expectedByID[snapshot.Id].inodes, s.describeSnapshot(snapshot.Id).inodes, "snapshot %d at site %d", snapshot.Id, s.id)
		for id := range m.expectedByID[snapshot.Id].chunks {
			mustGetFirst(s.newView().FindChunk(id))
		}
	}
}

func mustGetFirst[A, B any](first A, _ B, err error) A { return mustGet(first, err) }

// expireEverything leaves only what the present tree and the complete snapshots need.
func (c *testCluster) expireEverything() {
	c.replicateAll()
	for _, snapshot := range mustGet(c.lon.newView().ListPendingSnapshots()) {
		c.lon.requireSuccess(&pb.FinishSnapshot{Directory: snapshot.Directory, Id: snapshot.Id, Abort: true})
	}
	for range 3 {
		c.advanceTime(1000 * time.Hour)
		for _, site := range c.sites {
			c.replicateAll()
			site.returnBorrowed()
			site.reviewPreserved()
			site.requireSuccess(site.newExpiry())
		}
	}
	c.requireConvergence()
}

func (s *testSite) listIndexedChunks() map[core.ChunkID]bool {
	chunks := map[core.ChunkID]bool{}
	for key := range s.newView().scanPrefix(tableChunk.makeKey()) {
		chunks[core.ChunkID(key[1:])] = true
	}
	return chunks
}

// requireExactHolds requires that the chunks of the present tree and of the snapshots are the only ones, and are charged once.
func (m *snapshotModel) requireExactHolds() {
	m.expireEverything()
	view := m.lon.newView()
	expected := describeTree(view.ListEntries, m.lon.statPath("/")).chunks
	present, chargedBytes := maps.Clone(expected), uint64(0)
	for _, snapshot := range mustGet(view.ListAllSnapshots(0, math.MaxInt)) {
		maps.Copy(expected, m.expectedByID[snapshot.Id].chunks)
		chargedBytes += mustGet(view.GetSnapshotUsage(&pb.SnapshotUsageQuery{Id: snapshot.Id})).HeldBytes
	}
	require.Equal(m.t, expected, m.lon.listIndexedChunks())
	var expectedBytes uint64
	for id := range expected {
		if !present[id] {
			expectedBytes += uint64(mustGetFirst(view.FindChunk(id)).Length)
		}
	}
	require.Equal(m.t, expectedBytes, chargedBytes)
}

func TestSnapshotsEqualTheirCutAndHoldExactlyItsChunks(t *testing.T) {
	const stepCount = 500
	for seed := range *seedCount / 2 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &snapshotModel{testCluster: newTestCluster(t), expectedByID: map[uint64]describedTree{}}
			m.random = rand.New(rand.NewPCG(seed, 1))
			for step := range stepCount {
				m.collectRecords()
				switch site := chooseRandom(m.random, m.sites...); {
				case step%25 == 0:
					m.checkSnapshots(site)
				case m.random.IntN(7) == 0:
					m.runSnapshotStep(site)
				default:
					site.runRandomStep()
				}
			}
			m.replicateAll()
			m.collectRecords()
			m.requireExactHolds()
			snapshots := mustGet(m.lon.newView().ListAllSnapshots(0, math.MaxInt))
			require.NotEmpty(t, m.expectedByID)
			for _, snapshot := range snapshots {
				require.Equal(t, m.computeExpectedTree(snapshot).inodes, m.expectedByID[snapshot.Id].inodes, "snapshot %d", snapshot.Id)
			}
			for index, snapshot := range snapshots {
				m.checkSnapshots(m.van)
				m.lon.requireSuccess(&pb.DeleteSnapshot{Directory: snapshot.Directory, Id: snapshot.Id})
				if index%4 == 0 {
					m.requireExactHolds()
				}
			}
			m.requireExactHolds()
			require.False(t, m.lon.newView().hasPrefix(tablePreserved.makeKey()))
			require.Empty(t, m.lon.listExpiries(math.MaxInt64))
		})
	}
}
