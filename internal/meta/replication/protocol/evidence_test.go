package protocol

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestPeerWithAnotherNamespaceIsIgnored(t *testing.T) {
	for name, test := range map[string]struct {
		streamIDs  map[uint32][]byte
		isAccepted bool
	}{
		"empty, or an earlier build": {nil, true},
		"only an unknown stream":     {map[uint32][]byte{3: {9}}, true},
		"one forked stream":          {map[uint32][]byte{1: {1}, 2: {9}}, true},
		"another namespace":          {map[uint32][]byte{1: {8}, 3: {9}}, false},
	} {
		e := &Engine{Options: Options{Site: 1, Logger: slog.New(slog.DiscardHandler)}, state: siteState{streamIDs: map[uint32][]byte{1: {1}, 2: {2}}}}
		heartbeat := &pb.Envelope_Heartbeat{Heartbeat: &pb.SiteHeartbeat{Term: 1, StreamIds: test.streamIDs}}
		e.Receive(2, &pb.Envelope{Source: 2, Destination: 1, Incarnation: 1, Body: heartbeat})
		require.Equal(t, test.isAccepted, e.knownSites.contains(2), name)
	}
}

func TestPeerWithoutStreamIDsOffersNoRecordsOfAnIdentifiedStream(t *testing.T) {
	const peerSite = 2
	e := &Engine{Options: Options{Site: 1}}
	e.state = siteState{clusterVersion: core.ClusterVersion4, applied: core.Vector{0, 0, 5}, streamIDs: map[uint32][]byte{peerSite: {1}}}
	heartbeat := &pb.SiteHeartbeat{Heads: []*pb.StreamHead{{Site: peerSite, Position: 100}}}
	e.receiveHeartbeat(peerSite, &pb.Envelope{Source: peerSite, Destination: 1, Incarnation: 1, Body: &pb.Envelope_Heartbeat{Heartbeat: heartbeat}})
	require.Equal(t, e.state.applied, e.peers[peerSite].applied)
}
