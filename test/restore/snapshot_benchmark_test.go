package restore_test

import (
	"flag"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/proto/pb"
	"github.com/tallowmere/shotfs/test/harness"
)

const filesPerDirectory = 1000

var snapshotFileCount = flag.Int("snapshot-files", 1_000_000, "number of files in the large tree of BenchmarkSnapshot")

// createEmptyFiles fills directory with subdirectories of filesPerDirectory files, one record each.
func (w workspace) createEmptyFiles(directory string, fileCount int) {
	ctx, meta := w.t.Context(), w.connectClient("lon-mount-1").Meta()
	top, err := meta.ResolvePath(ctx, "/"+w.directory+"/"+directory, false)
	require.NoError(w.t, err)
	var creations errgroup.Group
	creations.SetLimit(4)
	for index := range fileCount / filesPerDirectory {
		creations.Go(func() error {
			lease, err := meta.AcquireLease(ctx, nil)
			if err != nil {
				return err
			}
			defer lease.End(ctx) //nolint:errcheck // Otherwise the lease expires.
			allocateInode := func() uint64 {
				id, _ := lease.AllocateInode() // The mutation refuses the ID zero.
				return uint64(id)
			}
			attributes := &pb.AttributeChange{Mode: new(uint32(0o755))}
			parent := &pb.CreateInode{
				Link: &pb.Link{Parent: top.Inode.GetId(), Name: fmt.Append(nil, index)}, Inode: allocateInode(), Type: pb.FileType_FILE_TYPE_DIRECTORY, Attributes: attributes,
			}
			if _, err := lease.Mutate(ctx, &pb.Mutation{Operation: &pb.Mutation_CreateInode{CreateInode: parent}}); err != nil {
				return err
			}
			batch := &pb.CreateEntries{}
			for frame := range filesPerDirectory {
				batch.Files = append(batch.Files, &pb.CommitFile{
					Link: &pb.Link{Parent: parent.Inode, Name: fmt.Appendf(nil, "beauty.%04d.exr", frame)}, Inode: allocateInode(),
					Mode: pb.CommitMode_COMMIT_MODE_EXCLUSIVE, Version: &pb.Version{Id: core.NewVersionID()}, InitialAttributes: attributes,
				})
			}
			_, err = lease.Mutate(ctx, &pb.Mutation{Durable: true, Operation: &pb.Mutation_CreateEntries{CreateEntries: batch}})
			return err
		})
	}
	require.NoError(w.t, creations.Wait())
}

// BenchmarkSnapshot logs the durations of the commands on trees of ten files and of a million, in each of which all six sites own a directory.
func BenchmarkSnapshot(b *testing.B) {
	topology := devcluster.NewSixSiteTopology()
	topology.MetaCount = 1
	w := newWorkspace(b, harness.StartCluster(b, devcluster.Options{Topology: topology}), "show")
	w.runScript("mkdir small large; cd small; seq 10 | xargs touch")
	for _, site := range topology.Sites {
		w.switchSite(site).runScript("mkdir small/" + site + " large/" + site)
	}
	w.createEmptyFiles("large", *snapshotFileCount/2)
	w.runScript("mkdir large/local")
	w.createEmptyFiles("large/local", *snapshotFileCount/2)
	harness.WaitUntil(b, func() (err error) {
		for _, site := range topology.Sites {
			if result := harness.RunCommand(b, w.NewCommand(b, "sync", w.GetPath(site))); result.ExitCode != 0 {
				err = fmt.Errorf("sync at %s: %s", site, result.Stderr)
			}
		}
		return err
	})
	logDurations := func(label string, count int, run func(name string)) {
		var durations []time.Duration
		for index := range count {
			startTime := time.Now()
			run(label + strconv.Itoa(index))
			durations = append(durations, time.Since(startTime).Round(time.Millisecond))
		}
		fmt.Println(label, durations)
	}
	remote := w.switchSite("mum")
	for b.Loop() {
		for _, tree := range []string{"small", "large"} {
			logDurations(tree+"-at-owner", 5, func(name string) { w.changeSnapshot("create", tree, name) })
			logDurations(tree+"-at-mum", 5, func(name string) { remote.changeSnapshot("create", tree, name) })
		}
		w.Run(b, "rm", w.getPath("large/0"))
		logDurations("du", 3, func(string) { w.Run(b, "du", w.getPath("large")) })
		logDurations("find", 1, func(string) {
			require.Equal(b, strconv.Itoa(*snapshotFileCount), strings.TrimSpace(remote.runAsUser("find large/.snapshots/large-at-owner0 -type f | wc -l").Stdout))
		})
		for _, directory := range []string{"large/1", "large/.snapshots/large-at-owner0/2"} {
			logDurations("cat-"+directory, 1, func(string) { w.runScript("cat " + directory + "/*") })
		}
		logDurations("restore", 1, func(string) { require.Len(b, w.restorePath("large/.snapshots/large-at-owner0/0"), 1+filesPerDirectory) })
		logDurations("delete", 5, func(name string) {
			w.changeSnapshot("delete", "large", strings.Replace(name, "delete", "large-at-owner", 1))
		})
		require.NoError(b, w.Partition(b.Context(), "mum", devcluster.Others))
		logDurations("half-during-cut", 3, func(name string) { w.changeSnapshot("create", "large/local", name) })
		logDurations("refusal-during-cut", 3, func(name string) { w.requireSnapshotRefusal(1, "site mum owns", "create", "large", name) })
	}
}
