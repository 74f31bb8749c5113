package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/test/harness"
)

func TestPackagesSeparateTheDevelopmentTools(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "dpkg-deb", "rpm")
	directory := t.TempDir()
	harness.RunProgram(t, "make", "-C", "../..", "dist", "VERSION=1.2.3~test", "DIST_DIRECTORY="+directory)
	findPackage := func(pattern string) string {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(t, err)
		require.Len(t, paths, 1, pattern)
		return paths[0]
	}
	for _, listing := range []string{
		harness.RunProgram(t, "dpkg-deb", "--contents", findPackage("shotfs_*.deb")),
		harness.RunProgram(t, "rpm", "--dbpath", t.TempDir(), "--query", "--list", "--package", findPackage("shotfs-1*.rpm")),
	} {
		for _, path := range []string{"/usr/bin/shotfs", "/usr/sbin/mount.shotfs", "/lib/systemd/system/shotfs-meta@.service", "/doc/shotfs/alerts.yaml"} {
			require.Contains(t, listing, path+"\n")
		}
	}
	binary := filepath.Join(directory, "shotfs")
	require.NotRegexp(t, "(?i)versity|azure|vault|kafka|ldap", harness.RunProgram(t, "go", "version", "-m", binary))
	require.Contains(t, harness.RunProgram(t, binary, "bench", "deliver", "--help"), "--frame-size")
	require.NoError(t, os.Remove(filepath.Join(directory, "shotfs-devtools")))
	require.Contains(t, harness.RunCommand(t, exec.Command(binary, "demo")).Stderr, "needs the package shotfs-devtools")
}
