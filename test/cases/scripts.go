// Package cases lists the reproduction script of each bug, fixed or open, and its tests run them. README.md describes the scripts.
package cases

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

var (
	expectedFailurePattern = regexp.MustCompile(`(?m)^# Expected to fail\.$`)
	variantPattern         = regexp.MustCompile(`(?m)^# Variant: (.+)$`)
)

// Script is one run of a file in scripts/.
type Script struct {
	Name             string
	Arguments        []string
	Source           string
	IsExpectedToFail bool
}

// String returns the name of the script's subtest.
func (s Script) String() string { return strings.Join(append([]string{s.Name}, s.Arguments...), "_") }

// GetTestName returns the name of the test that has the script's subtest.
func (s Script) GetTestName() string {
	if s.IsExpectedToFail {
		return "TestScriptsOfOpenBugs"
	}
	return "TestScriptsOfFixedBugs"
}

// ListScripts returns every script in directory, and each of its variants.
func ListScripts(directory string) (scripts []Script, err error) {
	paths, _ := filepath.Glob(filepath.Join(directory, "*.py"))
	if len(paths) == 0 {
		return nil, fmt.Errorf("no scripts in %s", directory)
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		source := string(content)
		if !strings.HasPrefix(source, "#!") { // A module of helpers.
			continue
		}
		script := Script{
			Name:             strings.TrimSuffix(filepath.Base(path), ".py"),
			Source:           source,
			IsExpectedToFail: expectedFailurePattern.MatchString(source),
		}
		scripts = append(scripts, script)
		for _, match := range variantPattern.FindAllStringSubmatch(source, -1) {
			script.Arguments = strings.Fields(match[1])
			scripts = append(scripts, script)
		}
	}
	return scripts, nil
}
