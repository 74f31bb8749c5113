package monitor

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// State is the health of a site, a node or a link.
type State string

// States. Not each applies to all of sites, nodes and links.
const (
	StateReady         State = "ready"
	StateNotReady      State = "not ready"
	StateRecovering    State = "recovering"
	StateNoLeader      State = "without leader"
	StateCutOff        State = "cut off"
	StateOffline       State = "in offline mode"
	StateTooFewVolumes State = "short of volumes"
	StateOutOfSpace    State = "out of space"
	StateRelayed       State = "relayed"
	StateUnreachable   State = "unreachable"
	StateUnknown       State = "unknown"
	StateDraining      State = "draining"
	StateRemoved       State = "removed"
	StateRetired       State = "retired"
)

// Status is the state of a cluster as its nodes report it.
type Status struct {
	Time        time.Time     `json:"time"`
	Problems    []string      `json:"problems"` // Empty for a healthy cluster.
	Sites       []SiteStatus  `json:"sites"`
	Nodes       []NodeStatus  `json:"nodes"`
	Links       []LinkStatus  `json:"links"`
	FailedSaves []FailedSaves `json:"failed_saves"`
	Views       []View        `json:"-"`

	ClusterVersion Figure[uint32] `json:"cluster_version"`
	// UpgradeBlockers names the nodes that keep the cluster version below that of an upgraded node.
	UpgradeBlockers []string `json:"upgrade_blockers,omitempty"`
}

// SiteStatus describes one site. Sizes are sums over the volumes that answered.
type SiteStatus struct {
	Name           string         `json:"name"`
	State          State          `json:"state"`
	Leader         string         `json:"leader"`
	ClientCount    Figure[uint32] `json:"client_count"`
	PolicyRevision Figure[uint64] `json:"policy_revision"`
	// UnstableRecordCount counts the records that some site has not confirmed. They hold back deletion.
	UnstableRecordCount Figure[uint64]      `json:"unstable_record_count"`
	QueuedFileCount     Figure[uint64]      `json:"queued_file_count"` // Files that wait for placement.
	Capacity            Figure[config.Size] `json:"capacity_bytes"`
	Stored              Figure[config.Size] `json:"stored_bytes"`
	Cached              Figure[config.Size] `json:"cached_bytes"`
	Available           Figure[config.Size] `json:"available_bytes"`
	// SecondsUntilFull extrapolates the growth of the last 30 minutes. It is unknown unless the volumes grow.
	SecondsUntilFull Figure[uint64] `json:"seconds_until_full"`
	Offline          *OfflineStatus `json:"offline,omitempty"`
}

// NodeStatus describes one meta or volume node.
type NodeStatus struct {
	Name         string              `json:"name"`
	Site         string              `json:"site"`
	Role         config.Role         `json:"role"`
	State        State               `json:"state"`
	Error        string              `json:"error,omitempty"`
	RaftRole     string              `json:"raft_role,omitempty"` // "leader", "voter" or "learner".
	AppliedIndex uint64              `json:"applied_index,omitempty"`
	Stored       Figure[config.Size] `json:"stored_bytes"`

	MaxClusterVersion core.ClusterVersion `json:"max_cluster_version,omitempty"`
}

// FailedSaves describes the saves that one mount could not complete and still keeps.
type FailedSaves struct {
	Site        string    `json:"site"`
	Host        string    `json:"host"`
	Certificate string    `json:"certificate"`
	Count       uint32    `json:"count"`
	LatestPath  string    `json:"latest_path"`
	LatestError string    `json:"latest_error"`
	LatestTime  time.Time `json:"latest_time"`
}

// CollectStatus asks every node. A node that does not answer is a problem in the result, not an error.
func CollectStatus(ctx context.Context, endpoint *transport.Endpoint) *Status {
	cluster := endpoint.Config()
	status := &Status{Time: time.Now(), Problems: []string{}, Links: []LinkStatus{}, FailedSaves: []FailedSaves{}}
	probes := ProbeNodes(ctx, endpoint)
	status.Views = probes.SelectViews(cluster)
	placements := collectPlacementStatuses(ctx, endpoint, cluster.Sites, probes)
	activeLocations := cluster.GetLocations()
	for index, site := range cluster.Sites {
		if probes.IsRetired(site.ID) {
			activeLocations = activeLocations.Without(site.ID.Location())
			status.Sites = append(status.Sites, SiteStatus{Name: site.Name, State: StateRetired})
			continue
		}
		status.addSite(site, probes, placements[index])
	}
	status.addClusterVersion(probes)
	status.addLinks(cluster, activeLocations, probes)
	slices.SortFunc(status.FailedSaves, func(a, b FailedSaves) int { return b.LatestTime.Compare(a.LatestTime) })
	if count := len(status.FailedSaves); count > 0 {
		status.addProblemf("mounts with failed saves: %d; run `shotfs errors` on them", count)
	}
	return status
}

