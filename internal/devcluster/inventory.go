package devcluster

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster/bucket"
	"github.com/tallowmere/shotfs/internal/devcluster/emulator"
)

// AllProcesses is the target that selects every process. Any other target is the
// name of one process, or of a site for all its nodes and mounts.
const AllProcesses = "*"

// The names, and also the roles, of the processes that belong to no site, beside the bucket.
const (
	emulatorName = "emulator"
	monitorName  = "monitor"
)

// State is the state of a Process.
type State string

// States of a Process.
const (
	StateRunning State = "running"
	StatePaused  State = "paused"
	StateStopped State = "stopped"
)

// Process is one process of a dev cluster, as of the call that returned it.
type Process struct {
	Name           string      `json:"name"`
	Site           string      `json:"site"` // "bucket" for the bucket; empty for the emulator and the monitor.
	Role           config.Role `json:"role"`
	PID            int         `json:"pid"` // Zero when stopped.
	State          State       `json:"state"`
	SlowFraction   float64     `json:"slow_fraction,omitempty"` // See Cluster.Slow. A slow process counts as running.
	DataDirectory  string      `json:"data_directory"`          // For a mount, its cache directory.
	Address        string      `json:"address,omitempty"`
	MetricsAddress string      `json:"metrics_address,omitempty"`
	MountPoint     string      `json:"mount_point,omitempty"`
	LogPath        string      `json:"log"`

	arguments []string
	pidPath   string
}

func (p Process) isMount() bool   { return p.Role == config.RoleMount }
func (p Process) isNode() bool    { return p.Role == config.RoleMeta || p.Role == config.RoleVolume }
func (p Process) isService() bool { return p.Name == emulatorName || p.Name == config.BucketName }
func (p Process) isMonitor() bool { return p.Name == monitorName }

func filterProcesses(processes []Process, keep func(Process) bool) []Process {
	return slices.DeleteFunc(slices.Clone(processes), func(process Process) bool { return !keep(process) })
}

// ListProcesses returns every process, running or not.
func (c *Cluster) ListProcesses() []Process {
	var processes []Process
	for _, site := range c.Config().Sites {
		for _, node := range site.Nodes {
			processes = append(processes, Process{
				Name: node.Name, Site: site.Name, Role: node.Role,
				DataDirectory: node.DataDirectory, Address: node.Address, MetricsAddress: node.MetricsAddress,
				arguments: []string{string(node.Role), "--config", c.ConfigPath(), "--name", node.Name},
			})
		}
		for number := 1; number <= c.CountSiteMounts(site.Name); number++ {
			processes = append(processes, c.describeMount(site, number))
		}
	}
	processes = append(processes, c.describeServices()...)
	for index := range processes {
		process := &processes[index]
		process.LogPath = c.getPath("logs", process.Name+".log")
		process.pidPath = c.getPath("run", process.Name+".pid")
		process.PID, process.State = process.readState()
		if process.SlowFraction = process.readSlowFraction(); process.SlowFraction > 0 {
			process.State = StateRunning
		}
	}
	return processes
}

func (c *Cluster) describeMount(site config.Site, number int) Process {
	name := FormatName(site.Name, config.RoleMount, number)
	mount := Process{
		Name: name, Site: site.Name, Role: config.RoleMount,
		DataDirectory:  c.getPath("data", name),
		MountPoint:     c.GetMountPoint(site.Name, number),
		MetricsAddress: c.formatAddress(firstMountPort + int(site.ID-1)*maxProcessCountPerRole + number),
	}
	mount.arguments = []string{
		"mount", mount.MountPoint, "--config", c.ConfigPath(), "--name", name, "--cache-dir", mount.DataDirectory,
		"--cache-size", strconv.FormatUint(uint64(c.getCacheSize()), 10), "--metrics-address", mount.MetricsAddress,
	}
	return mount
}

func (c *Cluster) describeServices() []Process {
	describeService := func(name, address string) Process {
		return Process{
			Name: name, Role: config.Role(name), Address: address, DataDirectory: c.getPath("data", name),
			arguments: []string{"dev", "serve", "--dir", c.directory, name},
		}
	}
	services := []Process{describeService(emulatorName, c.formatAddress(controlPort))}
	if c.Config().Bucket != nil {
		service := describeService(config.BucketName, bucket.GetAddress(c.Config()))
		service.Site = config.BucketName
		services = append(services, service)
	}
	if c.manifest.Monitor {
		service := describeService(monitorName, c.formatAddress(monitorPort))
		service.arguments = []string{"monitor", "--config", c.ConfigPath(), "--listen", service.Address}
		services = append(services, service)
	}
	return services
}

// FindProcesses returns the processes that target selects, ignoring case, or an error of core.KindInvalid.
func (c *Cluster) FindProcesses(target string) ([]Process, error) {
	processes := filterProcesses(c.ListProcesses(), func(process Process) bool {
		return target == AllProcesses || strings.EqualFold(process.Name, target) || target != "" && strings.EqualFold(process.Site, target)
	})
	if len(processes) == 0 {
		return nil, core.Errorf(core.KindInvalid, "no node or site is named %q: `shotfs dev status` lists them", target)
	}
	return processes, nil
}

// Status is the report of `shotfs dev status`.
type Status struct {
	Nodes []Process `json:"nodes"`
	emulator.Status
	StatusPage string `json:"status_page,omitempty"`
}

// GetStatus returns every process and, while the emulator runs, the links' counters and partitions.
func (c *Cluster) GetStatus(ctx context.Context) (status Status, err error) {
	status = Status{Nodes: c.ListProcesses(), Status: emulator.Status{Links: []emulator.LinkCounter{}}}
	for _, process := range filterProcesses(status.Nodes, func(process Process) bool { return process.State == StateRunning }) {
		switch process.Name {
		case emulatorName:
			status.Status, err = c.getEmulator().GetStatus(ctx)
		case monitorName:
			status.StatusPage = "http://" + process.Address + "/"
		}
	}
	return status, err
}

func (c *Cluster) getEmulator() emulator.Client {
	return emulator.Client{Address: c.formatAddress(controlPort)}
}
