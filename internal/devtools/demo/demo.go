// Package demo delivers and re-renders a shot across a temporary three-site dev cluster.
package demo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tallowmere/shotfs/client"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/mount/mountpoint"
)

// Observer receives the demo's progress and results.
type Observer interface {
	// StartStep begins a step. The returned function may be called concurrently.
	StartStep(description string) (reportProgress func(completed, total int))
	ReportCluster(ClusterReport)
	ReportDelivery(DeliveryReport)
}

// ClusterReport describes the started cluster.
type ClusterReport struct {
	Sites        []string `json:"sites"`
	ProcessCount int      `json:"process_count"`
	StartSeconds float64  `json:"start_seconds"`
	// MountError is why the demo uses the Go client. It is empty with kernel mounts.
	MountError string `json:"mount_error,omitempty"`
}

// Run runs the demo. Whatever the outcome, it leaves no process, mount or file behind.
func Run(ctx context.Context, observer Observer) (err error) {
	observer.StartStep("Starting three sites")
	startTime := time.Now()
	directory, err := os.MkdirTemp("", "shotfs-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	cluster, err := devcluster.Up(ctx, devcluster.Options{Directory: directory, MountCount: devcluster.NoMounts})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Down(ctx)) }()

	var report ClusterReport
	if mounted, err := addMounts(ctx, directory); err == nil {
		cluster = mounted
	} else {
		report.MountError = err.Error()
	}
	job := shot{observer: observer, checksumByPath: map[string]string{}}
	for _, configuredSite := range cluster.Config().Sites {
		name := configuredSite.Name
		var files fileSystem = kernelMount(cluster.GetMountPoint(name, 1))
		if report.MountError != "" {
			files, err = client.Connect(ctx, client.Options{ConfigPath: cluster.ConfigPath(), Site: name})
			if err != nil {
				return fmt.Errorf("connect to %s: %w", name, err)
			}
		}
		defer files.Close()
		link := cluster.Config().GetLink(cluster.Config().Sites[0].ID.Location(), configuredSite.ID.Location())
		job.sites = append(job.sites, site{name: name, files: files, roundTrip: time.Duration(link.RoundTrip)})
		report.Sites = append(report.Sites, name)
	}
	report.ProcessCount, report.StartSeconds = len(cluster.ListProcesses()), time.Since(startTime).Seconds()
	observer.ReportCluster(report)

	if err := job.deliverVersion(ctx, 1, frameCount); err != nil {
		return err
	}
	return job.deliverVersion(ctx, 2, rerenderedFrameCount)
}

func addMounts(ctx context.Context, directory string) (*devcluster.Cluster, error) {
	if err := mountpoint.CheckAvailable(); err != nil {
		return nil, err
	}
	return devcluster.Up(ctx, devcluster.Options{Directory: directory, MountCount: 1})
}