// collectPlacementStatuses returns one element per site: nil if its leader does not answer.
func collectPlacementStatuses(ctx context.Context, endpoint *transport.Endpoint, sites []config.Site, probes Probes) []*pb.SitePlacementStatus {
	ctx, cancel := context.WithTimeout(ctx, 2*probeTimeout) // The leader probes its volumes.
	defer cancel()
	statuses := make([]*pb.SitePlacementStatus, len(sites))
	var group sync.WaitGroup
	for index, site := range sites {
		group.Go(func() {
			if response, _ := requestPlacementStatus(ctx, endpoint, probes, site, &pb.PlacementStatusRequest{AuditPath: []byte("/")}); len(response.GetSites()) > 0 {
				statuses[index] = response.GetSites()[0]
			}
		})
	}
	group.Wait()
	return statuses
}

func requestPlacementStatus(ctx context.Context, endpoint *transport.Endpoint, probes Probes, site config.Site, request *pb.PlacementStatusRequest) (*pb.PlacementStatus, error) {
	leader, found := probes.FindLeader(site.ID)
	if !found {
		return nil, core.Errorf(core.KindUnavailable, "site %s has no leader", site.Name)
	}
	connection, err := endpoint.GetConnection(leader.Node)
	if err != nil {
		return nil, err
	}
	return pb.NewPlacementClient(connection).GetPlacementStatus(ctx, request)
}

func (s *Status) addSite(site config.Site, probes Probes, placement *pb.SitePlacementStatus) {
	leader, hasLeader := probes.FindLeader(site.ID)
	summary := SiteStatus{
		Name: site.Name, State: probes.getSiteState(site.ID), Leader: leader.Node.Name,
		ClientCount:         newFigure(leader.Meta.GetLeaseCount(), hasLeader),
		PolicyRevision:      newFigure(leader.Meta.GetSiteState().GetPolicy().GetRevision(), hasLeader),
		UnstableRecordCount: newFigure(uint64(0), hasLeader),
		QueuedFileCount:     newFigure(placement.GetQueuedFileCount(), placement != nil),
		SecondsUntilFull:    newFigure(placement.GetSecondsUntilFull(), placement.GetSecondsUntilFull() > 0),
	}
	for origin, applied := range leader.Meta.GetAppliedVector() {
		summary.UnstableRecordCount.addValue(applied - min(applied, core.Vector(leader.Meta.GetStableVector()).Get(core.SiteID(origin))))
	}
	s.addSiteProblems(summary, leader.Meta)
	summary.Offline = s.addOfflineProblems(site, leader.Meta)
	s.addStampBackupProblems(site, probes)
	s.addBucketProblems(site, leader.Meta, probes)
	firstNodeIndex := len(s.Nodes)
	for _, probe := range probes {
		if probe.Node.Site == site.ID {
			s.addNode(site.Name, probe, probes.GetNodeState(probe.Node))
			summary.addVolume(probe.Volume)
		}
	}
	s.Sites = append(s.Sites, summary)
	s.addNodeProblems(s.Nodes[firstNodeIndex:])
	if placement == nil && summary.State == StateReady {
		s.addProblemf("the placement service of site %s does not answer", site.Name)
	}
	s.addPlacementProblems(site.Name, placement)
	if summary.State == StateReady && (probes.isRefillPending(site) || placement.GetRefillPending()) {
		s.addProblemf("the volumes of site %s have not finished restoring their copies", site.Name)
	}
	for _, failures := range leader.Meta.GetFailedSaves() {
		s.FailedSaves = append(s.FailedSaves, FailedSaves{
			Site: site.Name, Host: string(failures.GetHost()), Certificate: failures.GetCertificate(), Count: failures.GetCount(),
			LatestPath: string(failures.GetLatestPath()), LatestError: string(failures.GetLatestError()), LatestTime: time.Unix(0, failures.GetLatestTime()),
		})
	}
}

