package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/tools/console"
)

func TestWrongUsageAndInvalidInputExitWithTwo(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv(console.ConfigEnvironmentVariable, "")
	runLine := func(line string) (int, string) {
		var output strings.Builder
		return Run(t.Context(), strings.Fields(line), &output, &output), output.String()
	}
	exitCode, output := runLine("init --config studio.yaml --site lon=127.0.0.2 --site van=127.0.0.3")
	require.Equal(t, console.ExitSuccess, exitCode, output)
	for line, expected := range map[string]string{
		"stauts":                               "Did you mean this?",
		"dev":                                  "Available Commands",
		"dev upp":                              `unknown command "upp"`,
		"dev up":                               `required flag(s) "dir" not set`,
		"dev down --dir .":                     "no dev cluster in .",
		"status":                               "pass --config FILE",
		"init --config new.yaml":               "pass --site",
		"init --config new.yaml --site lon":    "expected NAME=HOST",
		"init --config new.yaml --site a=b":    "every save needs two locations",
		"init --config studio.yaml --site a":   "already exists",
		"cert issue farm --config studio.yaml": "pass --site",
		"cert issue farm --config studio.yaml --site mum":    "the sites are lon, van",
		"cert issue ../farm --config studio.yaml --site lon": "invalid name",
		"cert revoke farm --config studio.yaml":              `no certificate named "farm"`,
		"meta --config studio.yaml --name lon-volume-1":      "has role volume, not meta",
	} {
		exitCode, output := runLine(line)
		require.Contains(t, output, expected, line)
		require.Equal(t, console.ExitUsage, exitCode, line)
	}
	require.NoError(t, os.Remove(filepath.Join("certificates", "ca.key")))
	exitCode, _ = runLine("cert issue admin --config studio.yaml")
	require.Equal(t, console.ExitFailure, exitCode)
}

func TestEscapeTextKeepsScriptsAndEscapesControlCharacters(t *testing.T) {
	require.Equal(t, `샷 1\x1b[2J\n\xff\u202e.exr`, console.EscapeText("샷 1\x1b[2J\n\xff\u202e.exr"))
}
