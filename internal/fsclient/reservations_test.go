package fsclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/fsclient/ordered"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestDelayedCancellationSparesTheNextReservation(t *testing.T) {
	f := newFixture(t)
	link, lease, exclusive := getRootLink("claim"), f.remote.lease.Load(), OpenOptions{Exclusive: true, Hidden: true}
	lease.BeginRequest() // It keeps the request ID of the delayed send valid.
	require.NoError(t, f.remote.reserveName(t.Context(), link))
	delayed := &pb.Mutation{RequestId: lease.BeginRequest(), Operation: &pb.Mutation_ReserveName{ReserveName: &pb.ReserveName{Link: link.encode(), Cancel: true}}}
	f.remote.reservations.stale.Store(link, &ordered.Sender{Lease: lease, InDoubt: delayed})

	_, err := f.remote.Create(t.Context(), link, nil, exclusive)
	require.NoError(t, err)
	_, err = lease.Mutate(t.Context(), delayed)
	require.NoError(t, err)
	require.NoError(t, f.remote.cancelStaleReservation(t.Context(), link))
	_, err = f.writer.Create(t.Context(), link, nil, exclusive)
	coretest.RequireKind(t, core.KindExists, err)
}

func TestExclusiveCreateJoinsOnlyWhileItsReservationLasts(t *testing.T) {
	f := newFixture(t)
	exclusive := OpenOptions{Write: true, Exclusive: true}
	reserved, lost := f.writer.openFile("reserved", exclusive), f.writer.openFile("lost", exclusive)
	require.NoError(t, reserved.WriteAt(t.Context(), []byte("pixels"), 0))
	f.remote.writeFile("reserved", nil)
	require.NoError(t, reserved.Close(t.Context()))
	f.remote.requireContent("reserved", []byte("pixels"))

	f.writer.expireLease()
	require.NoError(t, f.remote.openFile("lost", exclusive).Close(t.Context()))
	coretest.RequireKind(t, core.KindExists, lost.Close(t.Context()))
}
