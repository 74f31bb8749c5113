package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	texturesTimeout = 30 * time.Minute
	tilesPerOpen    = 16
	// textureSkew is the exponent of the Zipf distribution from which a tile reader selects textures.
	textureSkew     = 1.1
	maxTextureCount = 100_000
	maxTileCount    = 1 << 24 // 1 TiB.
	maxReaderCount  = 8000    // Per worker: each blocks a thread, and Go allows 10,000.
)

// TexturesOptions describes the textures workload.
type TexturesOptions struct {
	TextureSet
	ReaderCount int `json:"reader_count"` // Over all workers.
	// TilesPerReader is the number of random tiles that each reader reads. With zero it reads the whole set in order.
	TilesPerReader int         `json:"tiles_per_reader"`
	LANBandwidth   config.Rate `json:"lan_bandwidth_bytes_per_second"` // Of one worker's machine.
}

// NewTexturesOptions returns a set that 3,000 readers on one machine can read in full.
func NewTexturesOptions() TexturesOptions {
	return TexturesOptions{
		TextureSet: TextureSet{Directory: "textures", TextureCount: 8, TextureSize: 32 << 20}, ReaderCount: 3000, LANBandwidth: 10 * config.DefaultBandwidth,
	}
}

// Validate returns an error of core.KindInvalid if a field is out of range for workerCount workers.
func (o TexturesOptions) Validate(workerCount int) error {
	if o.TextureCount < 1 || o.TextureCount > maxTextureCount || o.countTilesPerTexture() < 1 || o.countTilesPerTexture() > maxTileCount/o.TextureCount {
		return core.Errorf(core.KindInvalid, "got %d textures of %v, expected 1 to %d of at least 64 KiB, and at most 1 TiB in all", o.TextureCount, o.TextureSize, maxTextureCount)
	}
	if o.ReaderCount < workerCount || o.ReaderCount > maxReaderCount*workerCount || o.TilesPerReader < 0 || o.LANBandwidth <= 0 {
		return core.Errorf(core.KindInvalid, "got %d readers of %d tiles at %v, expected 1 to %d per worker, 0 or more tiles and a positive bandwidth",
			o.ReaderCount, o.TilesPerReader, o.LANBandwidth, maxReaderCount)
	}
	return nil
}

// listReads yields each texture that a reader opens, with the tiles that it reads. They depend only on reader.
func (o TexturesOptions) listReads(reader int) iter.Seq2[int, []int] {
	return func(yield func(int, []int) bool) {
		if o.TilesPerReader == 0 {
			tiles := make([]int, o.countTilesPerTexture())
			for tile := range tiles {
				tiles[tile] = tile
			}
			for texture := 0; texture < o.TextureCount && yield(texture, tiles); {
				texture++
			}
			return
		}
		random := rand.New(rand.NewPCG(uint64(reader), 0))
		textures := rand.NewZipf(random, textureSkew, 1, uint64(o.TextureCount-1))
		for remaining := o.TilesPerReader; remaining > 0; remaining -= tilesPerOpen {
			tiles := make([]int, min(remaining, tilesPerOpen))
			for index := range tiles {
				tiles[index] = random.IntN(o.countTilesPerTexture())
			}
			if !yield(int(textures.Uint64()), tiles) {
				return
			}
		}
	}
}

// RunTextures saves the set at one end of the longest link of target, which must be a dev cluster, and
// reads it at the other. A positive killDelay kills a volume of the reading site that long after the start.
func RunTextures(ctx context.Context, target Target, options TexturesOptions, killDelay time.Duration) (_ *TexturesReport, err error) {
	if target.DevCluster == nil || len(target.Sites) < 2 {
		return nil, core.Errorf(core.KindInvalid, "the textures workload needs a dev cluster of two or more sites, or --save-only, or --start")
	}
	target.Sites = sortByDistanceToReader(target.Sites)
	options.Directory = fmt.Sprintf("textures-%016x", rand.Uint64())
	endpoint, err := target.DevCluster.OpenAdminEndpoint()
	if err != nil {
		return nil, err
	}
	defer endpoint.Close()
	if err := target.replacePolicy(ctx, "- {match: /textures-*/**, durability: site}\n"); err != nil {
		return nil, err
	}
	if err := options.SaveTextures(ctx, target); err != nil {
		return nil, err
	}
	worker := Worker{Site: target.Sites[len(target.Sites)-1].Name, Count: 1, StartTime: time.Now().Add(time.Second)}
	if killDelay > 0 {
		volume, killed := worker.Site+"-volume-1", make(chan error, 1)
		timer := time.AfterFunc(time.Until(worker.StartTime)+killDelay, func() { killed <- target.DevCluster.Kill(ctx, volume) })
		defer func() {
			if timer.Stop() {
				err = cmp.Or(err, fmt.Errorf("the readers ended in under %v, so no volume was killed", killDelay))
			} else {
				err = errors.Join(err, <-killed, target.DevCluster.Start(ctx, volume))
			}
		}()
	}
	result, err := RunTexturesWorker(ctx, target, endpoint, options, worker)
	if err != nil {
		return nil, err
	}
	return mergeTexturesResults([]*TexturesResult{result})
}

