package placement_test

import (
	"io/fs"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestRestrictedCallers(t *testing.T) {
	t.Parallel()
	topology := devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "van", "mum")
	topology.MetaCount, topology.VolumeCount = 1, 1
	shared := harness.StartCluster(t, devcluster.Options{Topology: topology})
	t.Run("subtree certificate", func(t *testing.T) { cluster{shared, t}.testSubtreeCertificate() })
	t.Run("read-only certificate", func(t *testing.T) { cluster{shared, t}.testReadOnlyCertificate() })
	t.Run("other user in the root", func(t *testing.T) { cluster{shared, t}.testStickyRoot() })
}

// restrictMount restarts the mount of site with a certificate that has restrictions, and returns its name.
func (c cluster) restrictMount(site string, restrictions ...string) string {
	name := site + "-mount-1"
	require.NoError(c.t, c.Stop(c.t.Context(), name))
	c.Run(c.t, append([]string{"cert", "issue", name, "--site", site}, restrictions...)...)
	require.NoError(c.t, c.Start(c.t.Context(), name))
	c.syncSite(site)
	return name
}

// runWithCertificate omits SHOTFS_CONFIG, with which a command uses the administrator's certificate.
func (c cluster) runWithCertificate(certificate string, arguments ...string) harness.Result {
	command := c.NewCommand(c.t, arguments...)
	command.Env = []string{"SHOTFS_CERTIFICATE=" + certificate}
	return harness.RunCommand(c.t, command)
}

func (c cluster) connectToNode(certificate, nodeName string) *grpc.ClientConn {
	endpoint, err := transport.OpenEndpoint(c.ConfigPath(), certificate)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, endpoint.Close()) })
	node, err := c.Config().FindNode(nodeName)
	require.NoError(c.t, err)
	connection, err := endpoint.GetConnection(node)
	require.NoError(c.t, err)
	return connection
}

func (c cluster) testSubtreeCertificate() {
	t := c.t
	c.writeFiles("lon", "shows/heron", smallSize)
	c.writeFiles("lon", "shows/kestrel/confined")
	require.NoError(t, os.Link(c.GetPath("lon", "shows/heron/0.exr"), c.GetPath("lon", "shows/kestrel/shared.exr")))
	c.applyPolicy(
		"name: heron-priority, match: /shows/heron/**, priority: high",
		`name: both-shows, match: "/shows/{heron,kestrel}/**", keep_versions: 7d`,
		"name: embargo, match: /shows/kestrel/confined/**, exclude_from: [van]",
	)
	certificate := c.restrictMount("van", "--subtree", "/shows/kestrel")

	status, err := pb.NewMetaClient(c.connectToNode(certificate, "van-meta-1")).GetStatus(t.Context(), &pb.MetaStatusRequest{})
	require.NoError(t, err)
	for source, output := range map[string]string{
		"policy show":   c.runWithCertificate(certificate, "policy", "show", "--config", c.ConfigPath()).Stdout,
		"policy status": c.runWithCertificate(certificate, "policy", "status", c.GetPath("van"), "--json").Stdout,
		"where":         c.runWithCertificate(certificate, "where", c.GetPath("van", "shared.exr")).Stdout,
		"GetStatus":     status.String(),
	} {
		require.Contains(t, output, "both-shows", source)
		require.NotContains(t, output, "heron", source)
	}
	c.writeFiles("van", "renders", frameSize)
	require.ErrorIs(t, os.WriteFile(c.GetPath("van", "confined/frame"), coretest.GenerateData(frameSize), 0o644), fs.ErrPermission)
}

func (c cluster) testReadOnlyCertificate() {
	t, ctx := c.t, c.t.Context()
	files := c.writeFiles("lon", "review", frameSize)
	certificate := c.restrictMount("mum", "--read-only")
	for _, flags := range [][]string{{"--pin", "1h"}, {"--pin", "0"}, {"--pin", "1h", "--site", "van"}} {
		result := c.runWithCertificate(certificate, append([]string{"prefetch", c.GetPath("mum", "review")}, flags...)...)
		require.Contains(t, result.Stderr, "is read-only", flags)
	}
	require.Zero(t, c.runWithCertificate(certificate, "prefetch", c.GetPath("mum", "review")).ExitCode)
	c.requireContents("mum", files)

	volume := pb.NewVolumeClient(c.connectToNode(certificate, "mum-volume-1"))
	save, err := volume.SaveChunk(ctx)
	require.NoError(t, err)
	pin, err := volume.ReadChunk(ctx, &pb.ReadChunkRequest{Prefetch: true, PinNanoseconds: int64(time.Hour)})
	require.NoError(t, err)
	for index, err := range []error{getError(save.Recv()), getError(pin.Recv()), getError(volume.DiscardChunks(ctx, &pb.DiscardChunksRequest{}))} {
		coretest.RequireKind(t, core.KindReadOnly, err, index)
	}
}

func (c cluster) testStickyRoot() {
	t := c.t
	root, err := os.Stat(c.GetPath("lon"))
	require.NoError(t, err)
	require.Equal(t, fs.ModeDir|fs.ModeSticky|0o777, root.Mode())
	if os.Geteuid() != 0 {
		return
	}
	runAsUser := func(uid uint32, program string) int {
		command := exec.CommandContext(t.Context(), program, c.GetPath("lon", "home"))
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
		return harness.RunCommand(t, command).ExitCode
	}
	require.Equal(t, []int{0, 1, 0}, []int{runAsUser(1001, "mkdir"), runAsUser(1002, "rmdir"), runAsUser(1001, "rmdir")})
}
