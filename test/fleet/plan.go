package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/rpc/pki"
)

// The roles of the inventory.
const (
	roleVoter   = "voter"
	roleReplica = "replica"
	roleVolume  = "volume"
	roleClient  = "client" // Runs bench deliver and bench clients. Except in the farm mix, every site needs the same number.
	roleFaulty  = "faulty" // Records a history on a mount that faults may hit.
	roleViewer  = "viewer" // Has mounts that hold delegations, and produces no result.
)

var roles = []string{roleVoter, roleReplica, roleVolume, roleClient, roleFaulty, roleViewer}

var nodeRoles = map[string]config.Role{roleVoter: config.RoleMeta, roleReplica: config.RoleMeta, roleVolume: config.RoleVolume}

const (
	servicePort, metricsPort, tcpTestPort = "7410", "7411", "7412"
	// backgroundName names the outputs of a phase's second `bench deliver`.
	backgroundName = "background"
	// productName is the optional other build that runs the servers and the mounts.
	productName = "shotfs-product"
)

// plan is plan.yaml with the inventory. real-peak.yaml, ruled-shots.yaml, small-files.yaml and studio.yaml explain its keys.
//
// main_job_only leaves the machines to the main job. It is off because it omits the history check and the other clients' load.
// Turn it on to measure the main job against the hardware's limit, or to set a policy. See journal/real-peak.md.
type plan struct {
	Topology         devcluster.Topology       `yaml:"topology"`
	MachineCounts    map[string]map[string]int `yaml:"machines"` // By site and role.
	IsMainJobOnly    bool                      `yaml:"main_job_only"`
	Policy           string                    `yaml:"policy"`
	ProfiledCount    int                       `yaml:"profiled_machines"`
	DataDirectory    string                    `yaml:"data_directory"`
	ClockUncertainty config.Duration           `yaml:"clock_uncertainty"`
	RecorderCount    int                       `yaml:"recorders"`
	RecorderLoad     float64                   `yaml:"recorder_load"`
	ClientMountCount int                       `yaml:"client_mounts"`
	FanoutPort       uint16                    `yaml:"fanout_port"`
	ViewerMountCount int                       `yaml:"viewer_mounts"`
	SceneInterval    config.Duration           `yaml:"scene_interval"`
	Phases           []phase                   `yaml:"phases"`

	directory string
	inventory []host
}

type phase struct {
	Name            string            `yaml:"name"`
	Setup           config.Duration   `yaml:"setup"`
	TCPDuration     config.Duration   `yaml:"tcp"`
	Duration        config.Duration   `yaml:"duration"`
	Audit           config.Duration   `yaml:"audit"`
	DeliverFlags    string            `yaml:"deliver"`
	BackgroundFlags string            `yaml:"background"`
	ClientsFlags    string            `yaml:"clients"`
	ClientsFlagsAt  map[string]string `yaml:"clients_at"`
	Faults          []fault           `yaml:"faults"`
}

type host struct {
	address, site, role string
	siteIndex           int
	index               int // Among the site's hosts of that role.
}

func (h host) getName() string { return fmt.Sprintf("%s-%s-%d", h.site, h.role, h.index) }

func formatCertificateName(site string) string { return site + "-farm" }

// loadPlan first writes the inventory, if there are hosts.
func loadPlan(directory string, hosts ...string) (*plan, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	p := &plan{directory: directory}
	source, err := os.ReadFile(p.getPath("plan.yaml"))
	if err != nil {
		return nil, err
	}
	if _, err := config.DecodeYAML(source, p); err != nil {
		return nil, fmt.Errorf("plan.yaml: %w", err)
	}
	if len(p.Topology.Sites) == 0 {
		p.Topology = devcluster.NewSixSiteTopology()
	}
	if err := p.validate(); err != nil {
		return nil, fmt.Errorf("plan.yaml: %w", err)
	}
	if len(hosts) > 0 {
		if err := p.writeInventory(hosts); err != nil {
			return nil, err
		}
	}
	return p, p.loadInventory()
}

func (p *plan) validate() error {
	if !filepath.IsAbs(p.DataDirectory) || p.ClientMountCount < 1 {
		return errors.New("expected an absolute data_directory and positive client_mounts")
	}
	if !p.IsMainJobOnly && (min(p.RecorderCount, p.ViewerMountCount) < 1 || p.SceneInterval <= 0 || p.Policy != "") {
		return errors.New("without main_job_only, expected positive recorders, viewer_mounts and scene_interval, and no policy")
	}
	for _, current := range p.Phases {
		if minSetup := current.getTCPTestDuration(); time.Duration(current.Setup) < minSetup {
			return fmt.Errorf("phase %s has a setup of %v, expected at least %v for its tcp", current.Name, current.Setup, minSetup)
		}
		for _, planned := range current.Faults {
			if actions[planned.Action] == nil || planned.Site != "" && !slices.Contains(p.Topology.Sites, planned.Site) {
				return fmt.Errorf("phase %s has a fault with an unknown action or site: %q at %q", current.Name, planned.Action, planned.Site)
			}
		}
	}
	return nil
}

