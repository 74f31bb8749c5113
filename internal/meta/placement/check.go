package placement

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// checkBatchSize is the number of files, from any directories, that share a round trip to each location.
	checkBatchSize = 1024
	// checkConcurrency is the number of batches in flight.
	checkConcurrency = 16
)

func (s server) CheckTree(request *pb.CheckTreeRequest, stream grpc.ServerStreamingServer[pb.TreeProgress]) error {
	ctx := stream.Context()
	r, _, err := s.openInode(ctx, request.GetInode())
	if err != nil {
		return err
	}
	if core.InodeID(request.GetInode()) == core.RootInode {
		// The walk below trusts the namespace's own structure, so a whole check starts with that.
		if err := s.options.View(func(view *namespace.View) error { return view.CheckInvariants(ctx) }); err != nil {
			return err
		}
		if replaceArchive := s.options.ReplaceArchive; replaceArchive != nil && requireAdministrator(ctx, "replace the archive") == nil {
			if err := replaceArchive(ctx); err != nil {
				return err
			}
		}
	}
	reporter := newProgressReporter(throttleProgress(stream))
	task := includeDeleted(newTreeTask(core.InodeID(request.GetInode()), nil))
	var batch []*file
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(checkConcurrency)
	err = r.walkTree(ctx, treeWalk{task: task}, func(files []*file) error {
		batch = append(batch, slices.DeleteFunc(files, (*file).isDirectory)...)
		if len(batch) < checkBatchSize && len(task.GetStack()) > 0 {
			return nil
		}
		checked := batch
		batch = nil
		checks.Go(func() error { return r.checkFiles(ctx, checked, reporter) })
		return nil
	})
	if err := cmp.Or(checks.Wait(), err); err != nil {
		return err
	}
	return stream.Send(reporter.progress)
}

// checkFiles verifies every listed copy of files, and asks the sites to replace those that failed.
func (r *reconciler) checkFiles(ctx context.Context, files []*file, reporter *progressReporter) error {
	topology := r.getTopology()
	problemByFile := map[*file]error{}
	var copies []listedCopies
	for _, f := range files {
		for plan := range topology.planChunks(f) {
			copies = append(copies, listedCopies{f, plan, plan.held})
			if err := topology.checkListedLocations(f, plan); err != nil {
				problemByFile[f] = err
			}
		}
	}
	lostCopies, damagedCopies, err := r.findBadCopies(ctx, copies, true)
	if err != nil {
		return err
	}
	for _, damaged := range damagedCopies { // Their volumes repair them, so they need no audit.
		if problemByFile[damaged.file] == nil && r.isStillListed(topology, damaged) {
			problemByFile[damaged.file] = core.Errorf(core.KindUnprotected, "the chunk at offset %d has a corrupt copy or fragment at %s; repair is scheduled",
				damaged.plan.chunk.GetOffset(), strings.Join(r.options.Endpoint.Config().ListLocationNames(damaged.locations), ", "))
		}
	}
	var directories []uint64
	getBucketError := sync.OnceValue(func() string { return formatBucketError(r.volumes.GetStatus(ctx)...) })
	for _, lost := range lostCopies {
		if core.GetKind(problemByFile[lost.file]) != core.KindCorrupt && r.isStillListed(topology, lost) {
			problemByFile[lost.file] = r.describeLoss(lost, getBucketError)
			directories = append(directories, uint64(lost.file.getTaskDirectory()))
		}
	}
	for _, f := range files {
		reporter.addFile(f, problemByFile[f])
	}
	if len(directories) > 0 {
		r.requestAudits(ctx, slices.Compact(directories))
	}
	return nil
}

// checkListedLocations finds the problems of a chunk that show in the namespace alone.
func (t topology) checkListedLocations(f *file, plan chunkPlan) error {
	switch {
	case plan.held == 0 && plan.chunk.GetArchived():
		return core.Errorf(core.KindCorrupt, "the chunk at offset %d is only in the bucket, which this site's configuration lacks", plan.chunk.GetOffset())
	case plan.held == 0:
		return core.Errorf(core.KindCorrupt, "every location of the chunk at offset %d is retired", plan.chunk.GetOffset())
	case plan.held.Contains(core.LocationInline):
		return core.ComputeChecksumTable(plan.chunk.GetInlineData()).Verify(int(plan.chunk.GetLength()), plan.chunk.GetChecksum())
	case plan.chunk.GetArchived() && t.isBucketMultiSite:
	case !plan.held.SurvivesSiteLoss() && !f.objective.SiteDurability:
		return core.Errorf(core.KindUnprotected, "the chunk at offset %d is in only one location", plan.chunk.GetOffset())
	}
	return nil
}

// isStillListed excludes copies that were dropped or released while they were being verified.
func (r *reconciler) isStillListed(topology topology, lost listedCopies) bool {
	f, err := r.loadFile(core.InodeID(lost.file.inode.GetId()))
	if err != nil || f == nil {
		return err != nil
	}
	for plan := range topology.planChunks(f) {
		if slices.Equal(plan.chunk.GetId(), lost.plan.chunk.GetId()) {
			return plan.held&lost.locations != 0
		}
	}
	return false
}

// formatBucketError returns a suffix for a message: why a request of one of volumes to the bucket failed, or "".
func formatBucketError(volumes ...volumeclient.NodeStatus) string {
	for _, volume := range volumes {
		if cause := volume.Status.GetBucketError(); cause != "" {
			return " (" + cause + ")"
		}
	}
	return ""
}

func (r *reconciler) describeLoss(lost listedCopies, getBucketError func() string) error {
	var names []string
	for location := range lost.locations.All() {
		name := r.options.Endpoint.Config().GetLocationName(location)
		if location == core.LocationBucket {
			name += getBucketError()
		}
		names = append(names, name)
	}
	version := "a retained version"
	if lost.plan.isCurrent {
		version = "the current version"
	}
	kind, consequence := core.KindUnprotected, "repair is scheduled"
	if lost.locations == lost.plan.held {
		kind, consequence = core.KindCorrupt, "no intact copy was found"
	}
	return core.Errorf(kind, "the chunk at offset %d of %s is missing, corrupt or unreachable at %s; %s",
		lost.plan.chunk.GetOffset(), version, strings.Join(names, ", "), consequence)
}

// requestAudits schedules an audit of directories at every reachable site.
func (r *reconciler) requestAudits(ctx context.Context, directories []uint64) {
	r.scheduleAudits(directories)
	ctx, cancel := context.WithTimeout(ctx, core.RemoteTimeout)
	defer cancel()
	for site := range (r.getTopology().reachable &^ bucketSet).Without(r.site.Location()).All() {
		if err := r.forwardAudit(ctx, &pb.AuditDirectoriesRequest{Directories: directories, Site: uint32(site)}); err != nil {
			slog.Warn("cannot schedule an audit at another site", "site", site, "error", err)
		}
	}
}

func (r *reconciler) forwardAudit(ctx context.Context, request *pb.AuditDirectoriesRequest) error {
	peer, err := r.getPeer(ctx, core.Location(request.GetSite()))
	if err == nil {
		_, err = callLeader(ctx, peer, pb.PlacementClient.AuditDirectories, request)
	}
	return err
}
