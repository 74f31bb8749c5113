package monitor

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// probeTimeout covers a TCP handshake, a TLS handshake and a call over the longest link.
const probeTimeout = 2 * time.Second

// Probe is one node's answer to a status request. Exactly one of Meta, Volume and Err is set.
type Probe struct {
	Node   config.Node
	Meta   *pb.MetaStatus
	Volume *pb.VolumeStatus
	Err    error
	// MaxClusterVersion is the highest that both the node and this build support.
	MaxClusterVersion core.ClusterVersion
}

// Probes has one Probe for each node, in the order of the configuration.
type Probes []Probe

// ProbeNodes asks every node of sites, by default of all sites, for its status, concurrently.
func ProbeNodes(ctx context.Context, endpoint *transport.Endpoint, sites ...config.Site) Probes {
	if len(sites) == 0 {
		sites = endpoint.Config().Sites
	}
	var probes Probes
	for _, site := range sites {
		for _, node := range site.Nodes {
			probes = append(probes, Probe{Node: node})
		}
	}
	var group sync.WaitGroup
	for index := range probes {
		group.Go(func() { probes[index] = ProbeNode(ctx, endpoint, probes[index].Node) })
	}
	group.Wait()
	return probes
}

// ProbeNode asks one node for its status.
func ProbeNode(ctx context.Context, endpoint *transport.Endpoint, node config.Node) Probe {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	probe := Probe{Node: node}
	probe.Err = probe.requestStatus(ctx, endpoint)
	return probe
}

func (p *Probe) requestStatus(ctx context.Context, endpoint *transport.Endpoint) error {
	connection, err := endpoint.GetConnection(p.Node)
	if err != nil {
		return err
	}
	var server peer.Peer
	if p.Node.Role == config.RoleMeta {
		p.Meta, err = pb.NewMetaClient(connection).GetStatus(ctx, &pb.MetaStatusRequest{}, grpc.Peer(&server))
	} else {
		p.Volume, err = pb.NewVolumeClient(connection).GetVolumeStatus(ctx, &pb.VolumeStatusRequest{WithLinks: true}, grpc.Peer(&server))
	}
	p.MaxClusterVersion = transport.GetNodeVersion(&server)
	return err
}

// FindLeader returns the probe of the site's leader. Of two nodes that claim to
// lead, the deposed one has the lower applied index.
func (p Probes) FindLeader(site core.SiteID) (leader Probe, found bool) {
	for _, probe := range p {
		if probe.Node.Site == site && probe.Meta.GetLeader() == probe.Node.Name && probe.Meta.GetAppliedIndex() >= leader.Meta.GetAppliedIndex() {
			leader, found = probe, true
		}
	}
	return leader, found
}

// IsRetired reports whether any meta node knows the site as retired.
func (p Probes) IsRetired(site core.SiteID) bool {
	for _, probe := range p {
		for _, info := range probe.Meta.GetSiteState().GetSites() {
			if core.SiteID(info.GetId()) == site && info.GetRetired() {
				return true
			}
		}
	}
	return false
}

// GetNodeState returns whether node is active, draining or removed, according to its site's leader.
func (p Probes) GetNodeState(node config.Node) pb.NodeState {
	leader, _ := p.FindLeader(node.Site)
	return leader.Meta.GetSiteState().GetNodeStates()[node.Name]
}
