package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func newPosition(index uint64) position { return position{index: index, vector: core.Vector{0, index}} }

func TestOnlySilentLeasesExpire(t *testing.T) {
	table, leases := newLeaseTable(), []*pb.Lease{{Id: 1}, {Id: 2}}
	for range leaseTimeoutTicks {
		table.recordRenewal(&pb.RenewLeaseRequest{Lease: 1})
		require.Empty(t, table.advanceClock(leases, newPosition(5)).expiredLeases)
	}
	require.Equal(t, []uint64{2}, table.advanceClock(leases, newPosition(5)).expiredLeases)
}

func TestPinVectorWaitsForTheSlowestLease(t *testing.T) {
	table, leases := newLeaseTable(), []*pb.Lease{{Id: 1}, {Id: 2}}
	pins := []*pb.Pin{{Inode: 7, VersionNumber: 3}}
	table.recordRenewal(&pb.RenewLeaseRequest{Lease: 1, PinsIndex: 100})
	require.Nil(t, table.advanceClock(leases, newPosition(10)).pinVector, "lease 2 has not renewed with this leader")
	require.Nil(t, table.advanceClock(leases, newPosition(20)).pinVector)

	table.recordRenewal(&pb.RenewLeaseRequest{Lease: 2, PinsIndex: 25, Pins: pins})
	report := table.advanceClock(leases, newPosition(30))
	require.Equal(t, newPosition(20).vector, report.pinVector)
	require.Equal(t, pins, report.pins)

	report = table.advanceClock([]*pb.Lease{{Id: 1}, {Id: 3}}, newPosition(40))
	require.Equal(t, newPosition(30).vector, report.pinVector, "lease 3 may have opened anything since its grant")
	require.Empty(t, report.pins)
}
