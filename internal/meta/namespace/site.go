package namespace

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// rootMode lets any user create the first directories; an administrator can restrict it with chmod.
// Its sticky bit keeps them from renaming or removing each other's.
const (
	rootMode         = 0o1777
	version2RootMode = 0o777
)

// Status is the state that the replication protocol acts on.
type Status struct {
	// Bootstrapped is false until a BootstrapCommand or a complete InstallCommand.
	Bootstrapped, Recovering bool
	// Sites are ordered by ID, and include the retired ones.
	Sites                    []*pb.SiteInfo
	ActiveSites, FencedSites core.LocationSet
	// StreamIDs has each stream that has an ID, by site.
	StreamIDs            map[uint32][]byte
	Vector, StableVector core.Vector
	// Offline is nil unless the site is in offline mode.
	Offline *pb.OfflineState
	// Epoch rises with each recovery.
	Epoch          uint64
	ClusterVersion core.ClusterVersion
	// AwaitsSecondSite means that the other members are new, and none serves yet. RebuildPending means that the archive is partly installed.
	AwaitsSecondSite, RebuildPending bool
}

// GetStatus returns the Status of this site.
func (v *View) GetStatus() (Status, error) {
	local, streamIDs := v.loadLocalState(), map[uint32][]byte{}
	for _, site := range v.loadSettings().Sites {
		if len(site.StreamId) > 0 {
			streamIDs[site.Info.GetId()] = site.StreamId
		}
	}
	return finishRead(v, Status{
		ActiveSites: v.getActiveSites(), StreamIDs: streamIDs,
		Bootstrapped: v.isBootstrapped(), Recovering: local.Recovering,
		Sites: v.listSites(), FencedSites: core.LocationSet(local.FencedSites),
		Vector: v.readVector(), StableVector: local.StableVector, Offline: local.Offline,
		Epoch: local.MinimumLeaseNumber, ClusterVersion: v.loadSettings().Format,
		AwaitsSecondSite: v.awaitsSecondSite(), RebuildPending: local.RebuildPending,
	}, nil)
}

// GetSiteStateRevision returns the Revision of GetSiteState, with two small reads.
func (v *View) GetSiteStateRevision() (uint64, error) {
	return finishRead(v, v.getSiteStateRevision(), nil)
}

// GetSiteState returns the policy text, the sites, and the node states of all sites.
func (v *View) GetSiteState() (*pb.SiteState, error) {
	state := &pb.SiteState{
		Revision: v.getSiteStateRevision(), Policy: v.readPolicy().Document, Sites: v.listSites(), NodeStates: map[string]pb.NodeState{},
		ClusterVersion: v.loadSettings().Format, Offline: v.isOffline(), HasQuotas: v.loadSettings().HasQuotas,
	}
	for _, site := range v.loadSettings().Sites {
		maps.Copy(state.NodeStates, site.NodeStates)
	}
	return finishRead(v, state, nil)
}

func (v *View) loadSettings() *pb.StoredSettings {
	if v.settings == nil {
		v.settings = v.readSettings()
		v.recordError(core.CheckClusterVersion("the namespace", v.settings.Format))
	}
	return v.settings
}

func (t *transaction) writeSettings() { t.writeMessage(tableSettings.makeKey(), t.loadSettings()) }

// publishSettings writes a change that clients must learn of.
func (t *transaction) publishSettings() {
	t.loadSettings().Revision++
	t.writeSettings()
	t.result.ControlChanged = true
}

func (v *View) isBootstrapped() bool {
	return v.loadSettings().Format != 0 && !v.isInstalling()
}

// IsActive reports whether the site has a namespace and is not recovering it. It costs less than GetStatus.
func (v *View) IsActive() (bool, error) { return finishRead(v, v.checkActive() == nil, nil) }

// checkActive refuses while the state may lack records that this site has applied before.
func (v *View) checkActive() error {
	if !v.isBootstrapped() || v.loadLocalState().Recovering {
		return core.Errorf(core.KindUnavailable, "the site has no namespace yet, or is recovering it from its peers")
	}
	return nil
}

func (v *View) listSites() []*pb.SiteInfo {
	var sites []*pb.SiteInfo
	for _, site := range v.loadSettings().Sites {
		sites = append(sites, site.Info)
	}
	return sites
}

func (v *View) findSite(id core.SiteID) *pb.StoredSite {
	for _, site := range v.loadSettings().Sites {
		if core.SiteID(site.Info.GetId()) == id {
			return site
		}
	}
	return nil
}

