package filesystem_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/mount"
	"github.com/tallowmere/shotfs/test/harness"
)

// TestWithoutKernelFeature repeats the tests that depend on the kernel through a mount that lacks
// every optional feature, and a selection of them through one mount for each missing feature.
func TestWithoutKernelFeature(t *testing.T) {
	otherTests := []workspaceTest{
		testSizeChange, testMountSeesItsUncommittedWrites, testLastCloseWinsWhole,
		testLockMovesDescriptorToCurrentVersion, testUnlockCommits, testWritersOnOneMountShareFile,
		testXattrs, testSparseFile, testSpecialFiles, testWriteClearsSetuid, testACLInheritance, testACLEnforcement,
	}
	selectedCloseTests := []workspaceTest{
		testShellRedirect, testKilledWriter, testKilledChildThatOverwrote, testKilledAppender, testOverlappingRedirects,
		testSharedMapping, testSharedMappingOfAppender, testReadableAppendersKeepEveryLine,
	}
	featuresByName := map[string]string{"all": strings.Join(mount.ListOptionalFeatures(), ",")}
	for _, feature := range mount.ListOptionalFeatures() {
		featuresByName[strings.ReplaceAll(feature, "_", "-")] = feature // It becomes the name of a certificate.
	}
	cluster := harness.StartCluster(t, newClusterOptions())
	for name, features := range featuresByName {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			root := createWorkspace(t, cluster)
			root.a = startRestrictedMount(t, root, "env "+mount.DisabledFeaturesVariable+"="+features+` "$@"`).directory
			require.NoError(t, os.Chmod(filepath.Dir(string(root.a)), 0o755)) // Some tests run as other users.
			tests := selectedCloseTests
			if name == "all" {
				tests = slices.Concat(closeTests, lastCloseTests)
			}
			for _, test := range slices.Concat(tests, otherTests) {
				name := getTestName(test)
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					test(t, root.createChild(t, name))
				})
			}
		})
	}
}
