package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/devtools/history/workload"
)

// recorderLeadTime keeps the first instant of a recording, in which all its activities start, out of the measured load.
const recorderLeadTime = 5 * time.Second

// machine is one host's part in a run.
type machine struct {
	*plan
	host

	outputDirectory string
	daemons         []*daemon
	sampler         *sampler
}

// taskGroup runs every task to its end, and collects their errors.
type taskGroup struct {
	running sync.WaitGroup
	mutex   sync.Mutex
	err     error
}

func (g *taskGroup) startTask(name string, task func() error) {
	g.running.Go(func() {
		if err := task(); err != nil {
			slog.Error("a task failed", "task", name, "error", err)
			g.mutex.Lock()
			defer g.mutex.Unlock()
			g.err = errors.Join(g.err, fmt.Errorf("%s: %w", name, err))
		}
	})
}

func (g *taskGroup) waitForTasks() error {
	g.running.Wait()
	return g.err
}

// runMachine returns at a client once its last audit has ended. A server runs until ctx ends, so no audit is cut short.
func (p *plan) runMachine(ctx context.Context, address string, startTime time.Time, outputDirectory string) (err error) {
	index := slices.IndexFunc(p.inventory, func(candidate host) bool { return candidate.address == address })
	if index < 0 {
		return fmt.Errorf("the inventory lacks host %q", address)
	}
	m := &machine{plan: p, host: p.inventory[index], outputDirectory: outputDirectory}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	if m.sampler, err = startSampler(address, filepath.Join(outputDirectory, samplesFileName)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.sampler.stop()) }()
	if !m.isServer() {
		if err := m.waitForSite(ctx); err != nil {
			return err
		}
	}
	m.daemons = m.listDaemons()
	for _, started := range m.daemons {
		defer func() { err = errors.Join(err, started.kill()) }()
		if err := started.start(ctx); err != nil {
			return err
		}
	}
	var tasks taskGroup
	runs := m.schedulePhases(startTime)
	if m.isFirstClient() && m.siteIndex == 0 && (!p.IsMainJobOnly || p.Policy != "") {
		tasks.startTask("policy", func() error { return m.applyPolicy(ctx, runs) })
	}
	for _, run := range runs {
		if sleepUntil(ctx, addDuration(run.loadTime, -run.Setup)) == nil {
			run.startTasks(ctx, &tasks)
		}
	}
	err = tasks.waitForTasks()
	slog.Info("all phases have ended")
	if m.isServer() {
		<-ctx.Done()
	}
	return err
}

func (m *machine) schedulePhases(startTime time.Time) (runs []phaseRun) {
	for _, current := range m.Phases {
		runs = append(runs, phaseRun{m, current, addDuration(startTime, current.Setup)})
		startTime = addDuration(startTime, current.Setup+current.Duration+current.Audit)
	}
	return runs
}

func (m *machine) isServer() bool { return nodeRoles[m.role] != "" }

func (m *machine) isFirstClient() bool { return m.role == roleClient && m.index == 0 }

func (m *machine) listDaemons() (daemons []*daemon) {
	newDaemon := func(name string, arguments ...string) *daemon {
		return &daemon{machine: m, name: name, arguments: arguments, dataDirectory: filepath.Join(m.DataDirectory, name)}
	}
	if m.isServer() {
		return []*daemon{newDaemon(m.getName(), string(nodeRoles[m.role]), "--name", m.getName())}
	}
	for index := range map[string]int{roleClient: m.ClientMountCount, roleFaulty: 1, roleViewer: m.ViewerMountCount}[m.role] {
		mount := newDaemon(fmt.Sprintf("%s-mount-%d", m.getName(), index), "mount", "--name", formatCertificateName(m.site), "--cache-size", "1GB")
		mount.mountPoint = mount.dataDirectory + "-root"
		mount.arguments = append(mount.arguments, "--cache-dir", mount.dataDirectory, mount.mountPoint)
		if m.FanoutPort != 0 {
			mount.arguments = append(mount.arguments, "--fanout-port", fmt.Sprint(int(m.FanoutPort)+index))
		}
		if index == 0 {
			mount.arguments = append(mount.arguments, "--metrics-address", m.getMetricsAddress())
		}
		daemons = append(daemons, mount)
	}
	return daemons
}

func (m *machine) applyPolicy(ctx context.Context, runs []phaseRun) error {
	path := filepath.Join(m.outputDirectory, "policy.yaml")
	rules := cmp.Or(m.Policy, strings.ReplaceAll(workload.Policy, config.BucketName, m.site)) // The cluster has no bucket.
	for _, run := range runs {
		rules = strings.ReplaceAll(rules, "${"+run.Name+"}", bench.FormatRunDirectory(uint64(run.loadTime.Unix())))
	}
	if err := os.WriteFile(path, []byte(rules), 0o644); err != nil {
		return err
	}
	return waitUntil(ctx, func() error { return m.runShotfs(ctx, "policy", "policy", "apply", path) })
}

// phaseRun is one phase on one machine.
type phaseRun struct {
	*machine
	phase

	loadTime time.Time
}

