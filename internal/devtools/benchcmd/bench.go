// Package benchcmd implements `shotfs bench`, with one file for each workload.
package benchcmd

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

// workloadConstructors has one element for each workload but deliver, added by its file's init function.
var workloadConstructors []func() *cobra.Command

// NewCommand returns `shotfs bench`. watchPath follows the change feed below a path inside a mount.
func NewCommand(watchPath bench.WatchFunc) *cobra.Command {
	group := console.NewGroupCommand("bench", "Run a benchmark on a dev cluster, a real cluster or plain directories", newBenchDeliverCommand(watchPath))
	for _, newWorkloadCommand := range workloadConstructors {
		group.AddCommand(newWorkloadCommand())
	}
	return group
}

// benchTargetFlags selects what a workload runs on.
type benchTargetFlags struct {
	topologyPath, clusterDirectory string
	mountCount                     uint16
	siteDirectories                []string
	cluster                        devcluster.Options // Of the temporary cluster, before the other flags apply.
}

func addBenchTargetFlags(command *cobra.Command) *benchTargetFlags {
	f := &benchTargetFlags{}
	command.Flags().StringVar(&f.topologyPath, "topology", "", "run on a temporary dev cluster under $TMPDIR with this topology `FILE` (default: three sites)")
	command.Flags().Uint16Var(&f.mountCount, "mounts", 1, "`NUMBER` of mounts per site of the temporary cluster")
	command.Flags().StringVar(&f.clusterDirectory, "dir", "", "run on the running dev cluster in `DIR`")
	command.Flags().StringArrayVar(&f.siteDirectories, "site", nil, "run on this `NAME=DIRECTORY`; repeat it for each site and client")
	command.Flags().StringVar(&f.cluster.ProductBinary, "binary", "", "run the temporary cluster's nodes and mounts with this other build's `FILE`")
	command.MarkFlagsMutuallyExclusive("binary", "dir", "site")
	command.MarkFlagsMutuallyExclusive("topology", "dir", "site")
	command.MarkFlagsMutuallyExclusive("mounts", "dir", "site")
	console.AddJSONFlag(command)
	return f
}

func (f *benchTargetFlags) setDefaultMountCount(command *cobra.Command, count uint16) {
	f.mountCount, command.Flags().Lookup("mounts").DefValue = count, strconv.Itoa(int(count))
}

// runOnTarget calls workload with the selected target. A temporary cluster is removed afterwards.
func (f *benchTargetFlags) runOnTarget(command *cobra.Command, workload func(bench.Target) error) error {
	var devCluster *devcluster.Cluster
	runOnSites := func(sites []bench.Site, err error) error {
		if err != nil {
			return err
		}
		target, err := bench.NewTarget(sites)
		if err != nil {
			return err
		}
		target.DevCluster = devCluster
		return workload(target)
	}
	if len(f.siteDirectories) > 0 {
		return runOnSites(parseSiteDirectories(f.siteDirectories))
	}
	return f.runOnDevCluster(command, func(cluster *devcluster.Cluster) error {
		devCluster = cluster
		return runOnSites(bench.ListDevSites(cluster))
	})
}

func (f *benchTargetFlags) runOnDevCluster(command *cobra.Command, workload func(*devcluster.Cluster) error) (err error) {
	if f.clusterDirectory != "" {
		cluster, err := devcluster.Open(devcluster.Options{Directory: f.clusterDirectory})
		if err != nil {
			return err
		}
		return workload(cluster)
	}
	options := f.cluster
	options.MountCount = int(f.mountCount)
	if f.topologyPath != "" {
		options.Topology, err = devcluster.LoadTopology(f.topologyPath)
		if err != nil {
			return err
		}
	}
	options.Directory, err = os.MkdirTemp("", "shotfs-bench-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(options.Directory)) }()
	progress := console.StartProgress(command, "Starting the cluster")
	cluster, err := devcluster.Up(command.Context(), options)
	progress.Stop()
	if err != nil {
		return err
	}
	return errors.Join(workload(cluster), cluster.Down(command.Context()))
}

func parseSiteDirectories(arguments []string) ([]bench.Site, error) {
	var sites []bench.Site
	for _, argument := range arguments {
		name, directory, _ := strings.Cut(argument, "=")
		if name == "" || directory == "" {
			return nil, core.Errorf(core.KindInvalid, "--site %q: expected NAME=DIRECTORY", argument)
		}
		index := slices.IndexFunc(sites, func(site bench.Site) bool { return strings.EqualFold(site.Name, name) })
		if index < 0 {
			index, sites = len(sites), append(sites, bench.Site{Name: name})
		}
		sites[index].Directories = append(sites[index].Directories, directory)
	}
	return sites, nil
}

// printCheckedReport prints report, and also returns the error of its CheckResults.
func printCheckedReport(command *cobra.Command, report bench.Report) error {
	return errors.Join(console.PrintReport(command, report, report.WriteText), report.CheckResults())
}
