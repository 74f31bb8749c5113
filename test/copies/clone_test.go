// Package copies_test checks copies inside the file system on dev clusters with kernel mounts.
package copies_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/test/harness"
)

var frameSizes = []int{200_000, 9_000_000}

// moveContents returns files as they appear in directory.
func moveContents(files harness.Contents, directory string) harness.Contents {
	moved := harness.Contents{}
	for filePath, data := range files {
		moved[path.Join(directory, path.Base(filePath))] = data
	}
	return moved
}

func requireContents(t *testing.T, cluster *harness.Cluster, site, directory string, files harness.Contents) {
	t.Helper()
	cluster.Run(t, "sync", cluster.GetPath(site, directory))
	require.NoError(t, cluster.CheckContents(site, moveContents(files, directory)))
}

// countChunkTraffic returns the chunk bytes that all volumes have moved over the WAN.
func countChunkTraffic(t *testing.T, cluster *harness.Cluster) (byteCount uint64) {
	t.Helper()
	endpoint, err := cluster.OpenAdminEndpoint()
	require.NoError(t, err)
	defer endpoint.Close()
	for _, site := range cluster.Config().Sites {
		volumes := volumeclient.New(endpoint, site.ID)
		var statuses []volumeclient.NodeStatus
		harness.WaitUntil(t, func() error {
			statuses = volumes.GetStatus(t.Context())
			for _, status := range statuses {
				if status.Err != nil {
					return status.Err
				}
			}
			return nil
		})
		volumes.Close()
		for _, status := range statuses {
			for _, link := range status.Status.GetLinks() {
				byteCount += link.GetSentBytes() + link.GetReceivedBytes()
			}
		}
	}
	return byteCount
}

func TestClones(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "python3", "rsync")
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.Run(t, "policy", "apply", harness.WritePolicy(t,
		"match: /**, keep_versions: 0", "match: /pair/**, place_on: [lon, van]", "match: /everywhere/**, place_on: [lon, van, mum]",
		"match: /bucket/**, confine_to: [lon, bucket]", "match: /confined/**, confine_to: [lon, mum]", "match: /scratch/**, durability: site"))
	saveSource := func(t *testing.T, directory string) harness.Contents {
		t.Helper()
		files := cluster.WriteFiles(t, "lon", directory, frameSizes...)
		cluster.Run(t, "wait", cluster.GetPath("lon", directory))
		return files
	}

	for index, test := range []struct {
		name, site, tree string
		arguments        []string
	}{
		{"cp", "lon", "pair", []string{"cp", "-r"}},
		{"Python", "lon", "pair", []string{"python3", "-c", "import shutil, sys; shutil.copytree(*sys.argv[1:])"}},
		{"rsync", "van", "pair", []string{"rsync", "-a"}},
		{"ThirdSite", "mum", "pair", []string{cluster.Binary(), "cp"}},
		{"Bucket", "lon", "bucket", []string{cluster.Binary(), "cp"}},
	} {
		t.Run("MovesNoBytes/"+test.name, func(t *testing.T) {
			source, destination := fmt.Sprint(test.tree, "/source", index), fmt.Sprint(test.tree, "/copy", index)
			files := saveSource(t, source)
			cluster.Run(t, "sync", cluster.GetPath(test.site, source))
			initialTraffic := countChunkTraffic(t, cluster)
			harness.RunProgram(t, test.arguments[0], append(test.arguments[1:], cluster.GetPath(test.site, source)+"/", cluster.GetPath(test.site, destination))...)
			cluster.Run(t, "wait", cluster.GetPath(test.site, destination))
			requireContents(t, cluster, "lon", destination, files)
			require.Equal(t, initialTraffic, countChunkTraffic(t, cluster))
			cluster.Run(t, "fsck", cluster.GetPath("lon", destination))
		})
	}

	t.Run("FollowsTheDestinationsRules", func(t *testing.T) {
		files := saveSource(t, "scratch/source")
		for _, pair := range [][2]string{{"scratch/source", "scratch/copy"}, {"scratch/copy", "everywhere"}, {"everywhere", "confined"}} {
			cluster.Run(t, "cp", cluster.GetPath("lon", pair[0]), cluster.GetPath("lon", pair[1]))
		}
		cluster.Run(t, "sync", cluster.GetPath("van", "confined"))
		result := harness.RunCommand(t, cluster.NewCommand(t, "cp", cluster.GetPath("van", "confined"), cluster.GetPath("van", "leak")))
		require.Equal(t, 1, result.ExitCode)
		require.Contains(t, result.Stderr, "a residency rule excludes")

		cluster.Run(t, "rm", cluster.GetPath("lon", "scratch"))
		cluster.Run(t, "rm", cluster.GetPath("lon", "everywhere"))
		harness.WaitUntil(t, func() error {
			if matches := cluster.SearchDisks(t, files, "van"); len(matches) > 0 {
				return fmt.Errorf("van still has the bytes of the removed source: %v", matches)
			}
			return nil
		})
		requireContents(t, cluster, "mum", "confined", files)
		cluster.Run(t, "fsck", cluster.GetPath("lon", "confined"))
	})

	t.Run("RangesMatchLocalFiles", func(t *testing.T) { checkRandomRanges(t, cluster) })

	t.Run("SurvivesTheLossOfItsSite", func(t *testing.T) {
		files := saveSource(t, "pair/last")
		cluster.Run(t, "cp", cluster.GetPath("lon", "pair/last"), cluster.GetPath("lon", "published"))
		require.NoError(t, cluster.Kill(t.Context(), "lon"))
		harness.WaitUntil(t, func() error { return cluster.CheckContents("mum", moveContents(files, "published")) })
	})
}