// formatSite returns the name of site id for an error message. It returns the number if the site is unknown, and
// at cluster version 2: a planner's refusal is stored, so its text must equal that of a replica of that version.
func (v *View) formatSite(id core.SiteID) string {
	if site := v.findSite(id); site != nil && v.hasClusterVersion(core.ClusterVersion3) {
		return site.Info.GetName()
	}
	return strconv.Itoa(int(id))
}

// loadSite returns a site that a record refers to. Its absence is a storage error.
func (v *View) loadSite(id uint32) *pb.StoredSite {
	if site := v.findSite(core.SiteID(id)); site != nil {
		return site
	}
	v.recordError(fmt.Errorf("referenced site %d is missing", id))
	return &pb.StoredSite{}
}

// resolveSite returns id, or the last of its chain of heirs if it is retired.
func (v *View) resolveSite(id core.SiteID) core.SiteID {
	for range core.MaxSiteID {
		heir := v.findSite(id).GetHeir()
		if heir == 0 {
			break
		}
		id = core.SiteID(heir)
	}
	return id
}

func (v *View) getActiveSites() core.LocationSet {
	var active core.LocationSet
	for _, site := range v.loadSettings().Sites {
		if !site.Info.GetRetired() {
			active = active.With(core.Location(site.Info.GetId()))
		}
	}
	return active
}

func (v *View) getActiveLocations() core.LocationSet {
	return v.getActiveSites().With(core.LocationBucket).With(core.LocationInline)
}

func (v *View) checkActiveSite(id uint32) error {
	if !v.getActiveSites().Contains(core.Location(id)) {
		return core.Errorf(core.KindInvalid, "site %s is unknown or retired", v.formatSite(core.SiteID(id)))
	}
	return nil
}

// checkNewSite requires ascending IDs, so that none is ever reused.
func checkNewSite(sites []*pb.SiteInfo, id uint32, name string) error {
	if !core.Location(id).IsSite() || name == "" {
		return core.Errorf(core.KindInvalid, "site %q has ID %d, expected a name and an ID from 1 to %d", name, id, core.MaxSiteID)
	}
	for _, site := range sites {
		if site.Id >= id {
			return core.Errorf(core.KindInvalid, "site %q has ID %d, expected an ID above %d of site %q", name, id, site.Id, site.Name)
		}
		if !site.Retired && strings.EqualFold(site.Name, name) {
			return core.Errorf(core.KindExists, "site name %q is in use by site %d", name, site.Id)
		}
	}
	return nil
}

// bootstrapSite writes no time, so that all founding sites start from the same state without communicating.
func (t *transaction) bootstrapSite(command *pb.BootstrapCommand) error {
	if t.isBootstrapped() || t.isInstalling() {
		return nil
	}
	sites := slices.SortedFunc(slices.Values(command.GetSites()), func(a, b *pb.SiteInfo) int { return cmp.Compare(a.GetId(), b.GetId()) })
	if !slices.ContainsFunc(sites, func(site *pb.SiteInfo) bool { return core.SiteID(site.GetId()) == t.machine.site }) {
		return core.Errorf(core.KindInvalid, "site %d is not one of the %d founding sites", t.machine.site, len(sites))
	}
	for index, site := range sites {
		if err := checkNewSite(sites[:index], site.GetId(), site.GetName()); err != nil {
			return err
		}
	}
	t.loadSettings().Format = cmp.Or(command.GetClusterVersion(), core.ClusterVersion2)
	mode := uint32(version2RootMode)
	if t.hasClusterVersion(core.ClusterVersion3) {
		mode, t.loadSettings().InitialFormat = rootMode, command.GetClusterVersion()
	}
	if t.hasClusterVersion(core.ClusterVersion5) {
		t.setUsageCursor(completeUsageCursor)
	}
	for _, site := range sites {
		t.addSite(&pb.AddSite{Site: site.Id, Name: site.Name})
	}
	t.insertInode(rootInode, &pb.StoredInode{Type: pb.FileType_FILE_TYPE_DIRECTORY, Mode: mode, Parent: rootInode, Owner: sites[0].Id})
	return nil
}

