package peers

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/fragmentstream"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Peer is one volume, as seen from this process.
type Peer struct {
	*Monitor
	Node config.Node
	// Control carries small calls. The fragments of saves go through Fragments, and other chunk bytes through Bulk.
	Control   pb.VolumeClient
	Bulk      *Pool
	Fragments *fragmentstream.Pool

	// AssemblyBytes counts the chunks that this process is having the peer assemble.
	AssemblyBytes atomic.Int64

	status atomic.Pointer[pb.VolumeStatus]
}

// GetStatus returns the answer to the latest successful probe, or nil.
func (p *Peer) GetStatus() *pb.VolumeStatus { return p.status.Load() }

func (p *Peer) closeConnections() {
	if p.Control == nil { // It is relayed.
		return
	}
	p.Bulk.closeConnections()
	p.Fragments.Close()
}

// Directory has a Peer for each configured volume, and follows changes of the
// configuration. It is safe for concurrent use.
type Directory struct {
	endpoint  *transport.Endpoint
	site      core.SiteID
	isRelayed bool // See GetRelayedDirectory.

	clusterVersion  atomic.Uint32
	probeTolerances [core.MaxSiteID + 1]Tolerance
	storeTolerance  Tolerance

	mutex         sync.Mutex
	sites         map[core.SiteID]siteVolumes
	stateByNode   map[string]pb.NodeState
	relayedBySite map[core.SiteID]*Directory
}

type siteVolumes struct {
	cluster *config.Cluster // The configuration that peers was built from.
	peers   []*Peer
}

// NewDirectory returns a Directory whose own site is site. It does no I/O.
func NewDirectory(endpoint *transport.Endpoint, site core.SiteID) *Directory {
	return &Directory{endpoint: endpoint, site: site, sites: map[core.SiteID]siteVolumes{}, relayedBySite: map[core.SiteID]*Directory{}}
}

// GetStoreTolerance returns the Tolerance for the fragments that this process stores.
func (d *Directory) GetStoreTolerance() *Tolerance { return &d.storeTolerance }

// Close closes the bulk connections.
func (d *Directory) Close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, volumes := range d.sites {
		for _, peer := range volumes.peers {
			peer.closeConnections()
		}
	}
}

// SetNodeStates replaces the states of the nodes of the directory's own site.
func (d *Directory) SetNodeStates(stateByNode map[string]pb.NodeState) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stateByNode = stateByNode
}

// GetState returns the state of peer. That of another site's volume comes from its heartbeats.
func (d *Directory) GetState(peer *Peer) pb.NodeState {
	if peer.Node.Site != d.site {
		return peer.GetStatus().GetState()
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.stateByNode[peer.Node.Name]
}

// IsInactive reports whether peer is draining or removed.
func (d *Directory) IsInactive(peer *Peer) bool {
	return d.GetState(peer) != pb.NodeState_NODE_STATE_ACTIVE
}

// List returns a new slice of the volumes of site that are not removed.
func (d *Directory) List(site core.SiteID) []*Peer {
	return slices.DeleteFunc(slices.Clone(d.loadPeers(site)), func(peer *Peer) bool {
		return d.GetState(peer) == pb.NodeState_NODE_STATE_REMOVED
	})
}

// Find returns the element of List(site) that is called name, or nil.
func (d *Directory) Find(site core.SiteID, name string) *Peer {
	for _, peer := range d.loadPeers(site) {
		if peer.Node.Name == name && d.GetState(peer) != pb.NodeState_NODE_STATE_REMOVED {
			return peer
		}
	}
	return nil
}

// Rank returns List(site) in the rendezvous order of key, or of its placement group if it is a chunk's ID, with
// draining volumes last. Shares are proportional to capacity if every volume has one configured.
func (d *Directory) Rank(site core.SiteID, key []byte) []*Peer {
	peers := d.List(site)
	SortByCost(peers, newRendezvousCost(peers, getPlacementKey(key, d.UsesGroups())))
	return MoveToEnd(peers, func(peer *Peer) bool { return d.GetState(peer) == pb.NodeState_NODE_STATE_DRAINING })
}

// RankByHealth is Rank with the suspected volumes last. It probes those, so that their recovery is noticed.
func (d *Directory) RankByHealth(site core.SiteID, key []byte) []*Peer {
	return MoveToEnd(d.Rank(site, key), func(peer *Peer) bool {
		isSuspected := peer.IsSuspected()
		if isSuspected {
			peer.StartProbe()
		}
		return isSuspected
	})
}

func (d *Directory) loadPeers(site core.SiteID) []*Peer {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous, current := d.sites[site], siteVolumes{cluster: d.endpoint.Config()}
	if previous.cluster == current.cluster {
		return previous.peers
	}
	nodes := current.cluster.ListNodes(site, config.RoleVolume)
	for _, node := range nodes {
		if index := slices.IndexFunc(previous.peers, func(peer *Peer) bool { return peer.Node == node }); index >= 0 {
			current.peers = append(current.peers, previous.peers[index])
		} else if peer, err := d.newPeer(node); err == nil {
			current.peers = append(current.peers, peer)
		} else {
			slog.Warn("cannot create a connection to a volume", "volume", node.Name, "error", err)
		}
	}
	for _, peer := range previous.peers {
		if !slices.Contains(current.peers, peer) {
			peer.closeConnections()
		}
	}
	d.sites[site] = current
	return current.peers
}

func (d *Directory) newPeer(node config.Node) (*Peer, error) {
	if d.isRelayed {
		return &Peer{Node: node, Monitor: NewMonitor("volume "+node.Name, 0, nil)}, nil
	}
	connection, err := d.endpoint.GetConnection(node)
	if err != nil {
		return nil, err
	}
	peer := &Peer{Node: node, Control: pb.NewVolumeClient(connection)}
	peer.Bulk, peer.Fragments = newPool(d.endpoint, node, peer.Control), fragmentstream.NewPool(d.endpoint, node)
	roundTrip := d.endpoint.Config().GetLink(d.site.Location(), node.Site.Location()).RoundTrip
	peer.Monitor = NewMonitor("volume "+node.Name, time.Duration(roundTrip), func(ctx context.Context) error {
		status, err := peer.Control.GetVolumeStatus(ctx, &pb.VolumeStatusRequest{})
		if err != nil {
			return err
		}
		peer.status.Store(status)
		if node.Site != d.site && !peer.IsLagging() {
			d.AdoptLagReport(node.Site, status.GetLaggingVolumes())
		}
		if status.GetDiskStalled() {
			return ErrDegraded
		}
		return nil
	})
	peer.probeTolerance, peer.confirmsLag = &d.probeTolerances[node.Site], node.Site == d.site && d.endpoint.Identity().Role == config.RoleVolume
	peer.getReadCount = func() uint64 { return d.endpoint.GetReadCount(node.Name) }
	return peer, nil
}

// FindPrimary returns the first volume of RankByHealth, or nil if site has none.
func (d *Directory) FindPrimary(site core.SiteID, key []byte) *Peer {
	if volumes := d.RankByHealth(site, key); len(volumes) > 0 {
		return volumes[0]
	}
	return nil
}
