package fsclient

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/meta"
	"github.com/tallowmere/shotfs/test/harness"
)

// unusedInode is the first of a range of IDs that no test allocates.
const unusedInode = core.InodeID(1 << 63)

func recoverRemoteSite(t *testing.T, f *fixture) {
	f.StopNodes("van-meta-1")
	endpoint := f.NewEndpoint("van-meta-1")
	f.Start(func(ctx context.Context) error { return meta.Run(ctx, endpoint, meta.Options{Restored: true}) })
	harness.WaitUntil(t, func() error { return f.remote.meta.Sync(t.Context(), core.RootInode) })
	require.NoError(t, f.remote.lease.Load().End(t.Context()))
}

func TestRestoreIsNotReportedForAChangeThatALaterCallMadeDurable(t *testing.T) {
	f := newFixture(t)
	client := f.remote
	client.hasUnsyncedTimer.Store(true)
	client.createDirectory("shot")
	client.createDirectory("shot/lighting")
	require.NoError(t, client.SyncDirectory(t.Context(), core.InodeID(client.getInode("shot/lighting").GetId())))
	recoverRemoteSite(t, f)
	require.NoError(t, client.SyncDirectory(t.Context(), core.InodeID(client.getInode("shot").GetId())))
}

func TestRestoreIsReportedToEachDirectoryBeyondTheTable(t *testing.T) {
	f := newFixture(t)
	client := f.remote
	syncDirectory := func(path string) error {
		return client.SyncDirectory(t.Context(), core.InodeID(client.getInode(path).GetId()))
	}
	client.hasUnsyncedTimer.Store(true) // The changes must not expire on a slow machine.
	for index := range core.InodeID(maxUnsyncedCount) {
		client.recordUnsyncedChange(unusedInode+index, client.lease.Load().ID())
	}
	for _, path := range []string{"first", "second", "unchanged", "later", "first/child", "second/child"} {
		client.createDirectory(path)
	}

	recoverRemoteSite(t, f)
	client.createDirectory("later/child")
	require.NoError(t, syncDirectory("later"))
	require.NoError(t, syncDirectory("unchanged"))
	for _, path := range []string{"first", "second"} {
		coretest.RequireKind(t, core.KindConflict, syncDirectory(path))
		client.createDirectory(path + "/repeated")
		require.NoError(t, syncDirectory(path))
	}
}
