package fsclient

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/tallowmere/shotfs/internal/core"
)

// The cache directory records its client's lease. The next client to lock that
// directory knows that the holder has exited, and ends the lease at once: until it
// expired it would keep its locks and reserved names, and hold back all deletion.
//
// This is best effort. Ending any lease is safe, since its holder acquires another.
const (
	leaseFileName = "lease-v1"
	// The host name tells apart machines that were cloned from one image.
	leaseFileFormat = "%d %q\n"
)

func (c *Client) recordLease(id core.LeaseID) {
	if directory := c.options.CacheDirectory; directory != "" {
		host, _ := os.Hostname()
		_ = os.WriteFile(filepath.Join(directory, leaseFileName), fmt.Appendf(nil, leaseFileFormat, id, host), 0o600)
	}
}

func (c *Client) endRecordedLease(ctx context.Context) {
	if c.options.CacheDirectory == "" {
		return
	}
	var id core.LeaseID
	var recordedHost string
	host, _ := os.Hostname()
	content, _ := os.ReadFile(filepath.Join(c.options.CacheDirectory, leaseFileName))
	if _, err := fmt.Sscanf(string(content), leaseFileFormat, &id, &recordedHost); err != nil || recordedHost != host {
		return
	}
	if err := c.meta.EndLease(ctx, id); err != nil {
		slog.Info("the previous lease is left to expire", "lease", id, "error", err)
	}
}