// writeInventory assigns hosts to the plan's machines: site by site, and within a site in the order of roles.
func (p *plan) writeInventory(hosts []string) error {
	var assignments []string
	for site, counts := range p.MachineCounts {
		for role, count := range counts {
			if !slices.Contains(p.Topology.Sites, site) || !slices.Contains(roles, role) || count < 0 || count > len(hosts) {
				return fmt.Errorf("plan.yaml has %d machines for %s at %s, expected 0 to %d for one of %v at one of %v", count, role, site, len(hosts), roles, p.Topology.Sites)
			}
		}
	}
	for _, site := range p.Topology.Sites {
		for _, role := range roles {
			assignments = append(assignments, slices.Repeat([]string{site + " " + role}, p.MachineCounts[site][role])...)
		}
	}
	if len(assignments) != len(hosts) {
		return fmt.Errorf("plan.yaml has %d machines, but %d hosts are given", len(assignments), len(hosts))
	}
	var inventory []byte
	for index, address := range hosts {
		inventory = fmt.Appendln(inventory, address, assignments[index])
	}
	return os.WriteFile(p.getPath("inventory"), inventory, 0o644)
}

func (p *plan) loadInventory() error {
	source, err := os.ReadFile(p.getPath("inventory"))
	for line := range strings.Lines(string(source)) {
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		if len(fields) != 3 || !slices.Contains(p.Topology.Sites, fields[1]) || !slices.Contains(roles, fields[2]) {
			return fmt.Errorf("inventory line %q: expected a host, one of %v and one of %v", line, p.Topology.Sites, roles)
		}
		added := host{address: fields[0], site: fields[1], role: fields[2]}
		added.siteIndex, added.index = slices.Index(p.Topology.Sites, added.site), p.countHosts(added.site, added.role)
		p.inventory = append(p.inventory, added)
	}
	return err
}

func (p *plan) getPath(name string) string { return filepath.Join(p.directory, name) }

func (p *plan) getConfigPath() string { return p.getPath("shotfs.yaml") }

// getProductPath returns the program that runs the servers and the mounts.
func (p *plan) getProductPath() string {
	if _, err := os.Stat(p.getPath(productName)); err == nil {
		return p.getPath(productName)
	}
	return p.getPath("shotfs")
}

func (p *plan) selectHosts(isSelected func(host) bool) []host {
	return slices.DeleteFunc(slices.Clone(p.inventory), func(candidate host) bool { return !isSelected(candidate) })
}

func (p *plan) countHosts(site, role string) int {
	return len(p.selectHosts(func(candidate host) bool { return candidate.site == site && candidate.role == role }))
}

// listRecorders returns the hosts that record a history, in the order of their client indexes.
func (p *plan) listRecorders() []host {
	return p.selectHosts(func(candidate host) bool {
		return !p.IsMainJobOnly && (candidate.role == roleFaulty || candidate.role == roleClient && candidate.index < p.RecorderCount)
	})
}

// writeConfig writes the cluster's configuration and issues its certificates.
func (p *plan) writeConfig() error {
	draft := &config.Cluster{Version: config.FormatVersion, Bandwidth: p.Topology.Bandwidth, Links: p.Topology.ListLinks()}
	devcluster.RemoveBucket(draft)
	var mounts []pki.Identity
	for index, name := range p.Topology.Sites {
		id := core.SiteID(index + 1)
		draft.Sites = append(draft.Sites, config.Site{ID: id, Name: name})
		mounts = append(mounts, pki.Identity{Name: formatCertificateName(name), Role: config.RoleMount, Site: id})
	}
	for _, server := range p.selectHosts(func(candidate host) bool { return nodeRoles[candidate.role] != "" }) {
		site := &draft.Sites[server.siteIndex]
		site.Nodes = append(site.Nodes, config.Node{
			Name: server.getName(), Role: nodeRoles[server.role], ReadReplica: server.role == roleReplica,
			Address: net.JoinHostPort(server.address, servicePort), MetricsAddress: server.getMetricsAddress(),
			DataDirectory: filepath.Join(p.DataDirectory, server.getName()),
		})
	}
	if err := config.WriteYAML(p.getConfigPath(), draft, 0o644); err != nil {
		return err
	}
	if path := p.getProductPath(); filepath.Base(path) == productName {
		if err := devcluster.CreateAuthority(path, p.getConfigPath()); err != nil {
			return err
		}
	}
	cluster, err := config.Load(p.getConfigPath())
	if err == nil {
		_, err = pki.IssueMissing(cluster, mounts...)
	}
	return err
}

func (h host) getMetricsAddress() string { return net.JoinHostPort(h.address, metricsPort) }

func addDuration(start time.Time, duration config.Duration) time.Time {
	return start.Add(time.Duration(duration))
}
