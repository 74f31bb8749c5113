package pipeline

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/test/harness"
)

// startSamba serves sharedDirectory on loopback with examples/smb.conf. It returns
// smbclient's arguments, which the text of a command completes.
func startSamba(t *testing.T, sharedDirectory string) []string {
	share, err := os.ReadFile("../../examples/smb.conf")
	require.NoError(t, err)
	account, err := user.Current()
	require.NoError(t, err)
	directory, host, port := t.TempDir(), transport.ChooseLoopbackHost(), strconv.Itoa(transport.FirstLoopbackPort)

	var settings bytes.Buffer
	fmt.Fprintf(&settings, "[global]\ninterfaces = %s/8\nbind interfaces only = yes\nsmb ports = %s\ndisable netbios = yes\n", host, port)
	fmt.Fprintf(&settings, "load printers = no\nmap to guest = Bad User\nguest ok = yes\nguest account = %s\n", account.Username)
	for _, key := range []string{"private dir", "lock directory", "state directory", "cache directory", "pid directory", "ncalrpc dir"} {
		fmt.Fprintf(&settings, "%s = %s\n", key, directory)
	}
	settings.WriteString(strings.Replace(string(share), "path = /studio", "path = "+sharedDirectory, 1))
	configPath := filepath.Join(directory, "smb.conf")
	require.NoError(t, os.WriteFile(configPath, settings.Bytes(), 0o600))

	server := exec.Command("smbd", "--foreground", "--configfile="+configPath, "--log-basename="+directory)
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = syscall.Kill(-server.Process.Pid, syscall.SIGKILL) // smbd leads its own process group.
		_ = server.Wait()
	})
	arguments := []string{"//" + host + "/studio", "--port=" + port, "--configfile=" + configPath, "--no-pass", "--command"}
	harness.WaitUntil(t, func() error { return exec.Command("smbclient", append(arguments, "ls")...).Run() })
	return arguments
}

func TestSambaServesAMount(t *testing.T) {
	harness.RequirePrograms(t, "smbd", "smbclient")
	cluster := harness.StartCluster(t, devcluster.Options{})
	arguments := startSamba(t, cluster.GetPath("lon"))
	runClient := func(command string) string { return harness.RunProgram(t, "smbclient", append(arguments, command)...) }
	writeRandomFile := func(path string) {
		content := coretest.GenerateData(5 << 20)
		require.NoError(t, os.WriteFile(path, content, 0o644))
	}
	localPath, remotePath := filepath.Join(t.TempDir(), "frame"), cluster.GetPath("van", "sh010", "frame 1001.exr")

	writeRandomFile(localPath)
	runClient("mkdir sh010; cd sh010; put " + localPath + ` frame.tmp; rename frame.tmp "frame 1001.exr"`)
	cluster.Run(t, "sync", cluster.GetPath("van"))
	harness.RunProgram(t, "cmp", localPath, remotePath)

	for range 2 { // The second re-render replaces a version that the gateway has read.
		writeRandomFile(remotePath)
		runClient(`get "sh010/frame 1001.exr" ` + localPath)
		harness.RunProgram(t, "cmp", localPath, remotePath)
	}

	require.Contains(t, runClient("ls sh010/*"), "frame 1001.exr")
	runClient("deltree sh010")
	cluster.Run(t, "sync", cluster.GetPath("van"))
	require.NoDirExists(t, cluster.GetPath("van", "sh010"))
}
