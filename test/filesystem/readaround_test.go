package filesystem_test

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/test/harness"
)

func TestRandomFaultsInARemoteFileFetchOnlyTheirBlocks(t *testing.T) {
	const mebibyteCount, faultCount, pageSize = 40, 8, 4096
	cluster := harness.StartCluster(t, newClusterOptions())
	cluster.Run(t, "policy", "apply", harness.WritePolicy(t, "match: /*/**, durability: site"))
	w, content := createWorkspace(t, cluster), generateContent(mebibyteCount<<20)
	w.a.writeFile(t, "volume.vdb", content)
	w.remote.syncSite(t)
	mapping, err := unix.Mmap(int(w.remote.openFile(t, "volume.vdb", os.O_RDONLY).Fd()), 0, len(content), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()

	random := rand.New(rand.NewPCG(1, 1))
	for _, index := range random.Perm(faultCount) {
		offset := (4*index+2)<<20 + (1+random.IntN(100))*pageSize
		require.True(t, content[offset:offset+pageSize] == string(mapping[offset:offset+pageSize]), "the page at offset %d differs", offset)
	}
	processes, err := cluster.FindProcesses("van-mount-1")
	require.NoError(t, err)
	byteCount, err := processes[0].ReadMetric(t.Context(), `shotfs_client_loaded_bytes_total{source="network"}`)
	require.NoError(t, err)
	require.Positive(t, byteCount)
	require.Less(t, byteCount, float64(faultCount<<20/2), "each read-around has 1 MiB")

	w.remote.requireContent(t, "volume.vdb", content) // The kernel has the pages of the declined requests, without their bytes.
	require.True(t, content == string(mapping), "the mapping differs")
}
