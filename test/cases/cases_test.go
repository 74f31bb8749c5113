package cases_test

import (
	"context"
	"fmt"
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

	"github.com/tallowmere/shotfs/test/cases"
	"github.com/tallowmere/shotfs/test/harness"
)

const (
	scriptTimeout = 10 * time.Minute
	// cleanupTimeout is the time in which an interrupted script stops its cluster.
	cleanupTimeout = time.Minute
)

var (
	knownIssuePattern = regexp.MustCompile(`\((?:\.\./)?test/cases/scripts/(\w+)\.py\)`)
	// releaseByVariable has the builds for a script that names RELEASE_BINARY, by their environment variable.
	releaseByVariable = map[string]harness.Release{
		"SHOTFS_RELEASE":          harness.Version2Release,
		"SHOTFS_VERSION3_RELEASE": harness.Version3Release,
		"SHOTFS_VERSION4_RELEASE": harness.Version4Release,
	}
)

func listScripts(t *testing.T) []cases.Script {
	scripts, err := cases.ListScripts("scripts")
	require.NoError(t, err)
	return scripts
}

// publishBinary returns a path of binary that every user can run. A hard link saves a write of 100 MB.
func publishBinary(t *testing.T, binary string) string {
	destination := filepath.Join(harness.CreateClusterDirectory(t), "shotfs")
	if info, err := os.Lstat(binary); err != nil || info.Mode() != 0o755 || os.Link(binary, destination) != nil {
		harness.RunProgram(t, "install", binary, destination)
	}
	return destination
}

// runScript returns the exit code and the output of s.
func runScript(t *testing.T, s cases.Script, binary string) (exitCode int, output string) {
	sourceDirectory, err := filepath.Abs("../..")
	require.NoError(t, err)
	path, err := filepath.Abs(filepath.Join("scripts", s.Name+".py"))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "python3", append([]string{"-B", path}, s.Arguments...)...)
	command.Dir = harness.CreateClusterDirectory(t)
	command.Env = append(os.Environ(), "SHOTFS="+binary, "SHOTFS_SOURCE="+sourceDirectory, "SHOTFS_HARNESS_DIRECTORY="+command.Dir)
	if strings.Contains(s.Source, "RELEASE_BINARY") {
		for variable, release := range releaseByVariable {
			command.Env = append(command.Env, variable+"="+publishBinary(t, release.BuildBinary(t)))
		}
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

func classifyResult(s cases.Script, exitCode int, output string) string {
	switch {
	case !s.IsExpectedToFail && exitCode == 0:
		return resultPass
	case !s.IsExpectedToFail:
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

func TestScriptsOfOpenBugs(t *testing.T) { runScripts(t) }

func TestScriptsOfFixedBugs(t *testing.T) { runScripts(t) }

func runScripts(t *testing.T) {
	harness.RequireFUSE(t)
	harness.RequireRoot(t)
	harness.RequirePrograms(t, "python3", "smbd", "smbclient")
	binary, results := publishBinary(t, harness.BuildBinary(t)), &summary{namesByResult: map[string][]string{}}
	t.Cleanup(results.printCounts)
	for _, s := range listScripts(t) {
		if s.GetTestName() != t.Name() {
			continue
		}
		t.Run(s.String(), func(t *testing.T) {
			t.Parallel()
			exitCode, output := runScript(t, s, binary)
			result := classifyResult(s, exitCode, output)
			results.addResult(result, s.String())
			t.Logf("%s, with exit code %d:\n%s", result, exitCode, output)
			require.NotEqual(t, resultFailure, result)
		})
	}
}

// test/runner runs this test in its build stage, so that the other tests find the releases built.
func TestEarlierReleasesRun(t *testing.T) {
	for variable, release := range releaseByVariable {
		t.Run(variable, func(t *testing.T) {
			t.Parallel()
			harness.RunProgram(t, release.BuildBinary(t), "--help")
		})
	}
}

// listLinkedScripts returns the distinct names of the scripts that the Markdown file at path links to.
func listLinkedScripts(t *testing.T, path string) []string {
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	names := map[string]bool{}
	for _, match := range knownIssuePattern.FindAllSubmatch(page, -1) {
		names[string(match[1])] = true
	}
	return slices.Collect(maps.Keys(names))
}

func TestKnownIssuesListExactlyTheExpectedFailures(t *testing.T) {
	expected := map[string]bool{}
	for _, s := range listScripts(t) {
		if s.IsExpectedToFail {
			expected[s.Name] = true
		}
	}
	listed := listLinkedScripts(t, "../../docs/known-issues.md")
	assert.ElementsMatch(t, slices.Collect(maps.Keys(expected)), listed)
	assert.Subset(t, listed, listLinkedScripts(t, "../../README.md"), "the README lists a script that is no known issue")
}
