// Package cases_test runs the reproduction script of each bug, fixed or open. README.md describes the scripts.
package cases_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/test/harness"
)

const (
	scriptTimeout = 10 * time.Minute
	// cleanupTimeout is the time in which an interrupted script stops its cluster.
	cleanupTimeout = time.Minute
)

var (
	expectedFailurePattern = regexp.MustCompile(`(?m)^# Expected to fail\.$`)
	variantPattern         = regexp.MustCompile(`(?m)^# Variant: (.+)$`)
	knownIssuePattern      = regexp.MustCompile(`\(test/cases/scripts/(\w+)\.py\)`)
)

// script is one run of a file in scripts/.
type script struct {
	name             string
	arguments        []string
	isExpectedToFail bool
	needsRelease     bool
}

func (s script) String() string { return strings.Join(append([]string{s.name}, s.arguments...), " ") }

func listScripts(t *testing.T) (scripts []script) {
	paths, err := filepath.Glob("scripts/*.py")
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		source := string(content)
		if !strings.HasPrefix(source, "#!") { // A module of helpers.
			continue
		}
		listed := script{
			name:             strings.TrimSuffix(filepath.Base(path), ".py"),
			isExpectedToFail: expectedFailurePattern.MatchString(source),
			needsRelease:     strings.Contains(source, "RELEASE_BINARY"),
		}
		scripts = append(scripts, listed)
		for _, match := range variantPattern.FindAllStringSubmatch(source, -1) {
			listed.arguments = strings.Fields(match[1])
			scripts = append(scripts, listed)
		}
	}
	require.NotEmpty(t, scripts)
	return scripts
}

// copyBinary returns a copy that every user can run.
func copyBinary(t *testing.T, binary string) string {
	destination := filepath.Join(harness.CreateClusterDirectory(t), "shotfs")
	harness.RunProgram(t, "install", binary, destination)
	return destination
}

// runScript returns the exit code and the output of s.
func runScript(t *testing.T, s script, binary string) (exitCode int, output string) {
	sourceDirectory, err := filepath.Abs("../..")
	require.NoError(t, err)
	path, err := filepath.Abs(filepath.Join("scripts", s.name+".py"))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "python3", append([]string{"-B", path}, s.arguments...)...)
	command.Dir = harness.CreateClusterDirectory(t)
	command.Env = append(os.Environ(), "SHOTFS="+binary, "SHOTFS_SOURCE="+sourceDirectory, "SHOTFS_HARNESS_DIRECTORY="+command.Dir)
	if s.needsRelease {
		command.Env = append(command.Env, "SHOTFS_RELEASE="+copyBinary(t, harness.Version2Release.BuildBinary(t)),
			"SHOTFS_VERSION4_RELEASE="+copyBinary(t, harness.Version4Release.BuildBinary(t)),
			"SHOTFS_VERSION3_RELEASE="+copyBinary(t, harness.Version3Release.BuildBinary(t)))
	}
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(os.Interrupt) }, cleanupTimeout
	logFile, err := os.Create(filepath.Join(command.Dir, "output")) // A pipe would stay open in the script's descendants.
	require.NoError(t, err)
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	require.NoError(t, command.Start())
	_ = command.Wait() // The exit code reports the failure.
	content, err := os.ReadFile(logFile.Name())
	require.NoError(t, err)
	return command.ProcessState.ExitCode(), string(content)
}

// summary has the names of the scripts by their result.
type summary struct {
	mutex         sync.Mutex
	namesByResult map[string][]string
}

const (
	resultPass            = "passed"
	resultFailure         = "failed"
	resultExpectedFailure = "failed as expected"
	resultUnexpectedPass  = "passed unexpectedly"
	resultScriptError     = "were expected to show a bug, but had a script error"
)

func classifyResult(s script, exitCode int, output string) string {
	switch {
	case !s.isExpectedToFail && exitCode == 0:
		return resultPass
	case !s.isExpectedToFail:
		return resultFailure
	case exitCode == 0:
		return resultUnexpectedPass
	case exitCode == 1 && strings.Contains(output, "BROKEN:"):
		return resultExpectedFailure
	}
	return resultScriptError
}

func (s *summary) addResult(result, name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.namesByResult[result] = append(s.namesByResult[result], name)
}

func (s *summary) printCounts() {
	for _, result := range slices.Sorted(maps.Keys(s.namesByResult)) {
		names := s.namesByResult[result]
		fmt.Printf("%d scripts %s\n", len(names), result)
		if result != resultPass && result != resultExpectedFailure {
			slices.Sort(names)
			fmt.Printf("\t%s\n", strings.Join(names, "\n\t"))
		}
	}
}

// sortScripts puts those of long_scripts.txt first, so that none of them runs alone at the end.
// The others follow in a fixed order that separates similar names, whose loads are similar too.
func sortScripts(t *testing.T, scripts []script) {
	content, err := os.ReadFile("long_scripts.txt")
	require.NoError(t, err)
	longNames := strings.Fields(string(content))
	slices.Reverse(longNames)
	slices.SortFunc(scripts, func(a, b script) int {
		return cmp.Or(slices.Index(longNames, b.name)-slices.Index(longNames, a.name),
			cmp.Compare(crc32.ChecksumIEEE([]byte(a.String())), crc32.ChecksumIEEE([]byte(b.String()))))
	})
}

func TestScriptsOfOpenBugs(t *testing.T) { runScripts(t, true) }

func TestScriptsOfFixedBugs(t *testing.T) { runScripts(t, false) }

func runScripts(t *testing.T, isExpectedToFail bool) {
	harness.RequireFUSE(t)
	harness.RequireRoot(t)
	harness.RequirePrograms(t, "python3", "smbd", "smbclient")
	binary, results := copyBinary(t, harness.BuildBinary(t)), &summary{namesByResult: map[string][]string{}}
	t.Cleanup(results.printCounts)
	scripts := slices.DeleteFunc(listScripts(t), func(s script) bool { return s.isExpectedToFail != isExpectedToFail })
	sortScripts(t, scripts)
	var group errgroup.Group // t.Parallel would not keep the order.
	group.SetLimit(flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int))
	for _, s := range scripts {
		group.Go(func() error {
			t.Run(s.String(), func(t *testing.T) {
				exitCode, output := runScript(t, s, binary)
				result := classifyResult(s, exitCode, output)
				results.addResult(result, s.String())
				t.Logf("%s, with exit code %d:\n%s", result, exitCode, output)
				require.NotEqual(t, resultFailure, result)
			})
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestKnownIssuesListExactlyTheExpectedFailures(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	listed, expected := map[string]bool{}, map[string]bool{}
	for _, match := range knownIssuePattern.FindAllSubmatch(readme, -1) {
		listed[string(match[1])] = true
	}
	for _, s := range listScripts(t) {
		if s.isExpectedToFail {
			expected[s.name] = true
		}
	}
	assert.ElementsMatch(t, slices.Collect(maps.Keys(expected)), slices.Collect(maps.Keys(listed)))
}
