package lastclose

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDatabaseIsSharedOnlyWithAWriterThatLocksRanges(t *testing.T) {
	draft := &Writers{}
	own := OpenFile{Writers: draft, ParentID: 2, Name: "db", Opener: 10, IsWriter: true, UsesRangeLock: true}
	peer := OpenFile{Writers: draft, ParentID: 2, Name: "db", Opener: 11, IsWriter: true}
	closedPeer, journal := peer, OpenFile{Writers: &Writers{}, ParentID: 2, Name: "db-journal", Opener: 10, IsWriter: true}
	closedPeer.IsClosed = true
	newLocker := func(parentID uint64, name string) OpenFile {
		return OpenFile{Writers: &Writers{}, ParentID: parentID, Name: name, Opener: peer.Opener, UsesRangeLock: true}
	}
	for _, test := range []struct {
		name     string
		others   []OpenFile
		expected bool
	}{
		{"no peer", nil, false},
		{"peer without locks", []OpenFile{peer}, false},
		{"SQLite's index", []OpenFile{peer, newLocker(2, "db-shm")}, true},
		{"LMDB's lock file", []OpenFile{peer, newLocker(2, "db-lock")}, true},
		{"lock of another database", []OpenFile{peer, newLocker(2, "other-shm")}, false},
		{"lock in another directory", []OpenFile{peer, newLocker(3, "db-shm")}, false},
		{"peer that has closed", []OpenFile{closedPeer, newLocker(2, "db-shm")}, false},
	} {
		all := slices.Values(append(test.others, own, journal))
		require.Equal(t, test.expected, HasOtherLockUser(own, all), test.name)
		require.Equal(t, test.expected, isSharedDatabaseLog(journal, all), test.name)
		require.False(t, isSharedDatabaseLog(own, all), test.name)
	}
}
