package pipeline

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/tools/verify"
	"github.com/tallowmere/shotfs/test/harness"
)

// createTree creates each of the space-separated entries: NAME/ is a directory and NAME! an empty file.
func createTree(t *testing.T, root, entries string) {
	for entry := range strings.FieldsSeq(entries) {
		directory, name := filepath.Split(root + "/" + entry)
		require.NoError(t, os.MkdirAll(directory, 0o755))
		if placeholder, isEmpty := strings.CutSuffix(name, "!"); isEmpty {
			require.NoError(t, os.WriteFile(directory+placeholder, nil, 0o644))
		} else if name != "" {
			require.NoError(t, os.WriteFile(directory+name, []byte(entry), 0o644))
		}
	}
}

func listVerifyProblems(t *testing.T, cluster *harness.Cluster, root string) string {
	result := harness.RunCommand(t, cluster.NewCommand(t, "verify", root, "--frames", "1001-1002", "--json"))
	var report verify.Report
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &report), result.Stderr)
	require.Equal(t, min(report.ProblemCount, 1), result.ExitCode)
	var problems []string
	for _, problem := range report.Problems {
		problems = append(problems, fmt.Sprint(problem.Kind, " ", strings.TrimPrefix(problem.Path, root+"/")))
	}
	return strings.Join(problems, ", ")
}

func TestVerifyJudgesOnlyTheTasksFrames(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	const completePass = "beauty/a.1001.exr beauty/a.1002.exr "
	for name, test := range map[string]struct{ entries, expected string }{
		"another task's placeholder": {"beauty/a.1100.exr!", ""},
		"own placeholder":            {"depth/a.1001.exr depth/a.1002.exr!", "empty depth/a.1002.exr"},
		"task logs":                  {"beauty/task.1.log beauty/task.2.log! logs/ notes/readme.txt", ""},
		"empty pass":                 {"depth/", "missing depth"},
		"empty nested pass":          {"depth/exr/", "missing depth"},
		"unfinished pass":            {"depth/a.1001.exr.tmp", "missing depth"},
		"pass of another task":       {"depth/a.1100.exr", "missing depth/a.1001.exr, missing depth/a.1002.exr"},
	} {
		t.Run(name, func(t *testing.T) {
			root := cluster.GetPath("lon", name)
			createTree(t, root, completePass+test.entries)
			require.Equal(t, test.expected, listVerifyProblems(t, cluster, root))
		})
	}
	t.Run("other tasks rename their files", func(t *testing.T) {
		root := cluster.GetPath("lon", "busy")
		createTree(t, root, completePass)
		var isDone atomic.Bool
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer isDone.Store(true)
		for index := range 2 {
			tasks.Go(func() {
				path := fmt.Sprintf("%s/beauty/a.%d.exr", root, 1100+index)
				for !isDone.Load() {
					assert.NoError(t, os.WriteFile(path+".tmp", []byte("frame"), 0o644))
					assert.NoError(t, os.Rename(path+".tmp", path))
				}
			})
		}
		for range 10 {
			require.Empty(t, listVerifyProblems(t, cluster, root))
		}
	})
}
