package placement

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	backlogPollInterval = 500 * time.Millisecond
	// backlogPageSize is the number of copies that one Raft command reports.
	backlogPageSize = 1024
	// backlogConcurrency fills a link of 2 Gbit/s and 250 ms with frames of 250 KB. The volumes bound the memory.
	backlogConcurrency = 256
	// maxImportLag is how many records of its peers a site may lack when it copies. They may hold a new residency rule.
	maxImportLag = 64
)

// BacklogDrainer makes the second copies of the chunks that its site saved in offline mode.
type BacklogDrainer struct {
	options Options
	problem atomic.Pointer[error]
}

// NewBacklogDrainer performs no I/O.
func (s *Service) NewBacklogDrainer() *BacklogDrainer { return &BacklogDrainer{options: s.options} }

// GetProblem returns why the oldest chunk that failed was not copied, or "".
func (d *BacklogDrainer) GetProblem() string {
	if problem := d.problem.Load(); problem != nil && *problem != nil {
		return (*problem).Error()
	}
	return ""
}

// RunAsLeader works until ctx ends. All its progress is in the namespace.
func (d *BacklogDrainer) RunAsLeader(ctx context.Context) {
	defer d.problem.Store(nil)
	core.RunPeriodically(ctx, backlogPollInterval, func() {
		var problem error
		if status, err := namespace.ReadView(d.options.View, (*namespace.View).GetStatus); err == nil && status.Offline.GetChunkCount() > 0 && d.isCaughtUp() {
			problem = d.drainBacklog(ctx)
		}
		d.problem.Store(&problem)
	})
}

func (d *BacklogDrainer) isCaughtUp() bool {
	peers := d.options.GetPeerStatus()
	if len(peers) == 0 { // A new leader also has no status of its peers.
		status, err := namespace.ReadView(d.options.View, (*namespace.View).GetStatus)
		return err == nil && status.ActiveSites.Len() == 1
	}
	isAhead := func(peer *pb.PeerStatus) bool { return peer.GetReachable() && peer.GetBacklogRecords() > maxImportLag }
	return slices.ContainsFunc(peers, (*pb.PeerStatus).GetReachable) && !slices.ContainsFunc(peers, isAhead)
}

// drainBacklog tries each chunk once. A failure withholds the later records, but their chunks are still copied.
func (d *BacklogDrainer) drainBacklog(ctx context.Context) (firstFailure error) {
	volumes := volumeclient.New(d.options.Endpoint, d.options.Endpoint.Identity().Site)
	defer volumes.Close()
	for after := (*pb.StoredBacklogEntry)(nil); ctx.Err() == nil && d.isCaughtUp(); {
		page, err := namespace.ReadView(d.options.View, func(view *namespace.View) ([]namespace.BacklogEntry, error) {
			return view.ListBacklog(after, backlogPageSize)
		})
		if err != nil || len(page) == 0 {
			return cmp.Or(firstFailure, err)
		}
		firstFailure, after = cmp.Or(firstFailure, d.drainPage(ctx, volumes, page)), page[len(page)-1].StoredBacklogEntry
		d.problem.Store(new(firstFailure))
	}
	return firstFailure
}

func (d *BacklogDrainer) drainPage(ctx context.Context, volumes *volumeclient.Client, page []namespace.BacklogEntry) error {
	copies, failures := make([]*pb.DeferredCopy, len(page)), make([]error, len(page))
	var transfers errgroup.Group
	transfers.SetLimit(backlogConcurrency)
	for index, entry := range page {
		transfers.Go(func() error {
			copies[index], failures[index] = makeDeferredCopy(ctx, volumes, entry)
			return nil
		})
	}
	err := transfers.Wait()
	request := &pb.AddDeferredCopies{Copies: slices.DeleteFunc(copies, func(deferred *pb.DeferredCopy) bool { return deferred == nil })}
	if len(request.Copies) > 0 {
		_, err = d.options.Submit(ctx, &pb.Mutation{Operation: &pb.Mutation_AddDeferredCopies{AddDeferredCopies: request}})
	}
	return cmp.Or(append(failures, err)...)
}

func makeDeferredCopy(ctx context.Context, volumes *volumeclient.Client, entry namespace.BacklogEntry) (deferred *pb.DeferredCopy, err error) {
	locations := entry.Held
	if locations == 0 {
		locations, err = volumes.CopyOffSite(ctx, entry.GetChunk(), core.LeaseID(entry.GetLease()), entry.Allowed, entry.Preferred)
	}
	deferred = &pb.DeferredCopy{Inode: entry.GetInode(), ChunkId: entry.GetChunk().GetId()}
	for location := range locations.All() {
		deferred.Location = uint32(location)
	}
	switch isLost := core.GetKind(err) == core.KindChunkMissing || core.GetKind(err) == core.KindCorrupt; {
	case err == nil, isLost && entry.Path == "":
		return deferred, nil
	case isLost:
		return nil, fmt.Errorf("%s has lost its local copies; remove it or save it again: %w", entry.Path, err)
	}
	return nil, fmt.Errorf("%s: %w", cmp.Or(entry.Path, "a superseded version"), err)
}