// RunTexturesWorker runs worker's share of the readers on a saved set. endpoint must be an administrator's.
func RunTexturesWorker(ctx context.Context, target Target, endpoint *transport.Endpoint, options TexturesOptions, worker Worker) (*TexturesResult, error) {
	site, err := endpoint.Config().FindSite(worker.Site)
	if err != nil {
		return nil, err
	}
	beforeStart, cancel := context.WithDeadline(ctx, worker.StartTime)
	defer cancel()
	result := &TexturesResult{Options: options, LinksBefore: readInboundLinks(beforeStart, endpoint, site.ID)}
	if err := sleepUntil(ctx, worker.StartTime); err != nil {
		return nil, err
	}
	result.runReaders(ctx, target.getSite(worker.Site).Directories, worker)
	result.LinksAfter = readInboundLinks(ctx, endpoint, site.ID)
	return result, ctx.Err()
}

func (r *TexturesResult) runReaders(ctx context.Context, clientDirectories []string, worker Worker) {
	readerEnd := latencyRecorder{timeout: texturesTimeout}
	tilesByClient := make([]bitset.BitSet, len(clientDirectories))
	var mutex sync.Mutex
	var readers sync.WaitGroup
	for reader := worker.Index; reader < r.Options.ReaderCount; reader += worker.Count {
		client := reader / worker.Count % len(clientDirectories)
		readers.Go(func() {
			var err error
			for texture, tiles := range r.Options.listReads(reader) {
				err = cmp.Or(r.Options.readTiles(clientDirectories[client], texture, tiles), ctx.Err())
				if err != nil {
					break
				}
				mutex.Lock()
				for _, tile := range tiles {
					tilesByClient[client].Set(uint(texture*r.Options.countTilesPerTexture() + tile))
				}
				mutex.Unlock()
			}
			readerEnd.recordSample(time.Since(worker.StartTime), err)
		})
	}
	readers.Wait()
	r.ReaderEnd, r.ClientCount, r.Tiles = readerEnd.histogram, len(clientDirectories), &bitset.BitSet{}
	for _, tiles := range tilesByClient {
		r.Tiles.InPlaceUnion(&tiles)
		r.ClientBytes += int64(tiles.Count()) * tileSize
	}
}

// linkCounter is what one volume has sent over the link from its site to the reading site.
type linkCounter struct {
	Site      core.SiteID `json:"site"`
	Bandwidth config.Rate `json:"bandwidth_bytes_per_second"`
	SentBytes uint64      `json:"sent_bytes"`
	IsUnknown bool        `json:"is_unknown,omitempty"` // The volume did not answer.
}

// readInboundLinks returns the counter of each volume of the other sites, by name.
// It asks the senders, whose counters survive the loss of a volume of the reading site.
func readInboundLinks(ctx context.Context, endpoint *transport.Endpoint, reader core.SiteID) map[string]linkCounter {
	var senders []config.Node
	for _, site := range endpoint.Config().Sites {
		if site.ID != reader {
			senders = append(senders, endpoint.Config().ListNodes(site.ID, config.RoleVolume)...)
		}
	}
	statuses, _ := readVolumeStatuses(ctx, endpoint, senders) // The report names the volumes that did not answer.
	counters := map[string]linkCounter{}
	for index, node := range senders {
		counter := linkCounter{Site: node.Site, Bandwidth: endpoint.Config().GetLink(node.Site.Location(), reader.Location()).Bandwidth, IsUnknown: statuses[index] == nil}
		for _, link := range statuses[index].GetLinks() {
			if core.Location(link.GetLocation()) == reader.Location() {
				counter.SentBytes = link.GetSentBytes()
			}
		}
		counters[node.Name] = counter
	}
	return counters
}

// readVolumeStatuses returns the status of each of nodes. If one does not answer, its status is nil and the error is set.
func readVolumeStatuses(ctx context.Context, endpoint *transport.Endpoint, nodes []config.Node) ([]*pb.VolumeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, core.RemoteTimeout)
	defer cancel()
	statuses := make([]*pb.VolumeStatus, len(nodes))
	var calls errgroup.Group
	for index, node := range nodes {
		calls.Go(func() error {
			connection, err := endpoint.GetConnection(node)
			if err == nil {
				statuses[index], err = pb.NewVolumeClient(connection).GetVolumeStatus(ctx, &pb.VolumeStatusRequest{WithLinks: true})
			}
			return err
		})
	}
	return statuses, calls.Wait()
}
