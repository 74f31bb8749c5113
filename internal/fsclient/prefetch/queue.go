// Package prefetch limits a client's speculative WAN transfers to what fills its links.
package prefetch

import (
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/pacer"
)

const (
	// A reader's window is between these multiples of the largest bandwidth-delay product of the site's links.
	initialWindowFactor = 3
	maxWindowFactor     = 4
	// The bounds of the largest window. The lower one covers a reader's pauses on a short link.
	minMaxWindow = 256 << 20
	maxMaxWindow = 8 << 30
	// cacheShareDivisor keeps a window, and as many bytes just read, within the probationary fifth of the site's cache.
	cacheShareDivisor = 12
	// A link carries transfers of linkLimitFactor times its bandwidth-delay product, and of volumeQueueBytes
	// more, which cover the volumes' own latency. More would only queue ahead of demanded reads.
	linkLimitFactor  = 1.5
	volumeQueueBytes = 4 * core.MaxChunkSize
)

// Transfer brings Length bytes from one or more of Sources to the site.
type Transfer struct {
	Sources core.LocationSet
	Length  int64
	Run     func(context.Context)
}

// lane has the waiting transfers of one reader, in order.
type lane struct {
	ctx       context.Context
	transfers []Transfer
}

type link struct{ limitBytes, runningBytes int64 }

// Queue starts the transfers of each reader in order, and those of different readers in turn. It is safe for concurrent use.
type Queue struct {
	// InitialWindow and MaxWindow are how many bytes ahead of a reader of a sequence chunks are brought to the site.
	InitialWindow, MaxWindow int64

	mutex sync.Mutex
	links map[core.Location]*link
	lanes []*lane // The first has the next turn.
}

// NewQueue returns the queue of a client at site.
func NewQueue(cluster *config.Cluster, site core.SiteID) *Queue {
	largest := pacer.ComputeWindows(cluster, site).Largest
	queue := &Queue{MaxWindow: min(max(maxWindowFactor*largest, minMaxWindow), maxMaxWindow), links: map[core.Location]*link{}}
	if cacheSize := getCacheSize(cluster, site); cacheSize > 0 {
		queue.MaxWindow = min(queue.MaxWindow, max(cacheSize/cacheShareDivisor, volumeQueueBytes))
	}
	queue.InitialWindow = min(initialWindowFactor*largest, queue.MaxWindow)
	for location := range cluster.GetLocations().All() {
		window := pacer.ComputeWindow(cluster.GetLink(site.Location(), location))
		queue.links[location] = &link{limitBytes: int64(linkLimitFactor*float64(window)) + volumeQueueBytes}
	}
	return queue
}

// getCacheSize returns the total cache_size of the volumes of site, or zero if one has the default.
func getCacheSize(cluster *config.Cluster, site core.SiteID) (cacheSize int64) {
	for _, volume := range cluster.ListNodes(site, config.RoleVolume) {
		if volume.CacheSize == 0 {
			return 0
		}
		cacheSize += int64(volume.CacheSize)
	}
	return cacheSize
}

// AddTransfers queues transfers behind the earlier ones of ctx. Those that have not started when ctx ends are dropped.
func (q *Queue) AddTransfers(ctx context.Context, transfers []Transfer) {
	if len(transfers) == 0 {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.IndexFunc(q.lanes, func(other *lane) bool { return other.ctx == ctx }); index >= 0 {
		q.lanes[index].transfers = append(q.lanes[index].transfers, transfers...)
	} else {
		q.lanes = append(q.lanes, &lane{ctx: ctx, transfers: transfers})
	}
	q.startTransfers()
}

// hasCapacity reports whether the link of some source is below its limit.
func (q *Queue) hasCapacity(sources core.LocationSet) bool {
	for source := range sources.All() {
		if l := q.links[source]; l == nil || l.runningBytes < l.limitBytes { // A site may be newer than this client.
			return true
		}
	}
	return sources == 0
}

// chargeLinks adds an equal share of the transfer's length, times sign, to the link of each source.
func (q *Queue) chargeLinks(transfer Transfer, sign int64) {
	for source := range transfer.Sources.All() {
		if l := q.links[source]; l != nil {
			l.runningBytes += sign * (transfer.Length / int64(transfer.Sources.Len()))
		}
	}
}

func (q *Queue) startTransfers() {
	for index := 0; index < len(q.lanes); {
		current := q.lanes[index]
		transfer := current.transfers[0]
		if current.ctx.Err() == nil && !q.hasCapacity(transfer.Sources) {
			index++
			continue
		}
		q.lanes = slices.Delete(q.lanes, index, index+1)
		if current.ctx.Err() != nil {
			continue
		}
		if current.transfers = current.transfers[1:]; len(current.transfers) > 0 {
			q.lanes = append(q.lanes, current)
		}
		q.chargeLinks(transfer, 1)
		go func() {
			transfer.Run(current.ctx)
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.chargeLinks(transfer, -1)
			q.startTransfers()
		}()
	}
}
