package main

import (
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/tallowmere/shotfs/test/cases"
)

const (
	stageLint    = "lint"
	stageUnit    = "unit"
	stageRace    = "race"
	stageCluster = "cluster"
	stageScripts = "scripts"

	casesPackage = "test/cases"
)

var (
	// sequentialPackages start no goroutine, and the race detector makes their tests ten times slower.
	sequentialPackages = []string{"internal/meta/namespace", "internal/devtools/simulation"}
	// timeBoundPackages check time bounds that clockPattern does not find.
	timeBoundPackages = []string{"internal/volume", "internal/volume/wan", "test/promises"}
	// clockPattern matches a script or a file of cluster tests that measures time, itself or through a helper, or that says so.
	clockPattern = regexp.MustCompile(`time\.(Since|monotonic|time|perf_counter)\(|# Time bound|\b(call_timed|time_call|check_calls_during_fsync|requireDelivery|assertFailure)\(`)
)

// job is one process: a script, a test that starts clusters, all tests of another package, or the linters.
type job struct {
	name      string
	stage     string
	directory string
	command   []string
	// testName is the job's only test. It is empty if the job runs a whole package.
	testName      string
	testCount     int
	hasTimeBounds bool
	cost          cost
}

func getStage(directory string) string {
	switch {
	case strings.HasPrefix(directory, "test/"):
		return stageCluster
	case slices.Contains(sequentialPackages, directory):
		return stageUnit
	}
	return stageRace
}

// createJobs returns the jobs that together run each of testNames, the tests of the package in directory, once.
func createJobs(directory, binary string, testNames []string) (jobs []*job, err error) {
	// -test.count=1 is the default of a test binary: no result is cached.
	command := []string{binary, "-test.paniconexit0", "-test.timeout=30m", "-test.parallel=" + strconv.Itoa(2+runtime.NumCPU()/5)}
	packageJob := job{name: directory, stage: getStage(directory), directory: directory, command: command, testCount: len(testNames)}
	isTimeBoundPackage := slices.Contains(timeBoundPackages, directory)
	if packageJob.stage != stageCluster && !isTimeBoundPackage {
		return []*job{&packageJob}, nil
	}
	if directory == casesPackage {
		scripts, err := cases.ListScripts(filepath.Join(directory, "scripts"))
		if err != nil {
			return nil, err
		}
		for _, script := range scripts {
			hasTimeBounds := !script.IsExpectedToFail && clockPattern.MatchString(script.Source)
			j := packageJob.selectTest(script.GetTestName()+"/"+script.String(), hasTimeBounds)
			j.name, j.stage = directory+"/"+script.String(), stageScripts
			jobs = append(jobs, j)
			testNames = slices.DeleteFunc(testNames, func(name string) bool { return name == script.GetTestName() })
		}
	}
	clockSource, err := readSourceWithClocks(directory)
	for _, testName := range testNames {
		jobs = append(jobs, packageJob.selectTest(testName, isTimeBoundPackage || strings.Contains(clockSource, "\nfunc "+testName+"(")))
	}
	return jobs, err
}

// selectTest returns the job that runs only testName, a test or a subtest in the package of j.
func (j job) selectTest(testName string, hasTimeBounds bool) *job {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(testName), "/", "$/^") + "$"
	j.command = slices.Concat(j.command, []string{"-test.v", "-test.run=" + pattern})
	j.name, j.testName, j.testCount, j.hasTimeBounds = j.directory+"/"+testName, testName, 1, hasTimeBounds
	return &j
}

// readSourceWithClocks concatenates the test files in directory that match clockPattern.
func readSourceWithClocks(directory string) (string, error) {
	var source []byte
	paths, _ := filepath.Glob(filepath.Join(directory, "*_test.go"))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return "", err
		}
		if clockPattern.Match(content) {
			source = append(source, content...)
		}
	}
	return string(source), nil
}
