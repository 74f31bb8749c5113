package devcluster

import (
	"errors"
	"fmt"
	"os"
	"regexp"
)

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*(\n.*){0,40}`)

// FindCrashes returns an error that quotes the first panic or data race in each process's log, or nil.
func (c *Cluster) FindCrashes() error {
	var err error
	for _, process := range c.ListProcesses() {
		content, _ := os.ReadFile(process.LogPath)
		if crash := crashPattern.Find(content); crash != nil {
			err = errors.Join(err, fmt.Errorf("%s crashed:\n%s", process.Name, crash))
		}
	}
	return err
}
