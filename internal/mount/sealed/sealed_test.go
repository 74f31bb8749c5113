package sealed

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	topID, libraryID = 10, 11
	cacheTimeout     = 8 * time.Second
	barrierDuration  = 100 * time.Millisecond
)

// fakeSite is the meta nodes, the volumes and the kernel of a test.
type fakeSite struct {
	mutex              sync.Mutex
	seal               *pb.Seal
	entriesByDirectory map[uint64][]*pb.DirectoryEntry
	isRemote           bool
	notifications      []string
	fetchedNames       []string
}

func newFile(name string, size uint64) *pb.DirectoryEntry {
	return &pb.DirectoryEntry{Name: []byte(name), Inode: &pb.Inode{Id: 100, Type: pb.FileType_FILE_TYPE_REGULAR, Version: &pb.Version{Size: size}}}
}

func newSealedTree(t *testing.T) (*fakeSite, *Tree) {
	t.Helper()
	site := &fakeSite{
		seal: &pb.Seal{State: pb.SealState_SEAL_STATE_ACTIVE, Generation: 2, CacheTimeoutNanoseconds: int64(cacheTimeout)},
		entriesByDirectory: map[uint64][]*pb.DirectoryEntry{
			topID:     {newFile("a.py", 100), {Name: []byte("lib"), Inode: &pb.Inode{Id: libraryID, Type: pb.FileType_FILE_TYPE_DIRECTORY}}},
			libraryID: {newFile("b.py", 100), newFile("beauty.1001.exr", 100), newFile("c.py", 100), newFile("large.tx", 100<<20)},
		},
	}
	tree, err := NewTable(t.Context(), site, site, site).FindTree(t.Context(), libraryID)
	require.NoError(t, err)
	return site, tree
}

func (s *fakeSite) withdrawSeal() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.seal = &pb.Seal{State: pb.SealState_SEAL_STATE_WITHDRAWING, Generation: 3}
}

func (s *fakeSite) FindSealedTree(context.Context, core.InodeID) (*pb.Inode, error) {
	time.Sleep(barrierDuration)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &pb.Inode{Id: topID, Seal: s.seal}, nil
}

func (s *fakeSite) Query(ctx context.Context, queries ...*pb.Query) (answers []*pb.Answer, index uint64, err error) {
	top, err := s.FindSealedTree(ctx, topID)
	for _, query := range queries {
		answer := &pb.Answer{Inode: top}
		if list := query.GetList(); list != nil {
			entries := slices.DeleteFunc(slices.Clone(s.entriesByDirectory[list.GetDirectory()]), func(entry *pb.DirectoryEntry) bool {
				return string(entry.GetName()) <= string(list.GetAfterName())
			})
			answer = &pb.Answer{Entries: entries[:min(len(entries), pageSize)], MoreEntries: len(entries) > pageSize}
		}
		answers = append(answers, answer)
	}
	return answers, 1, err
}

func (s *fakeSite) FetchFilesToSite(_ context.Context, _ core.InodeID, names []string, onSlowFetch func()) {
	s.mutex.Lock()
	s.fetchedNames = append(s.fetchedNames, names...)
	s.mutex.Unlock()
	if s.isRemote {
		onSlowFetch()
	}
}

func (s *fakeSite) recordNotification(format string, arguments ...any) fuse.Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.notifications = append(s.notifications, fmt.Sprintf(format, arguments...))
	return fuse.OK
}

func (s *fakeSite) InodeNotify(nodeID uint64, offset, _ int64) fuse.Status {
	if offset < 0 {
		return s.recordNotification("attributes %d", nodeID)
	}
	return s.recordNotification("listing %d", nodeID)
}

func (s *fakeSite) EntryNotify(parentID uint64, name string) fuse.Status {
	return s.recordNotification("entry %d/%s", parentID, name)
}

func TestTimeoutsCountFromBeforeTheBarrier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site, tree := newSealedTree(t)
		require.Equal(t, cacheTimeout-barrierDuration, tree.StartCaching(1, "a"))
		site.withdrawSeal()
		time.Sleep(cacheTimeout / 2)
		require.Equal(t, cacheTimeout/2-barrierDuration, tree.StartCaching(1, "a"))
		isSealed, err := tree.ConfirmSeal(t.Context())
		require.NoError(t, err)
		require.False(t, isSealed)
		require.Zero(t, tree.StartCaching(1, "a"))
		_, _, err = tree.LookUp(t.Context(), topID, "a.py")
		require.ErrorIs(t, err, ErrEnded)
	})
}

func TestStallInvalidatesOnlyATreeWithoutANewLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site, tree := newSealedTree(t)
		tree.StartCaching(1, "a")
		tree.StartCaching(2, "")
		stallMount := func() {
			time.Sleep(10 * cacheTimeout)
			tree.table.RecoverFromStall()
			tree.table.Maintain()
			tree.table.WaitForRecovery()
		}
		stallMount()
		stallMount()
		require.Empty(t, site.notifications)
		site.withdrawSeal()
		stallMount()
		require.Equal(t, []string{"attributes 2", "entry 1/a"}, site.notifications)
	})
}

func TestOpenListingIsDroppedWithinItsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site, tree := newSealedTree(t)
		tree.CountHandle(1, 1)
		maintainTable := func(duration time.Duration) {
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(barrierDuration) {
				tree.table.Maintain()
			}
		}
		maintainTable(3 * cacheTimeout)
		require.Positive(t, tree.GetRemainingDuration())
		site.withdrawSeal()
		maintainTable(cacheTimeout - time.Second)
		synctest.Wait()
		require.Equal(t, []string{"listing 1"}, site.notifications)
	})
}

func TestListingOfSeveralPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site, tree := newSealedTree(t)
		var expected []*pb.DirectoryEntry
		for number := range 2*pageSize + 1 {
			expected = append(expected, newFile(fmt.Sprintf("%05d", number), 1))
		}
		site.entriesByDirectory[libraryID] = expected
		for range 2 {
			var listed []*pb.DirectoryEntry
			for afterName, hasMore := "", true; hasMore; afterName = string(listed[len(listed)-1].GetName()) {
				var entries []*pb.DirectoryEntry
				var err error
				entries, hasMore, err = tree.ListPage(t.Context(), libraryID, afterName)
				require.NoError(t, err)
				listed = append(listed, entries...)
			}
			require.Equal(t, expected, listed)
		}
		for name, expectedInode := range map[string]*pb.Inode{"02048": expected[2048].GetInode(), "01024x": nil, "z": nil} {
			inode, _, err := tree.LookUp(t.Context(), libraryID, name)
			require.NoError(t, err)
			require.Equal(t, expectedInode, inode)
		}
	})
}

func TestOnlyARemoteOpenFetchesTheSmallFiles(t *testing.T) {
	for isRemote, expected := range map[bool][]string{false: {"b.py"}, true: {"a.py", "b.py", "b.py", "c.py"}} {
		synctest.Test(t, func(t *testing.T) {
			site, tree := newSealedTree(t)
			site.isRemote = isRemote
			for _, entry := range site.entriesByDirectory[libraryID] {
				tree.RecordOpen(libraryID, topID, string(entry.GetName()), entry.GetInode())
			}
			time.Sleep(time.Second)
			synctest.Wait()
			require.ElementsMatch(t, expected, site.fetchedNames)
		})
	}
}