// planAddSite runs at the root's owner, which orders all changes to cluster-wide settings.
func (p *planner) planAddSite(request *pb.AddSite) error {
	if err := p.requireOwnership(p.findInode(rootInode)); err != nil {
		return err
	}
	if site := p.findSite(core.SiteID(request.GetSite())).GetInfo(); site != nil && !site.Retired && site.Name == request.GetName() {
		return nil
	}
	// The new site could take the deferred copy of a record that a peer imports before the addition.
	if err := p.checkBacklogIsEmpty(); err != nil && p.getActiveSites().Len() > 1 && p.hasClusterVersion(core.ClusterVersion5) {
		return err
	}
	p.addEffect(&pb.Effect{Change: &pb.Effect_AddSite{AddSite: request}})
	if err := checkNewSite(p.listSites(), request.GetSite(), request.GetName()); err != nil || !p.hasClusterVersion(core.ClusterVersion4) {
		return err
	}
	if p.getActiveSites().Len() == 1 {
		p.localChange = func(t *transaction) { t.setAwaitsSecondSite(!t.isOffline()) }
	}
	return p.planPolicyRebinding(p.listSitesAfter(request))
}

func (t *transaction) addSite(effect *pb.AddSite) {
	settings := t.loadSettings()
	settings.Sites = append(settings.Sites, &pb.StoredSite{Info: &pb.SiteInfo{Id: effect.GetSite(), Name: effect.GetName()}})
	t.publishSettings()
}

func (t *transaction) fenceSites(ids []uint32) error {
	var fenced core.LocationSet
	for _, id := range ids {
		if !core.Location(id).IsSite() || core.SiteID(id) == t.machine.site {
			return core.Errorf(core.KindInvalid, "site %s cannot fence site %s", t.formatSite(t.machine.site), t.formatSite(core.SiteID(id)))
		}
		fenced = fenced.With(core.Location(id))
	}
	t.loadLocalState().FencedSites |= uint64(fenced)
	t.writeLocalState()
	t.result.ControlChanged = true
	return nil
}

func (p *planner) planRetireSite(request *pb.RetireSite) error {
	if p.findSite(core.SiteID(request.GetSite())).GetInfo().GetRetired() {
		return nil
	}
	if err := cmp.Or(p.checkActiveSite(request.GetSite()), p.checkActiveSite(request.GetHeir())); err != nil {
		return err
	}
	if request.Site == request.Heir {
		return core.Errorf(core.KindInvalid, "site %s cannot be its own heir", p.formatSite(core.SiteID(request.Site)))
	}
	if !core.LocationSet(p.loadLocalState().FencedSites).Contains(core.Location(request.Site)) {
		return core.Errorf(core.KindInvalid, "site %s must be fenced before it is retired", p.formatSite(core.SiteID(request.Site)))
	}
	p.addEffect(&pb.Effect{Change: &pb.Effect_RetireSite{RetireSite: request}})
	return p.planRevocationOfAll()
}

// retireSite touches no inode: getObject and exportChunk consult the site table.
func (t *transaction) retireSite(effect *pb.RetireSite) {
	id, site := core.SiteID(effect.GetSite()), t.loadSite(effect.GetSite())
	if site.Info.GetRetired() {
		return
	}
	// Info is replaced, not modified, because policy records share it.
	site.Info = &pb.SiteInfo{Id: effect.GetSite(), Name: site.Info.GetName(), Retired: true}
	site.Heir, site.NodeStates = effect.GetHeir(), nil
	t.deleteKey(tablePrefetchPins.makeKey(uint64(id)))
	t.publishSettings()
	for _, lease := range t.listLeases(id) {
		t.endLease(lease.GetId())
	}
	// This entry also stands for the leases whose grant never reached a survivor.
	t.addGarbage(makeLeaseSubject(getLeaseBase(id)), &pb.StoredGarbage{})
}

func (p *planner) planSetNodeState(request *pb.SetNodeState) error {
	if _, isKnown := pb.NodeState_name[int32(request.GetState())]; !isKnown || request.GetNode() == "" {
		return core.Errorf(core.KindInvalid, "invalid state %d for node %q", request.GetState(), request.GetNode())
	}
	if p.findSite(p.site).GetNodeStates()[request.Node] != request.State {
		p.addEffect(&pb.Effect{Change: &pb.Effect_SetNodeState{SetNodeState: request}})
	}
	return nil
}

func (t *transaction) setNodeState(effect *pb.SetNodeState) {
	site := t.loadSite(t.record.Site)
	if site.NodeStates == nil {
		site.NodeStates = map[string]pb.NodeState{}
	}
	site.NodeStates[effect.GetNode()] = effect.GetState()
	if effect.GetState() == pb.NodeState_NODE_STATE_ACTIVE {
		delete(site.NodeStates, effect.GetNode())
	}
	t.publishSettings()
}
