package placement

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	linkpacer "github.com/tallowmere/shotfs/internal/rpc/pacer"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// loadSampleDuration is the interval over which a site measures the traffic on its links.
	loadSampleDuration = 300 * time.Millisecond
	// A site that has not answered peerLocateTimeout after this one, plus peerSlowdown times as long as this one took, is unknown.
	peerLocateTimeout = 3 * time.Second
	peerSlowdown      = 2
	// minLinkShare is the weight of a prefetch on a link that reads and saves fill.
	minLinkShare = 0.2
	// cacheQueryConcurrency is the number of batches of chunks that the volumes are asked about at one time.
	cacheQueryConcurrency = 4
)

// locateInputs returns what this site lacks and, with asksPeers, what the others do and their estimates.
func (r *reconciler) locateInputs(ctx context.Context, asksPeers bool, getInodes func() ([]core.InodeID, error)) ([]*pb.SiteLocality, error) {
	startTime := time.Now()
	if !asksPeers {
		own, err := r.measureLocality(ctx, getInodes)
		return []*pb.SiteLocality{own}, err
	}
	peerContext, cancel := context.WithCancel(ctx)
	defer cancel()
	sites := slices.Collect((r.getTopology().existing &^ bucketSet).With(r.site.Location()).All())
	localities := make([]*pb.SiteLocality, len(sites))
	var calls sync.WaitGroup
	for index, site := range sites {
		if r.isOtherSite(uint32(site)) {
			calls.Go(func() { localities[index] = r.askLocality(peerContext, site, getInodes) })
		}
	}
	own, err := r.measureLocality(ctx, getInodes)
	if err != nil {
		return nil, err
	}
	timer := time.AfterFunc(peerLocateTimeout+peerSlowdown*time.Since(startTime), cancel)
	defer timer.Stop()
	calls.Wait()
	localities[slices.Index(sites, r.site.Location())] = own
	for _, locality := range localities {
		locality.Name = r.options.Endpoint.Config().GetLocationName(core.Location(locality.GetSite()))
		locality.EstimatedSeconds = estimateFetchSeconds(r.options.Endpoint.Config(), locality, localities)
	}
	return localities, nil
}

func (r *reconciler) askLocality(ctx context.Context, site core.Location, getInodes func() ([]core.InodeID, error)) *pb.SiteLocality {
	result, err := r.forwardInputs(ctx, &pb.InputRequest{Site: uint32(site)}, getInodes, func(*pb.InputResult) {})
	switch {
	case len(result.GetSites()) == 1:
		return result.GetSites()[0]
	case err == nil || ctx.Err() != nil:
		return &pb.SiteLocality{Site: uint32(site), Error: "the site did not answer"}
	default:
		return &pb.SiteLocality{Site: uint32(site), Error: err.Error()}
	}
}

func (r *reconciler) measureLocality(ctx context.Context, getInodes func() ([]core.InodeID, error)) (*pb.SiteLocality, error) {
	locality := &pb.SiteLocality{Site: uint32(r.site), Total: &pb.FileUsage{}, BytesByHolders: map[uint64]uint64{}, OutboundRates: map[uint32]float64{}}
	var sampling sync.WaitGroup
	defer sampling.Wait()
	sampling.Go(func() {
		// The namespace lists a site's instances while its volumes are down. The second request has the full timeout.
		if !hasAnsweringVolume(r.sampleLinkRates(ctx, locality)) && !hasAnsweringVolume(r.volumes.GetStatus(ctx)) {
			locality.Error = "no volume of the site answers"
		}
	})
	ids, err := getInodes()
	if err != nil {
		return nil, err
	}
	reachable := r.getTopology().reachable
	var mutex sync.Mutex
	var queries errgroup.Group
	queries.SetLimit(cacheQueryConcurrency)
	var remoteChunks []*pb.Chunk
	countRemoteChunks := func() {
		chunks := remoteChunks
		remoteChunks = nil
		queries.Go(func() error {
			cachedCounts := r.volumes.CountCachedBytes(ctx, chunks)
			mutex.Lock()
			defer mutex.Unlock()
			for index, chunk := range chunks {
				if missingCount := uint64(chunk.GetLength() - cachedCounts[index]); missingCount > 0 {
					locality.BytesByHolders[uint64(core.GetLocations(chunk)&reachable)] += missingCount
				}
			}
			return ctx.Err()
		})
	}
	err = r.newInputWalk(ids)(ctx, func(files []*file) error {
		for _, f := range files {
			locality.Total.FileCount++
			locality.Total.ByteCount += f.current.GetSize()
			if !f.objective.Allowed.Contains(r.site.Location()) {
				locality.ForbiddenBytes += max(f.current.GetSize(), 1) // An empty file cannot be opened either.
				continue
			}
			if remoteChunks = append(remoteChunks, r.listRemoteChunks(f)...); len(remoteChunks) >= core.MaxListCount {
				countRemoteChunks()
			}
		}
		return nil
	})
	countRemoteChunks()
	if queryErr := queries.Wait(); err == nil {
		err = queryErr
	}
	locality.MissingBytes = locality.GetForbiddenBytes()
	for _, byteCount := range locality.GetBytesByHolders() {
		locality.MissingBytes += byteCount
	}
	return locality, err
}

