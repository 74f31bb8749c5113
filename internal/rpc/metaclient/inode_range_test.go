package metaclient_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
	"github.com/tallowmere/shotfs/test/inprocess"
)

func TestLeaseCreatesMoreInodesThanItsRangeHas(t *testing.T) {
	cluster := inprocess.StartCluster(t, 1, "lon", "van")
	acquireLease := func(site string) *metaclient.Lease {
		client, err := fsclient.Connect(t.Context(), fsclient.Options{Endpoint: cluster.NewEndpoint(site + "-mount"), CacheDirectory: t.TempDir()})
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		_, err = client.GetEntry(t.Context(), core.RootInode)
		require.NoError(t, err)
		lease, err := client.Meta().AcquireLease(t.Context(), nil)
		require.NoError(t, err)
		return lease
	}
	createFIFO := func(lease *metaclient.Lease, name string, id core.InodeID) error {
		_, err := lease.Mutate(t.Context(), &pb.Mutation{Operation: &pb.Mutation_CreateInode{CreateInode: &pb.CreateInode{
			Link: &pb.Link{Parent: uint64(core.RootInode), Name: []byte(name)}, Inode: uint64(id), Type: pb.FileType_FILE_TYPE_FIFO,
		}}})
		return err
	}
	lease, otherClientLease := acquireLease("van"), acquireLease("lon")
	for _, name := range []string{"second range", "third range"} {
		lease.UseInodeRange()
		id, err := lease.AllocateInode()
		require.NoError(t, err)
		require.True(t, lease.OwnsInode(id))
		require.ErrorContains(t, createFIFO(otherClientLease, name, id), "outside the range")
		require.NoError(t, createFIFO(lease, name, id))
		require.ErrorContains(t, createFIFO(lease, name+" again", id), "already in use")
	}
}
