package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devtools/bench/studio"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	committerCountPerSite = 8
	// activeDirectoryCount directories receive commits at any time, in turn, so that consecutive commits read unrelated blocks.
	activeDirectoryCount = 500
	// maxConcurrentCommits allows 16,000 commits a second at a round trip of 250 ms.
	maxConcurrentCommits = 4096
)

// committer saves files as a mount does, with a lookup and a durable commit, but stores no chunk.
type committer struct {
	*metaclient.Client
	lease *metaclient.Lease
}

// commitFiles saves files into random directories of the loaded tree for one round, each at its owner.
// Every second directory has its files replaced, and the others get new ones.
func (r *namespaceRun) commitFiles(ctx context.Context) (string, error) {
	committers := map[core.SiteID][]committer{}
	for index := range committerCountPerSite * len(r.tree.Sites) {
		site := r.tree.Sites[index%len(r.tree.Sites)]
		client := metaclient.New(r.endpoint, site, metaclient.Options{})
		defer client.Close()
		lease, err := client.AcquireLease(ctx, nil)
		if err != nil {
			return "", err
		}
		committers[site] = append(committers[site], committer{client, lease})
	}
	directories, runID := rand.Perm(int(r.tree.GetFileCount()/studio.FilesPerDirectory)), rand.Uint32()
	latency, activeCount := latencyRecorder{timeout: r.options.Load.Timeout}, min(activeDirectoryCount, len(directories))
	load := schedule{startTime: time.Now(), duration: r.options.Load.Duration, timeout: r.options.Load.Timeout, concurrency: maxConcurrentCommits}
	usage := r.target.measureUsage(func() {
		load.runOperations(ctx, r.options.CommitsPerSecond, func(ctx context.Context, index int, scheduledTime time.Time) {
			turn := index/(activeCount*studio.FilesPerDirectory)*activeCount + index%activeCount
			fileIndex := uint64(directories[turn%len(directories)]*studio.FilesPerDirectory + index/activeCount%studio.FilesPerDirectory)
			link, isReplacement := r.tree.GetLink(fileIndex), turn%2 == 0
			if !isReplacement {
				link.Name = fmt.Appendf(link.Name, ".%x.%d", runID, turn)
			}
			err := committers[r.tree.GetOwner(fileIndex)][index/activeCount%committerCountPerSite].commitFile(ctx, link, isReplacement, r.tree)
			latency.recordSample(time.Since(scheduledTime), err)
		})
	})
	summary := latency.buildSummary()
	r.report.Commits = &summary
	result := fmt.Sprintf("%.0f commits/s of %.0f offered; the meta nodes used %.0f µs of CPU for each", float64(summary.Count)/time.Since(load.startTime).Seconds(),
		r.options.CommitsPerSecond, usage[config.RoleMeta].CPUSeconds*1e6/float64(max(summary.Count, 1)))
	if r.options.KeepVersions == 0 {
		return result, nil
	}
	lag, err := r.measureExpiryLag(ctx, committers[r.tree.GetOwner(0)][0])
	return fmt.Sprintf("%s; the last version expired %.1f s after it was due", result, lag.Seconds()), err
}

// setRetention precedes the load, so that the change of the policy scans an empty namespace.
func (r *namespaceRun) setRetention(ctx context.Context) error {
	if r.options.KeepVersions == 0 {
		return nil
	}
	return r.target.replacePolicy(ctx, fmt.Sprintf("- {match: /**, keep_versions: %v}\n", config.Duration(r.options.KeepVersions)))
}

// measureExpiryLag replaces the first file, whose old version then is the last in its owner's expiry queue.
func (r *namespaceRun) measureExpiryLag(ctx context.Context, owner committer) (time.Duration, error) {
	link, dueTime := r.tree.GetLink(0), time.Now().Add(r.options.KeepVersions)
	if err := owner.commitFile(ctx, link, true, r.tree); err != nil {
		return 0, err
	}
	answer, err := owner.QueryOne(ctx, metaclient.NewLookupQuery(core.InodeID(link.GetParent()), string(link.GetName())))
	for ; err == nil; err = cmp.Or(err, core.Sleep(ctx, joinPollInterval)) {
		var versions []*pb.Version
		if versions, err = owner.ListVersions(ctx, core.InodeID(answer.GetInode().GetId())); len(versions) == 1 {
			break
		}
	}
	return time.Since(dueTime), err
}

func (c committer) commitFile(ctx context.Context, link *pb.Link, isReplacement bool, tree *studio.Tree) error {
	answer, err := c.QueryOne(ctx, metaclient.NewLookupQuery(core.InodeID(link.GetParent()), string(link.GetName())))
	if err != nil && (isReplacement || !core.IsNotFound(err)) {
		return err
	}
	id, err := c.lease.AllocateInode()
	if err != nil {
		return err
	}
	version, locations := &pb.Version{Id: rand.Uint64() | 1}, core.NewLocationSet(c.Site().Location(), tree.Sites[int(c.Site())%len(tree.Sites)].Location())
	for range tree.ChunkCount {
		chunkID := core.NewChunkID()
		version.Chunks = append(version.Chunks, &pb.Chunk{Id: chunkID[:], Offset: version.Size, Length: core.MaxChunkSize, Checksum: rand.Uint64(), Locations: uint64(locations), New: true})
		version.Size += core.MaxChunkSize
	}
	if isReplacement { // The cold lookups check the size.
		last := version.Chunks[len(version.Chunks)-1]
		version.Size = answer.GetInode().GetVersion().GetSize()
		last.Length = uint32(version.Size - last.Offset)
	}
	commit := &pb.CommitFile{
		Inode: uint64(id), Link: link, Mode: pb.CommitMode_COMMIT_MODE_REPLACE, BaseVersionId: answer.GetInode().GetVersion().GetId(), Version: version,
		InitialAttributes: &pb.AttributeChange{Mode: new(uint32(0o664))},
	}
	_, err = c.lease.Mutate(ctx, &pb.Mutation{Durable: true, Operation: &pb.Mutation_CommitFile{CommitFile: commit}})
	return err
}