func hasAnsweringVolume(statuses []volumeclient.NodeStatus) bool {
	return slices.ContainsFunc(statuses, func(status volumeclient.NodeStatus) bool { return status.Err == nil })
}

// sampleLinkRates sets the rates of locality from the counters of the volumes that answer twice, and returns the second answers.
func (r *reconciler) sampleLinkRates(ctx context.Context, locality *pb.SiteLocality) []volumeclient.NodeStatus {
	interval, cancelInterval := context.WithTimeout(ctx, loadSampleDuration)
	defer cancelInterval()
	before := r.volumes.GetStatus(interval)
	<-interval.Done()
	ctx, cancel := context.WithTimeout(ctx, loadSampleDuration)
	defer cancel()
	statuses := r.volumes.GetStatus(ctx)
	for _, after := range statuses {
		index := slices.IndexFunc(before, func(first volumeclient.NodeStatus) bool {
			return first.Node == after.Node && first.Status.GetIncarnation() == after.Status.GetIncarnation() && len(first.Status.GetLinks()) == len(after.Status.GetLinks())
		})
		if index < 0 {
			continue
		}
		for linkIndex, link := range after.Status.GetLinks() {
			first := before[index].Status.GetLinks()[linkIndex]
			locality.OutboundRates[link.GetLocation()] += float64(link.GetSentBytes()-first.GetSentBytes()) / loadSampleDuration.Seconds()
			if core.Location(link.GetLocation()) == core.LocationBucket {
				locality.BucketInboundRate += float64(link.GetReceivedBytes()-first.GetReceivedBytes()) / loadSampleDuration.Seconds()
			}
		}
	}
	return statuses
}

// estimateFetchSeconds returns the time in which the spare capacity of the links to target carries its missing bytes, or nil if they cannot.
// A chunk comes from any of its holders, so the limit is the set of links that has the most bytes for its rate and no alternative.
func estimateFetchSeconds(cluster *config.Cluster, target *pb.SiteLocality, localities []*pb.SiteLocality) *float64 {
	if target.GetError() != "" || target.GetForbiddenBytes() > 0 || target.GetBytesByHolders()[0] > 0 {
		return nil
	}
	loadBySource := map[core.Location]float64{core.LocationBucket: target.GetBucketInboundRate()}
	for _, source := range localities {
		loadBySource[core.Location(source.GetSite())] = source.GetOutboundRates()[target.GetSite()]
	}
	estimateSeconds := func(sources uint64) float64 {
		var byteCount, rate float64
		for holders, heldCount := range target.GetBytesByHolders() {
			if holders&^sources == 0 {
				byteCount += float64(heldCount)
			}
		}
		for source := range core.LocationSet(sources).All() {
			capacity := float64(cluster.GetLink(source, core.Location(target.GetSite())).Bandwidth) * linkpacer.BulkShare
			rate += max(capacity-loadBySource[source], capacity*minLinkShare)
		}
		return byteCount / rate
	}
	seconds, allHolders := 0.0, uint64(0)
	for holders := range target.GetBytesByHolders() {
		seconds, allHolders = max(seconds, estimateSeconds(holders)), allHolders|holders
	}
	if allHolders != 0 {
		seconds = max(seconds, estimateSeconds(allHolders))
	}
	return &seconds
}
