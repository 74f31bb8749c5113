package fsclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

const oldLease, newLease core.LeaseID = 1, 2

func newFullUnsyncedTable() *unsyncedTable {
	table := &unsyncedTable{}
	for index := range core.InodeID(maxUnsyncedCount) {
		table.addChange(unusedInode+index, oldLease)
	}
	return table
}

func TestFullUnsyncedTableForgetsNoDirectory(t *testing.T) {
	const overflowCount core.InodeID = 3 * maxUnsyncedCount
	table := newFullUnsyncedTable()
	for directory := range overflowCount {
		table.addChange(directory, oldLease)
	}
	for directory := range overflowCount {
		changes := table.getDirectoryChanges(directory)
		require.Equal(t, oldLease, changes.firstLease)
		table.removeDirectoryChanges(directory, changes)
		require.Zero(t, table.getDirectoryChanges(directory))
	}
	require.Len(t, table.directories, maxUnsyncedCount)
	require.LessOrEqual(t, len(table.syncedSequences), maxUnsyncedCount)
}

func TestOverflowKeepsAChangeThatRacesWithAFlush(t *testing.T) {
	table := newFullUnsyncedTable()
	table.addChange(core.RootInode, newLease)
	synced, expired := table.getDirectoryChanges(core.RootInode), table.getChangesSince(newLease)
	table.addChange(core.RootInode, newLease)
	table.removeDirectoryChanges(core.RootInode, synced)
	table.removeChanges(expired)
	require.Equal(t, newLease, table.getDirectoryChanges(core.RootInode).firstLease)
}

func TestOverflowExpiresOnlyWithItsOwnLease(t *testing.T) {
	const oldDirectory, newDirectory core.InodeID = 1, 2
	table := newFullUnsyncedTable()
	table.addChange(oldDirectory, oldLease)
	table.addChange(newDirectory, newLease)
	table.removeChanges(table.getChangesSince(newLease))
	require.Zero(t, table.getDirectoryChanges(newDirectory))
	require.Equal(t, oldLease, table.getDirectoryChanges(oldDirectory).firstLease)
	table.removeChanges(table.getChangesSince(oldLease))
	require.Zero(t, table.getDirectoryChanges(oldDirectory))
}
