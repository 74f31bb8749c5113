package main

import (
	"cmp"
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devtools/history"
)

const (
	targetLeader   = "leader"
	faultsFileName = "faults.json"
	slowFraction   = 0.2 // The share of the time for which a slowed process runs.
)

// fault happens at every site, unless it names one.
type fault struct {
	At      config.Duration `yaml:"at"`      // From the start of the load, at the first site.
	Stagger config.Duration `yaml:"stagger"` // From one site to the next.
	For     config.Duration `yaml:"for"`
	Every   config.Duration `yaml:"every"` // If set, it repeats, and a machine's mounts take turns.
	Action  string          `yaml:"action"`
	Target  string          `yaml:"target"` // A role, or targetLeader.
	Index   *int            `yaml:"index"`  // Of the machine within its site and role. Nil selects all.
	// Share, if set, selects that share of the machines of each site and role. It is rounded.
	Share float64 `yaml:"share"`
	// Site, if set, is the only site at which the fault happens.
	Site string `yaml:"site"`
}

// An action injects a fault, and returns once it has undone it after duration.
type action func(d *daemon, ctx context.Context, duration time.Duration) error

var actions = map[string]action{"pause": (*daemon).pauseFor, "slow": (*daemon).slowFor, "kill": (*daemon).killFor, "erase": (*daemon).eraseFor}

func (d *daemon) pauseFor(ctx context.Context, duration time.Duration) error {
	return errors.Join(d.command.Process.Signal(syscall.SIGSTOP), core.Sleep(ctx, duration), d.command.Process.Signal(syscall.SIGCONT))
}

func (d *daemon) slowFor(ctx context.Context, duration time.Duration) error {
	faultContext, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	return errors.Join(devcluster.ThrottleProcess(faultContext, d.command.Process, slowFraction), ctx.Err())
}

func (d *daemon) killFor(ctx context.Context, duration time.Duration) error {
	return errors.Join(d.kill(), core.Sleep(ctx, duration), d.start(ctx))
}

// eraseFor restarts the daemon with an empty disk.
func (d *daemon) eraseFor(ctx context.Context, duration time.Duration) error {
	return errors.Join(d.kill(), os.RemoveAll(d.dataDirectory), d.killFor(ctx, duration))
}

// isLeader relies on the site having a client.
func (m *machine) isLeader(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	leaseCount, err := devcluster.Process{MetricsAddress: m.getMetricsAddress()}.ReadMetric(ctx, "shotfs_meta_leases")
	return err == nil && leaseCount > 0
}

// runFault injects planned into the daemon at position, whenever that is its target.
func (r phaseRun) runFault(ctx context.Context, planned fault, position int) error {
	isCandidate := planned.Target == r.role || planned.Target == targetLeader && r.role == roleVoter
	isInShare := planned.Share == 0 || float64(r.index) < math.Round(planned.Share*float64(r.countHosts(r.site, r.role)))
	if !isCandidate || !isInShare || cmp.Or(planned.Site, r.site) != r.site || planned.Index != nil && *planned.Index != r.index {
		return nil
	}
	offset := planned.At + planned.Stagger*config.Duration(r.siteIndex)
	turnCount := len(r.daemons) * r.countHosts(r.site, r.role)
	offset += planned.Every * config.Duration(r.index*len(r.daemons)+position) / config.Duration(turnCount)
	for ; offset < r.Duration && sleepUntil(ctx, addDuration(r.loadTime, offset)) == nil; offset += cmp.Or(planned.Every, r.Duration) {
		if planned.Target == targetLeader && !r.isLeader(ctx) {
			continue
		}
		if err := r.injectFault(ctx, planned, r.daemons[position]); err != nil {
			return err
		}
	}
	return nil
}

// injectFault also records the fault's interval for the history check.
func (r phaseRun) injectFault(ctx context.Context, planned fault, target *daemon) error {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if target.command == nil {
		return errors.New(target.name + " did not restart after an earlier fault")
	}
	interval := history.Fault{Kind: planned.Action + "-" + planned.Target, Target: target.name, Start: time.Now()}
	if nodeRoles[r.role] == config.RoleMeta {
		interval.ElectingSite = r.site
	} else if index := r.getRecorderIndex(); index >= 0 {
		interval.Clients = []int{index}
	}
	err := actions[planned.Action](target, ctx, time.Duration(planned.For))
	interval.End = time.Now()
	path := r.getOutputPath(faultsFileName)
	return errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755), history.AppendFault(path, interval))
}
