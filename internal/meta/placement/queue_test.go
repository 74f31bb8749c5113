package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

func listDirectories(entries []queueEntry) (directories []core.InodeID) {
	for _, entry := range entries {
		directories = append(directories, entry.directory)
	}
	return directories
}

func TestInterleavedShotsLeaveTheQueueInTurn(t *testing.T) {
	queue := newWorkQueue(queueCapacity)
	for inode := range core.InodeID(6) {
		require.True(t, queue.tryAdd(queueEntry{inode: inode, directory: inode % 3}))
	}
	require.Equal(t, []core.InodeID{0, 0, 1, 1, 2, 2}, listDirectories(queue.takeEntries(t.Context())))
}

func TestShowsTakeTurnsByBytesEvenInAFullQueue(t *testing.T) {
	const capacity, frameSize = 64 * showReserveDivisor, 2 * showQuantum
	queue := newWorkQueue(capacity)
	startFiles := func(count int) (countByShow [3]int) {
		for range count {
			entries := queue.takeEntries(t.Context())
			countByShow[entries[0].show]++
			queue.startEntry(entries[0], frameSize*int64(entries[0].show))
			queue.returnEntries(entries[1:])
		}
		return countByShow
	}
	inode := core.InodeID(0)
	for queue.tryAdd(queueEntry{inode: inode, show: 1}) {
		inode++
	}
	startFiles(100)
	for queue.tryAdd(queueEntry{inode: inode, show: 2}) {
		inode++
	}
	require.Equal(t, capacity+capacity/showReserveDivisor, queue.getLength())
	require.Equal(t, [3]int{1: 40, 2: 20}, startFiles(60))
}

func TestBusyDirectoryStarvesNoOther(t *testing.T) {
	const busyDirectory, otherDirectory = 1, 2
	queue := newWorkQueue(queueCapacity)
	for inode := range core.InodeID(3 * maxBatchSize) {
		entry := queueEntry{inode: inode, directory: busyDirectory}
		if inode == 1 {
			entry.directory = otherDirectory
		}
		require.True(t, queue.tryAdd(entry))
	}
	require.Len(t, queue.takeEntries(t.Context()), maxBatchSize)
	require.EqualValues(t, otherDirectory, queue.takeEntries(t.Context())[0].directory)
}
