package volume

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/rpc/fragmentstream"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/tracker"
	"github.com/tallowmere/shotfs/proto/pb"
)

// newFragmentRequester returns a function that sends requests over one read stream with the named certificate.
func (c *testCluster) newFragmentRequester(certificateName, volumeName string) func(*pb.FragmentReadRequest) ([]byte, error) {
	streams := fragmentstream.NewReadStreams(c.NewEndpoint(certificateName))
	c.t.Cleanup(streams.Close)
	return func(request *pb.FragmentReadRequest) ([]byte, error) {
		data, result := make([]byte, request.GetLength()), make(chan error, 1)
		streams.StartRead(c.GetNode(volumeName), fragmentstream.Read{Request: request, Destination: data, Report: func(_ core.ChecksumTable, err error) { result <- err }})
		return data, <-result
	}
}

func TestDirectReadRestoresFragmentsAndHasCorruptOnesRepaired(t *testing.T) {
	c, layout := startCodedCluster(t, 1, 6), stripe.ChooseLayout(6)
	chunk := c.saveWithLayout(layout, 1)[0]
	holders := c.listExpectedHolders(chunk, layout)
	flipBit(t, c.GetNode(holders[0]).DataDirectory, chunk, 0)
	c.deleteCopies(chunk, holders[1])
	c.waitUntil("the corrupt fragment is repaired", func() bool { // A stall of this process can make one read give up.
		blocks, ok := c.clients[lon].ReadDirectly(t.Context(), volumeclient.NewReadRequest(chunk.Chunk, core.AllLocations, 0, codedSize))
		return ok && bytes.Equal(chunk.data, blocks.Data) && len(c.listFragments(chunk)[holders[0]]) == 1
	})
}

func TestReadStreamChecksCallersAndRequests(t *testing.T) {
	c, layout := startCodedCluster(t, 2, 6), stripe.ChooseLayout(6)
	chunk := c.saveWithLayout(layout, 1)[0]
	holder := c.listExpectedHolders(chunk, layout)[0]
	newRequest := func() *pb.FragmentReadRequest {
		return &pb.FragmentReadRequest{Chunk: chunk.Chunk, Fragment: layout.GetFragment(0).Pack(), Offset: 5, Length: 70_000, AllowedLocations: uint64(core.AllLocations)}
	}
	requestFragment := c.newFragmentRequester("lon-mount", holder)
	for _, test := range []struct {
		expectedKind core.ErrorKind
		edit         func(*pb.FragmentReadRequest)
	}{
		{core.KindPermission, func(r *pb.FragmentReadRequest) { r.AllowedLocations = uint64(core.NewLocationSet(mtl)) }},
		{core.KindInvalid, func(r *pb.FragmentReadRequest) { r.Offset = 1<<32 - 1 }},
		{core.KindInvalid, func(r *pb.FragmentReadRequest) { r.Length = core.MaxChunkSize }},
		{core.KindInvalid, func(r *pb.FragmentReadRequest) { r.Fragment = 0 }},
		{core.KindInvalid, func(r *pb.FragmentReadRequest) { r.Chunk = nil }},
		{core.KindChunkMissing, func(r *pb.FragmentReadRequest) { r.Fragment = layout.GetFragment(1).Pack() }},
		{core.KindChunkMissing, func(r *pb.FragmentReadRequest) { r.Chunk = newTestChunk(codedSize).Chunk }},
		{core.KindWouldBlock, func(r *pb.FragmentReadRequest) { r.Fragment = stripe.ChooseLayout(7).GetFragment(0).Pack() }},
	} {
		request := newRequest()
		test.edit(request)
		_, err := requestFragment(request)
		coretest.RequireKind(t, test.expectedKind, err)
	}
	for _, certificateName := range []string{"mtl-mount", "mtl-volume-1"} {
		_, err := c.newFragmentRequester(certificateName, holder)(newRequest())
		coretest.RequireKind(t, core.KindUnavailable, err)
	}
	for clientCount := 2; clientCount <= tracker.HotClientCount+1; clientCount++ {
		_, err := c.newFragmentRequester("lon-mount", holder)(newRequest())
		require.Equal(t, clientCount > tracker.HotClientCount, core.GetKind(err) == core.KindWouldBlock, "client %d: %v", clientCount, err)
	}
	data, err := requestFragment(newRequest())
	require.NoError(t, err)
	require.Equal(t, chunk.data[5:][:70_000], data)
}

func TestUnlistedStripeIsReadDirectlyOrElseFetched(t *testing.T) {
	c, layout := startCodedCluster(t, 2, 6), stripe.ChooseLayout(6)
	chunk := c.saveWithLayout(layout, 1, mtl)[0]
	chunk.Locations = uint64(core.NewLocationSet(mtl))
	holders := c.listExpectedHolders(chunk, layout)
	_, err := volumeclient.ReadBlocks(t.Context(), c.clients[lon].GetDirectory().Find(core.SiteID(lon), holders[0]).Control,
		volumeclient.NewReadRequest(chunk.Chunk, core.AllLocations, 0, codedSize))
	require.ErrorContains(t, err, "has the chunk as a stripe")
	require.NoError(t, c.clients[lon].PrefetchRange(t.Context(), chunk.Chunk, core.AllLocations, 0, codedSize))
	require.NoError(t, c.checkRead(lon, chunk))

	c.deleteCopies(chunk, holders[1:]...)
	require.NoError(t, c.checkRead(lon, chunk))
}
