// Package bench holds the benchmark workloads. They use only ordinary file
// operations, so they run on kernel mounts and on other systems' directories alike.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
)

const (
	directoryMode = 0o755
	fileMode      = 0o644
	// A measurement that polls overstates a latency by at most minPollInterval or 1/pollDivisor
	// of it. With a fixed interval, polling would add load in proportion to the latency.
	minPollInterval = 5 * time.Millisecond
	pollDivisor     = 50
)

// Site is one site of the system under test.
type Site struct {
	Name string `json:"name"`
	// Directories are the site's clients. All directories of all sites show the same tree.
	Directories []string `json:"directories"`
	// RoundTrips has the round trip to each other site, by name. It is nil if they are unknown.
	RoundTrips map[string]time.Duration `json:"round_trip_nanoseconds,omitempty"`
	// SpanAddresses are the metrics servers that know the stages of the site's publishes, if any.
	SpanAddresses []string `json:"-"`
}

// GetPath returns the path of relativePath at one of the site's clients. clientIndex wraps around.
func (s Site) GetPath(clientIndex int, relativePath string) string {
	return filepath.Join(s.Directories[clientIndex%len(s.Directories)], relativePath)
}

// isLocal reports whether this process has clients at the site. A Worker has them at one site only.
func (s Site) isLocal() bool { return len(s.Directories) > 0 }

// Target is the system under test.
type Target struct {
	Sites            []Site `json:"sites"`
	ClientCount      int    `json:"client_count"`
	KernelMountCount int    `json:"kernel_mount_count"` // Clients whose directory is on FUSE.
	// DevCluster is nil unless the directories are the mounts of one.
	DevCluster *devcluster.Cluster `json:"-"`
}

// NewTarget checks that the directories of sites exist, and counts them.
func NewTarget(sites []Site) (Target, error) {
	target := Target{Sites: sites}
	for _, site := range sites {
		if len(site.Directories) == 0 {
			return Target{}, core.Errorf(core.KindInvalid, "site %s has no directory", site.Name)
		}
		for _, directory := range site.Directories {
			var status unix.Statfs_t
			if err := unix.Statfs(directory, &status); err != nil {
				return Target{}, core.Errorf(core.KindInvalid, "directory %q of site %s: %w", directory, site.Name, err)
			}
			target.ClientCount++
			if status.Type == unix.FUSE_SUPER_MAGIC {
				target.KernelMountCount++
			}
		}
	}
	return target, nil
}

// getSite returns the site called name, which must be one of t.Sites.
func (t Target) getSite(name string) Site {
	return t.Sites[slices.IndexFunc(t.Sites, func(site Site) bool { return site.Name == name })]
}

// addClients adds the sites and clients of another worker's target.
func (t *Target) addClients(other Target) {
	t.ClientCount += other.ClientCount
	t.KernelMountCount += other.KernelMountCount
	for _, site := range other.Sites {
		if index := slices.IndexFunc(t.Sites, func(known Site) bool { return known.Name == site.Name }); index >= 0 {
			t.Sites[index].Directories = slices.Concat(t.Sites[index].Directories, site.Directories)
		} else {
			t.Sites = append(t.Sites, site)
		}
	}
}

// createDirectories creates each directory at the site with the given index, which
// makes that site its owner, and waits until every local client sees it.
func (t Target) createDirectories(ctx context.Context, ownersByPath map[string]int) error {
	group, ctx := errgroup.WithContext(ctx)
	for path, owner := range ownersByPath {
		group.Go(func() error {
			if site := t.Sites[owner]; site.isLocal() {
				// Another worker of the site may have created it.
				if err := os.Mkdir(site.GetPath(0, path), directoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
					return err
				}
			}
			return t.waitUntilVisible(ctx, path)
		})
	}
	return group.Wait()
}

// createTrees is createDirectories that first creates their ancestors, at the first site.
func (t Target) createTrees(ctx context.Context, ownersByPath map[string]int) error {
	parents := map[string]int{}
	for path := range ownersByPath {
		if parent := filepath.Dir(path); parent != "." {
			parents[parent] = 0
		}
	}
	if len(parents) > 0 {
		if err := t.createTrees(ctx, parents); err != nil {
			return err
		}
	}
	return t.createDirectories(ctx, ownersByPath)
}

func (t Target) waitUntilVisible(ctx context.Context, path string) error {
	for _, site := range t.Sites {
		for clientIndex := range site.Directories {
			if err := retryWhile(ctx, isNotExist, func() error {
				_, err := os.Stat(site.GetPath(clientIndex, path))
				return err
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

func isNotExist(err error) bool { return errors.Is(err, fs.ErrNotExist) }

// retryWhile polls attempt for as long as its error satisfies isRetryable.
func retryWhile(ctx context.Context, isRetryable func(error) bool, attempt func() error) error {
	for startTime := time.Now(); ; {
		err := attempt()
		if err == nil || !isRetryable(err) {
			return err
		}
		if waitError := sleepUntil(ctx, time.Now().Add(max(minPollInterval, time.Since(startTime)/pollDivisor))); waitError != nil {
			return fmt.Errorf("%w after: %s", waitError, err.Error())
		}
	}
}
