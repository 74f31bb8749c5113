package simulation

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Random limits are about what a directory of the workload holds, so that some changes fit and others do not.
const maxByteLimit, maxFileLimit = 800, 150

// quotaWorkload sets quotas and purges at all sites, and checks each change against the quotas that its owner had.
// CheckInvariants compares the totals with a recount in every run.
type quotaWorkload struct {
	*simulation
	directories []core.InodeID // Those that may have a quota.
}

// RunQuotaSeed is RunSeed with quotas.
func RunQuotaSeed(seed uint64, logger *slog.Logger) (Summary, error) {
	return runSeedWith(seed, logger, (*simulation).startQuotaWorkload)
}

func (s *simulation) startQuotaWorkload() {
	w := &quotaWorkload{simulation: s}
	s.observeMutation, s.finalCheck = w.observeMutation, w.checkFinalTotals
	s.scheduleRepeatedly(time.Second, func() bool {
		if chosen := drawElement(s, s.sites); chosen.leader != nil && chosen.isServing() {
			w.runStep(chosen)
		}
		return !s.workloadStopped
	})
}

func (w *quotaWorkload) runStep(s *site) {
	directory, mutation := (&client{site: s}).drawDirectory(), &pb.Mutation{Operation: &pb.Mutation_BackfillUsage{BackfillUsage: &pb.BackfillUsage{}}}
	switch page, err := s.getView().ListRetained(&pb.RetainedQuery{Directory: uint64(directory)}); {
	case err != nil: // The site has yet to run its backfill.
	case w.drawChance(0.5):
		for _, subdirectory := range page.GetSubdirectories() {
			page.Versions = append(page.Versions, &pb.Pin{Inode: subdirectory})
		}
		mutation.Operation = &pb.Mutation_PurgeVersions{PurgeVersions: &pb.PurgeVersions{Versions: page.GetVersions()}}
	default:
		if !slices.Contains(w.directories, directory) {
			w.directories = append(w.directories, directory)
		}
		quota := &pb.SetQuota{Directory: uint64(directory), ByteLimit: new(w.random.Uint64N(maxByteLimit)), FileLimit: new(w.random.Uint64N(maxFileLimit))}
		mutation.Operation = &pb.Mutation_SetQuota{SetQuota: quota}
	}
	s.submitMutation(mutation, ignoreOutcome)
}

// listTrees has an element for each of w.directories: nil if s lacks it.
func (w *quotaWorkload) listTrees(s *site) (trees []*pb.TreeUsage) {
	view := s.getView()
	for _, directory := range w.directories {
		usage, _ := view.GetUsage(directory)
		trees = append(trees, usage.GetTree())
	}
	return trees
}

// observeMutation precedes the application of mutation, and returns the check of its result.
func (w *quotaWorkload) observeMutation(s *site, mutation *pb.Mutation) func(*namespace.Result) {
	before := w.listTrees(s)
	return func(result *namespace.Result) {
		if len(result.Records) == 0 {
			return
		}
		if core.GetKind(result.Refusal) == core.KindQuotaExceeded {
			w.counts["quota refusal"]++
			w.checkRefusal(s, mutation, before)
		}
		for index, after := range w.listTrees(s) {
			used, previous := core.GetCharge(after), core.GetCharge(before[index])
			isExceeded := func(limit, used, previous uint64) bool { return limit != 0 && used > max(limit, previous) }
			if quota := before[index].GetQuota(); !removesHardLink(result.Records[0]) &&
				(isExceeded(quota.GetByteLimit(), used.ByteCount, previous.ByteCount) || isExceeded(quota.GetFileLimit(), used.FileCount, previous.FileCount)) {
				w.failf("site %d let %v take %v to %v", s.id, mutation, before[index], after)
			}
		}
	}
}

// removesHardLink reports whether record removes a name of a file that keeps another, to which its charge may then move.
func removesHardLink(record *pb.Record) bool {
	return slices.ContainsFunc(record.GetEffects(), func(removal *pb.Effect) bool {
		return removal.GetRemoveLink() != nil && !slices.ContainsFunc(record.GetEffects(), func(other *pb.Effect) bool {
			return other.GetInode() == removal.GetInode() && (other.GetAddLink() != nil || other.GetDelete() != nil)
		})
	})
}

// checkRefusal requires that no removal is refused, and no commit that fits in every tree.
func (w *quotaWorkload) checkRefusal(s *site, mutation *pb.Mutation, trees []*pb.TreeUsage) {
	freeBytes, freeFiles := core.GetHeadroom(trees...)
	commit := mutation.GetCommitFile()
	if mutation.GetRemoveEntry() != nil || commit != nil && freeFiles > 0 && commit.GetVersion().GetSize() <= uint64(freeBytes) {
		w.failf("site %d refused %v, although its quotas were %v", s.id, mutation, trees)
	}
}

// checkFinalTotals requires that the survivors, which have applied the same records, report the same usage of every directory.
func (w *quotaWorkload) checkFinalTotals() {
	survivors := w.listSurvivors()
	for _, survivor := range survivors {
		if survivor.getStatus().ClusterVersion >= core.ClusterVersion5 {
			_, err := survivor.executeMutation(&pb.Mutation{Operation: &pb.Mutation_BackfillUsage{BackfillUsage: &pb.BackfillUsage{}}})
			w.checkError(err)
		}
	}
	inodes, err := survivors[0].getView().ListInodes(0, math.MaxInt, false)
	w.checkError(err)
	for _, inode := range inodes {
		expected, err := survivors[0].getView().GetUsage(core.InodeID(inode.GetId()))
		w.checkError(err)
		for _, survivor := range survivors {
			if actual, _ := survivor.getView().GetUsage(core.InodeID(inode.GetId())); !proto.Equal(actual, expected) {
				w.failf("site %d reports %v, and site %d reports %v", survivor.id, actual, survivors[0].id, expected)
			}
		}
	}
}