func (r phaseRun) startTasks(ctx context.Context, tasks *taskGroup) {
	startTask := func(name string, task func() error) { tasks.startTask(r.Name+" "+name, task) }
	if r.role == roleVolume && r.TCPDuration > 0 {
		startTask("tcp", func() error { return r.measureTCP(ctx) })
	}
	if r.Duration == 0 {
		return
	}
	startTask("metrics", func() error { return r.storeMetrics(ctx) })
	if r.role == roleVoter {
		startTask("backlog", func() error { return r.storeBacklog(ctx) })
	}
	if r.index < r.ProfiledCount {
		startTask("profile", func() error { return r.storeProfiles(ctx) })
	}
	if r.role == roleClient {
		startTask("deliver", func() error { return r.runWorker(ctx, "deliver", "deliver", r.DeliverFlags) })
	}
	if r.role == roleClient && r.BackgroundFlags != "" {
		flags := fmt.Sprint("--start ", r.loadTime.Unix()-1, " ", r.BackgroundFlags) // The start time names a run's directory.
		startTask(backgroundName, func() error { return r.runWorker(ctx, "deliver", backgroundName, flags) })
	}
	if r.role == roleClient && !r.IsMainJobOnly {
		flags := fmt.Sprint("--name ", formatCertificateName(r.site), " ", r.ClientsFlags, " ", r.ClientsFlagsAt[r.site])
		startTask("clients", func() error { return r.runWorker(ctx, "clients", r.getClientsOutputName(r.site), flags) })
	}
	if r.isFirstClient() && !r.IsMainJobOnly {
		startTask("scenes", func() error { return r.saveScenes(ctx) })
		startTask("audit", func() error { return r.auditHistory(ctx) })
	}
	if r.getRecorderIndex() >= 0 {
		startTask("record", func() error { return r.recordHistory(ctx) })
	}
	for position, target := range r.daemons {
		if r.role == roleViewer && !r.IsMainJobOnly {
			startTask("view", func() error { return r.viewScenes(ctx, target.mountPoint) })
		}
		for _, planned := range r.Faults {
			startTask(planned.Action, func() error { return r.runFault(ctx, planned, position) })
		}
	}
}

// getClientsOutputName keeps the results of a site with its own flags apart.
func (p phase) getClientsOutputName(site string) string {
	if p.ClientsFlagsAt[site] != "" {
		return "clients-" + site
	}
	return "clients"
}

func (r phaseRun) getOutputPath(name string) string {
	return filepath.Join(r.outputDirectory, r.Name, name)
}

// writeOutput stores a file among the phase's outputs.
func (r phaseRun) writeOutput(name string, content []byte) error {
	path := r.getOutputPath(name)
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644))
}

func (r phaseRun) getEndTime() time.Time { return addDuration(r.loadTime, r.Duration) }

func (r phaseRun) runWorker(ctx context.Context, workloadName, outputName, flags string) error {
	arguments := []string{
		"bench", workloadName, "--start", fmt.Sprint(r.loadTime.Unix()), "--duration", time.Duration(r.Duration).String(),
		"--worker", fmt.Sprint(r.index), "--workers", fmt.Sprint(r.countHosts(r.site, roleClient)), "--output", r.getOutputPath(outputName),
	}
	for _, mount := range r.daemons {
		arguments = append(arguments, "--site", r.site+"="+mount.mountPoint)
	}
	return r.runShotfs(ctx, outputName, append(arguments, strings.Fields(flags)...)...)
}

// getRecorderIndex returns -1 if the machine records no history.
func (m *machine) getRecorderIndex() int { return slices.Index(m.listRecorders(), m.host) }

func (r phaseRun) runHistoryCommand(ctx context.Context, verb string, flags ...string) error {
	return r.runShotfs(ctx, verb, append([]string{
		"bench", "faults", verb, r.daemons[0].mountPoint, "--site", r.site, "--start", fmt.Sprint(r.loadTime.Add(-recorderLeadTime).Unix()),
		"--worker", fmt.Sprint(r.getRecorderIndex()), "--output", r.getOutputPath("history"),
	}, flags...)...)
}

// getMarkerDirectory returns the directory in which each recorder creates an entry once it has stopped.
func (r phaseRun) getMarkerDirectory() string {
	return filepath.Join(r.daemons[0].mountPoint, fmt.Sprint("recorded-", r.loadTime.Unix()))
}

func (r phaseRun) recordHistory(ctx context.Context) error {
	err := r.runHistoryCommand(ctx, "record", "--workers", fmt.Sprint(len(r.listRecorders())), "--load", fmt.Sprint(r.RecorderLoad),
		"--duration", (time.Duration(r.Duration) + recorderLeadTime).String())
	return errors.Join(err, waitUntil(ctx, func() error { return os.MkdirAll(filepath.Join(r.getMarkerDirectory(), r.getName()), 0o755) }))
}

func (r phaseRun) auditHistory(ctx context.Context) error {
	if err := sleepUntil(ctx, r.getEndTime()); err != nil {
		return err
	}
	if err := waitUntil(ctx, func() error {
		if markers, err := os.ReadDir(r.getMarkerDirectory()); len(markers) < len(r.listRecorders()) {
			return errors.Join(fmt.Errorf("%d of %d recorders have stopped", len(markers), len(r.listRecorders())), err)
		}
		return nil
	}); err != nil {
		return err
	}
	defer func() { slog.Info("the audit has ended", "phase", r.Name, "since_load", time.Since(r.getEndTime())) }()
	return r.runHistoryCommand(ctx, "audit")
}
