//go:build failpoints

package failpoint

import (
	"fmt"
	"os"
	"path/filepath"
	"time"
)

const pollInterval = time.Millisecond

var directory = os.Getenv("SHOTFS_FAILPOINT_DIRECTORY")

// Reach blocks while a test holds step. Like a stall of the process, it ignores timeouts and cancellation.
func Reach(step string) {
	if directory == "" {
		return
	}
	armedPath := filepath.Join(directory, fmt.Sprintf("%d.%s", os.Getpid(), step))
	heldPath := armedPath + ".held"
	for err := os.Rename(armedPath, heldPath); err == nil; _, err = os.Stat(heldPath) {
		time.Sleep(pollInterval)
	}
}
