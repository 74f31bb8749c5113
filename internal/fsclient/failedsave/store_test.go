package failedsave

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func getRootLink(name string) core.Link { return core.Link{Parent: core.RootInode, Name: name} }

// addAutomaticSave lists a failed overwrite of name, without disk access.
func addAutomaticSave(store *Store, name string, inode uint64) *Save {
	sequence := store.lastSequence.Add(1)
	failed := newSave(fmt.Sprint(sequence), &pb.PendingSave{
		Sequence: sequence, Link: getRootLink(name).Encode(), BlocksRename: true, RetryPolicy: pb.RetryPolicy_RETRY_POLICY_AUTOMATIC,
		Commit: &pb.CommitFile{Inode: inode, Mode: pb.CommitMode_COMMIT_MODE_REPLACE, Version: &pb.Version{}},
	})
	store.insertSave(failed)
	return failed
}

// After an outage, the first save of each file updates the records of its failed saves.
func TestRecordsOfSupersededSavesAreWrittenConcurrently(t *testing.T) {
	const fileCount, savesPerFile = 3, 2
	var writeCount atomic.Int32
	isDiskReleased := make(chan struct{})
	store := &Store{directory: t.TempDir(), retryWrite: func(write func() error) error {
		writeCount.Add(1)
		<-isDiskReleased
		return write()
	}}
	var saves []*Save
	for index := range fileCount * savesPerFile {
		saves = append(saves, addAutomaticSave(store, fmt.Sprint(index%fileCount), 0))
	}
	var closes sync.WaitGroup
	for index := range fileCount {
		closes.Go(func() { store.MarkSuperseded(getRootLink(fmt.Sprint(index)), math.MaxUint64, math.MaxUint64) })
	}
	releaseDisk := sync.OnceFunc(func() {
		close(isDiskReleased)
		closes.Wait()
	})
	defer releaseDisk()
	require.Eventually(t, func() bool { return int(writeCount.Load()) == len(saves) }, time.Minute, time.Millisecond)
	releaseDisk()

	restarted := &Store{}
	require.NoError(t, restarted.LoadRecords(store.directory, nil))
	require.Len(t, restarted.ListSaves(func(state *pb.PendingSave) bool {
		return !state.GetBlocksRename() && state.GetRetryPolicy() == pb.RetryPolicy_RETRY_POLICY_MANUAL
	}), len(saves))
}

func TestFailedSavesAreFoundByNameAndByCurrentInode(t *testing.T) {
	store := &Store{directory: t.TempDir(), retryWrite: func(write func() error) error { return write() }}
	sameInode, unrelated, sameName, both := addAutomaticSave(store, "link", 7), addAutomaticSave(store, "other", 8), addAutomaticSave(store, "frame", 0), addAutomaticSave(store, "frame", 7)
	frame := both.state.Load()
	require.Equal(t, []*Save{sameInode, sameName, both}, store.ListSavesOfFile(frame))

	require.NoError(t, store.StoreProgress(unrelated, &pb.PendingSave{RequestId: &pb.RequestId{}, Commit: &pb.CommitFile{Inode: 7}}, nil))
	require.NoError(t, store.RemoveSave(sameName, nil))
	require.Equal(t, []*Save{sameInode, unrelated, both}, store.ListSavesOfFile(frame))
	latest, saveCount := store.findLatestSave()
	require.Same(t, both, latest)
	require.Equal(t, 3, saveCount)

	for _, failed := range []*Save{sameInode, both, unrelated} {
		require.NoError(t, store.RemoveSave(failed, nil))
	}
	require.Nil(t, store.FindOldestSave())
	require.Empty(t, store.savesByID)
	require.Empty(t, store.savesByLink)
	require.Empty(t, store.savesByInode)
}

// BenchmarkFailedSaveLookups does what the creation and the save of a file without failed saves ask of the store.
func BenchmarkFailedSaveLookups(b *testing.B) {
	for _, saveCount := range []uint64{20_000, 200_000} {
		b.Run(fmt.Sprint(saveCount), func(b *testing.B) {
			store, link := &Store{}, getRootLink("new")
			for index := range saveCount {
				addAutomaticSave(store, fmt.Sprint(index), index)
			}
			for b.Loop() {
				store.listSavesOfLink(link, mayBeRetried)
				store.ListSavesOfFile(&pb.PendingSave{Link: link.Encode()})
				store.MarkSuperseded(link, math.MaxUint64, 0)
			}
		})
	}
}