// checkRandomRanges applies the same calls to a pair of files in a mount and to a pair in a local directory.
func checkRandomRanges(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	require.NoError(t, os.Mkdir(cluster.GetPath("lon", "ranges"), 0o755))
	localDirectory, data := t.TempDir(), coretest.GenerateData(core.MaxChunkSize+100_000)
	for _, directory := range []string{localDirectory, cluster.GetPath("lon", "ranges")} {
		source, err := os.Create(filepath.Join(directory, "source"))
		require.NoError(t, err)
		for _, offset := range []int64{0, 3 * core.MaxChunkSize} {
			_, err = source.WriteAt(data[offset/core.MaxChunkSize:], offset)
			require.NoError(t, err)
		}
		require.NoError(t, source.Close())
		for seed := range uint64(rangeSeedCount) {
			applyRandomCalls(t, directory, seed)
		}
	}
	cluster.Run(t, "sync", cluster.GetPath("van", "ranges"))
	for seed := range rangeSeedCount {
		expected, err := os.ReadFile(filepath.Join(localDirectory, fmt.Sprint("seed", seed)))
		require.NoError(t, err)
		for _, site := range []string{"lon", "van"} {
			require.NoError(t, cluster.CheckContents(site, harness.Contents{fmt.Sprint("ranges/seed", seed): expected}))
		}
	}
}

const rangeSeedCount = 6

func applyRandomCalls(t *testing.T, directory string, seed uint64) {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 0))
	chooseOffset := func() int64 { return random.Int64N(4)*core.MaxChunkSize + []int64{0, 0, 1, 70_000}[random.IntN(4)] }
	source, err := os.Open(filepath.Join(directory, "source"))
	require.NoError(t, err)
	destination, err := os.Create(filepath.Join(directory, fmt.Sprint("seed", seed)))
	require.NoError(t, err)
	for range 8 {
		switch offset := chooseOffset(); random.IntN(7) {
		case 0:
			_, err = destination.WriteAt(bytes.Repeat([]byte{1}, 5000), offset)
		case 1:
			err = destination.Truncate(offset)
		case 2:
			err = destination.Sync()
		default:
			sourceOffset, end := chooseOffset(), offset+chooseOffset()
			for count := 1; count > 0 && err == nil; {
				count, err = unix.CopyFileRange(int(source.Fd()), &sourceOffset, int(destination.Fd()), &offset, int(end-offset), 0)
			}
		}
		require.NoError(t, err, "seed %d", seed)
	}
	require.NoError(t, source.Close())
	require.NoError(t, destination.Close())
}
