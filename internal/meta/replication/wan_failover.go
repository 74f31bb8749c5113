package replication

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Only the leader exchanges records with other sites. If its machine alone loses the WAN, another voter must lead.

const (
	wanCheckInterval = 250 * time.Millisecond
	// wanProbeTimeout is also the silence of all peers after which the probes start.
	wanProbeTimeout = 1500 * time.Millisecond
)

func (s peerService) Probe(ctx context.Context, request *pb.ProbeRequest) (*pb.ProbeResponse, error) {
	if request.GetOtherSites() {
		return &pb.ProbeResponse{Reached: s.replicator.reachesOtherSite(ctx)}, nil
	}
	return &pb.ProbeResponse{Reached: s.replicator.runner.Load() != nil}, nil
}

func (r *Replicator) probeNode(ctx context.Context, node config.Node, request *pb.ProbeRequest) (isReached bool) {
	connection, err := r.options.Endpoint.GetConnection(node)
	if err != nil {
		return false
	}
	response, err := pb.NewPeerClient(connection).Probe(ctx, request)
	return err == nil && response.GetReached()
}

// reachesOtherSite reports whether the leader of another site answers this node.
func (r *Replicator) reachesOtherSite(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, wanProbeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	var hasAnswer atomic.Bool
	for _, voter := range r.listRemoteVoters() {
		probes.Go(func() {
			if r.probeNode(ctx, voter, &pb.ProbeRequest{}) {
				hasAnswer.Store(true)
				cancel()
			}
		})
	}
	probes.Wait()
	return hasAnswer.Load()
}

func (r *Replicator) listRemoteVoters() (voters []config.Node) {
	cluster := r.options.Endpoint.Config()
	for _, site := range cluster.Sites {
		if site.ID != r.site {
			voters = append(voters, cluster.ListVoters(site.ID)...)
		}
	}
	return voters
}

// areAllPeersSilent is false unless this node leads.
func (r *Replicator) areAllPeersSilent() bool {
	peers := r.GetPeerStatus()
	return len(peers) > 0 && !slices.ContainsFunc(peers, func(peer *pb.PeerStatus) bool { return time.Duration(peer.GetSilenceNanoseconds()) < wanProbeTimeout })
}

// transferLeadershipIfCutOff does nothing if the whole site is cut off, or if the other sites merely have no leader.
func (r *Replicator) transferLeadershipIfCutOff(ctx context.Context) {
	if !r.areAllPeersSilent() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, wanProbeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	var connectedVoters sync.Map
	for _, voter := range r.options.Endpoint.Config().ListVoters(r.site) {
		probes.Go(func() {
			if r.probeNode(ctx, voter, &pb.ProbeRequest{OtherSites: true}) {
				connectedVoters.Store(voter.Name, true)
			}
		})
	}
	probes.Wait()
	isConnected := func(name string) bool {
		_, isStored := connectedVoters.Load(name)
		return isStored
	}
	if !isConnected(r.options.Endpoint.Identity().Name) && r.areAllPeersSilent() && r.options.Group.TransferLeadership(isConnected) {
		slog.Warn("passing leadership on, because only other voters reach another site")
	}
}