// FormatTimeUntilFull returns SecondsUntilFull in its largest unit, or "-".
func (s *SiteStatus) FormatTimeUntilFull() string {
	if !s.SecondsUntilFull.IsKnown {
		return "-"
	}
	var start time.Time
	return strings.TrimSpace(humanize.RelTime(start, start.Add(time.Duration(s.SecondsUntilFull.Value)*time.Second), "", ""))
}

func (s *SiteStatus) addVolume(volume *pb.VolumeStatus) {
	if volume != nil {
		s.Capacity.addValue(config.Size(volume.GetCapacityBytes()))
		s.Stored.addValue(config.Size(volume.GetStoredBytes()))
		s.Cached.addValue(config.Size(volume.GetCacheBytes()))
		s.Available.addValue(config.Size(volume.GetAvailableBytes()))
	}
}

// getSiteState returns StateReady only for a site that can both serve and save.
func (p Probes) getSiteState(site core.SiteID) State {
	leader, hasLeader := p.FindLeader(site)
	machines, workingMachines, machinesWithSpace := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, probe := range p {
		if probe.Node.Site == site && probe.Node.Role == config.RoleVolume && p.GetNodeState(probe.Node) == pb.NodeState_NODE_STATE_ACTIVE {
			machines[probe.Node.Machine] = true
			if probe.Err == nil {
				workingMachines[probe.Node.Machine] = true
			}
			if probe.Volume.GetAvailableBytes() > core.MaxInlineSize {
				machinesWithSpace[probe.Node.Machine] = true
			}
		}
	}
	switch {
	case !hasLeader:
		return StateNoLeader
	case getMetaState(leader) != StateReady:
		return getMetaState(leader)
	case leader.Meta.GetOffline() != nil:
		return StateOffline
	case len(leader.Meta.GetPeers()) > 0 && leader.getConnectedSites().Len() == 1:
		return StateCutOff
	case leader.Meta.GetArchive().GetBlocksSaves() && leader.Meta.GetArchive().GetProblem() != "":
		return StateNotReady
	case len(workingMachines) < min(core.SiteCopyCount, len(machines)):
		return StateTooFewVolumes
	case leader.Meta.GetDiskFull(), len(machinesWithSpace) < min(core.SiteCopyCount, len(machines)):
		return StateOutOfSpace
	}
	return StateReady
}

func (s *Status) addNode(siteName string, probe Probe, membership pb.NodeState) {
	node := NodeStatus{
		Name: probe.Node.Name, Site: siteName, Role: probe.Node.Role, State: StateReady, RaftRole: getRaftRole(probe),
		AppliedIndex: probe.Meta.GetAppliedIndex(), MaxClusterVersion: probe.MaxClusterVersion,
		Stored: newFigure(config.Size(cmp.Or(probe.Meta.GetDiskBytes(), probe.Volume.GetStoredBytes())), probe.Err == nil),
	}
	switch {
	case membership == pb.NodeState_NODE_STATE_REMOVED:
		node.State = StateRemoved
	case probe.Err != nil:
		node.State, node.Error = StateUnreachable, probe.Err.Error()
	case membership == pb.NodeState_NODE_STATE_DRAINING:
		node.State = StateDraining
	case probe.Meta != nil && getMetaState(probe) != StateReady:
		node.State = getMetaState(probe)
	}
	if count := probe.Volume.GetDamagedChunkCount(); count > 0 {
		s.addProblemf("%s has damaged chunks that are not yet repaired: %d", node.Name, count)
	}
	s.Nodes = append(s.Nodes, node)
}

// getMetaState counts a restarted voter as ready only once it votes again, so that the next node may restart.
func getMetaState(probe Probe) State {
	switch {
	case probe.Meta.GetRecovering():
		return StateRecovering
	case probe.Meta.GetReady() && (probe.Meta.GetVoter() || probe.Node.ReadReplica):
		return StateReady
	}
	return StateNotReady
}

func getRaftRole(probe Probe) string {
	switch {
	case probe.Meta == nil:
		return ""
	case probe.Meta.GetLeader() == probe.Node.Name:
		return "leader"
	case probe.Meta.GetVoter():
		return "voter"
	}
	return "learner"
}
