package bench

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/tracing"
)

const (
	// spanCollectionInterval is well within the time for which a leader keeps its spans. A killed leader loses those not yet collected.
	spanCollectionInterval = 5 * time.Second
	spanRequestTimeout     = 3 * time.Second
)

// listSpanAddresses returns the metrics addresses of the meta nodes that can lead site.
func listSpanAddresses(configuration *config.Cluster, site core.SiteID) (addresses []string) {
	for _, node := range configuration.ListVoters(site) {
		host, port, err := net.SplitHostPort(node.MetricsAddress)
		if err != nil {
			continue // The node serves no metrics.
		}
		if host == "" || net.ParseIP(host).IsUnspecified() {
			host, _, _ = net.SplitHostPort(node.Address) // The configuration is validated.
		}
		addresses = append(addresses, net.JoinHostPort(host, port))
	}
	return addresses
}

// listInodes returns the inodes whose traces make up the publish, as seen at the client whose directory is root.
func (s publishScript) listInodes(root string) (inodes []uint64) {
	paths := []string{s.manifestPath}
	if s.method == publishByDirectoryRename {
		paths = append(paths, s.getDirectory())
	}
	for _, path := range paths {
		if info, err := os.Stat(filepath.Join(root, path)); err == nil {
			inodes = append(inodes, info.Sys().(*syscall.Stat_t).Ino)
		}
	}
	return inodes
}

// spanCollector fetches what the meta nodes of one site know of publishes. It is safe for concurrent use.
type spanCollector struct {
	mutex                sync.Mutex
	manifestNamesByInode map[uint64]string
}

// requestSpans notes that the site's part in a publish has ended.
func (s *siteState) requestSpans(script publishScript, root string) {
	if len(s.SpanAddresses) == 0 {
		return
	}
	inodes := script.listInodes(root)
	s.spans.mutex.Lock()
	defer s.spans.mutex.Unlock()
	if s.spans.manifestNamesByInode == nil {
		s.spans.manifestNamesByInode = map[uint64]string{}
	}
	for _, inode := range inodes {
		s.spans.manifestNamesByInode[inode] = filepath.Base(script.manifestPath)
	}
}

// collectSpans adds the requested spans to publishes. A node that does not answer leaves stages unexplained.
func (s *siteState) collectSpans(ctx context.Context, publishes *publishRecorder) {
	s.spans.mutex.Lock()
	manifestNames := s.spans.manifestNamesByInode
	s.spans.manifestNamesByInode = nil
	s.spans.mutex.Unlock()
	if len(manifestNames) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, spanRequestTimeout)
	defer cancel()
	var requests sync.WaitGroup
	defer requests.Wait()
	for _, address := range s.SpanAddresses {
		requests.Go(func() {
			spans, err := tracing.FetchRecentSpans(ctx, address, slices.Collect(maps.Keys(manifestNames)))
			if err != nil {
				slog.Warn("cannot fetch spans", "site", s.Name, "error", err)
			}
			for _, span := range spans {
				publishes.addOutcome(manifestNames[span.Inode], publishOutcome{Spans: []siteSpan{{Span: span, Site: s.Name}}})
			}
		})
	}
}

// startCollectingSpans returns a function that collects the remaining spans and stops.
func (r *deliverRun) startCollectingSpans(ctx context.Context) (finish func()) {
	loadContext, cancel := context.WithCancel(ctx)
	var collectors sync.WaitGroup
	for _, site := range r.sites {
		collectors.Go(func() {
			// A random phase keeps the workers of a site from querying at once.
			for delay := rand.N(spanCollectionInterval); core.Sleep(loadContext, delay) == nil; delay = spanCollectionInterval {
				site.collectSpans(ctx, &r.publishes)
			}
			site.collectSpans(ctx, &r.publishes)
		})
	}
	return func() {
		cancel()
		collectors.Wait()
	}
}
