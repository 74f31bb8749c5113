package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/meta/replication/protocol"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
	"github.com/tallowmere/shotfs/proto/pb"
)

// snapshotWorkload creates and deletes snapshots at all sites, and checks them. It identifies each by its
// nonce, because a site that has lost its state can use an ID again.
type snapshotWorkload struct {
	*simulation
	bootstrap *pb.BootstrapCommand
	// treeByNonce has the first description that any site gave of each snapshot.
	treeByNonce map[uint64]string
	// acknowledged has the snapshots whose creation succeeded, and whose deletion has not begun.
	acknowledged, deleted map[uint64]bool
}

// RunSnapshotSeed is RunSeed with snapshots.
func RunSnapshotSeed(seed uint64, logger *slog.Logger) (Summary, error) {
	return runSeedWith(seed, logger, (*simulation).startSnapshotWorkload)
}

func (s *simulation) startSnapshotWorkload() {
	w := &snapshotWorkload{treeByNonce: map[uint64]string{}, acknowledged: map[uint64]bool{}, deleted: map[uint64]bool{}}
	w.simulation, w.bootstrap = s, &pb.BootstrapCommand{ClusterVersion: s.sites[0].getStatus().ClusterVersion, Sites: s.sites[0].getStatus().Sites}
	s.finalCheck = w.checkFinalSnapshots
	s.scheduleRepeatedly(time.Second, func() bool {
		if chosen := drawElement(s, s.sites); chosen.leader != nil && !chosen.destroyed && chosen.isServing() {
			w.runStep(chosen)
		}
		return !s.workloadStopped
	})
}

func (s *site) listSnapshots() []*pb.Snapshot {
	snapshots, err := s.getView().ListAllSnapshots(0, math.MaxInt)
	s.checkError(err)
	return snapshots
}

func (w *snapshotWorkload) runStep(s *site) {
	if slices.Contains(w.listTrustedSites(), s) {
		w.checkSnapshots(s)
	}
	if ids, _, err := s.getView().ListReviewable(s.id, nil, math.MaxInt); len(ids) > 0 {
		s.checkError(err)
		s.submitMutation(&pb.Mutation{Operation: &pb.Mutation_ReviewPreserved{ReviewPreserved: &pb.ReviewPreserved{Ids: ids}}}, ignoreOutcome)
	}
	if snapshots := s.listSnapshots(); len(snapshots) > 0 && w.drawChance(0.2) {
		chosen := drawElement(w.simulation, snapshots)
		w.deleted[chosen.Nonce] = true
		s.submitMutation(&pb.Mutation{Operation: &pb.Mutation_DeleteSnapshot{DeleteSnapshot: &pb.DeleteSnapshot{Directory: chosen.Directory, Id: chosen.Id}}}, ignoreOutcome)
	} else {
		w.createSnapshot(s, (&client{site: s}).drawDirectory())
	}
}

// createSnapshot is Replicator.createSnapshot.
func (w *snapshotWorkload) createSnapshot(s *site, directory core.InodeID) {
	current, expectedLines, nonce := s.leader, maps.Clone(w.acknowledgedLines), w.allocateID()
	request := &pb.CreateSnapshot{Directory: uint64(directory), Name: fmt.Append(nil, nonce), Nonce: nonce}
	mutation, surveyTimeout := &pb.Mutation{Operation: &pb.Mutation_CreateSnapshot{CreateSnapshot: request}}, core.RemoteTimeout
	if w.drawChance(0.5) { // Sites that are only slow are then left out too.
		surveyTimeout = w.drawDuration(time.Second / 2)
	}
	finish := func(begun protocol.BegunSnapshot, failure error) {
		s.submitMutation(protocol.PlanSnapshotEnd(begun, failure), func(_ *pb.MutationResult, err error) {
			if cmp.Or(failure, err) != nil {
				w.countEvent("failed snapshot", "site", s.id, "nonce", nonce, "error", cmp.Or(failure, err))
				return
			}
			w.countEvent("snapshot", "site", s.id, "nonce", nonce, "unconfirmed", begun.Unconfirmed)
			if begun.Unconfirmed != 0 {
				w.counts["snapshot without every site"]++
			}
			w.acknowledged[nonce] = true
			w.checkAcknowledgedLines(s, begun.Snapshot, expectedLines)
		})
	}
	current.stepEngine(func() {
		current.engine.BeginSnapshot(mutation, core.RemoteTimeout, surveyTimeout, func(begun protocol.BegunSnapshot, err error) {
			if begun.Snapshot == nil || current != s.leader {
				return
			}
			if err == nil {
				err = protocol.CheckSnapshotOwners(context.Background(), s.getView(), begun)
			}
			s.scheduleEvent(0, func() { finish(begun, err) })
		})
	})
}

// checkAcknowledgedLines checks that each log in a new snapshot has the lines that were acknowledged, at any site, before its creation began.
func (w *snapshotWorkload) checkAcknowledgedLines(s *site, created *pb.Snapshot, expectedLines map[core.InodeID][]string) {
	snapshot, err := s.getView().OpenSnapshot(created.Id)
	if err != nil || s.outdated || s.retiring || w.exceedsFaultTolerance() { // It may have been deleted since.
		return
	}
	for _, fixture := range w.fixtures {
		if created.Directory != uint64(core.RootInode) && created.Directory != uint64(fixture) {
			continue
		}
		var content strings.Builder
		log, _ := snapshot.Lookup(fixture, []byte(logName), true) // A missing log has no line.
		for _, chunk := range log.GetVersion().GetChunks() {
			content.Write(chunk.GetInlineData())
		}
		for _, line := range expectedLines[fixture] {
			if !slices.Contains(slices.Collect(strings.Lines(content.String())), line) {
				w.failf("snapshot %d lacks line %q of the log in directory %d, which was acknowledged before it", created.Nonce, line, fixture)
			}
		}
	}
}

// treeReader is the present namespace or a snapshot.
type treeReader interface {
	ListEntries(directory core.InodeID, afterName []byte, limit int, detail namespace.Detail) ([]*pb.DirectoryEntry, bool, error)
}

// describeTree returns a line for each inode below directory.
func (s *simulation) describeTree(tree treeReader, directory uint64, path string) string {
	entries, _, err := tree.ListEntries(core.InodeID(directory), nil, core.MaxListCount, namespace.DetailChunks)
	s.checkError(err)
	var description strings.Builder
	for _, entry := range entries {
		inode := entry.GetInode()
		fmt.Fprintf(&description, "\n%s/%s %d %o", path, entry.GetName(), inode.GetId(), inode.GetMode())
		if core.IsDirectory(inode) {
			description.WriteString(s.describeTree(tree, inode.GetId(), path+"/"+string(entry.GetName())))
			continue
		}
		fmt.Fprintf(&description, " %d %d %d", inode.GetLinkCount(), inode.GetModifyTime(), inode.GetVersion().GetId())
		for _, chunk := range inode.GetVersion().GetChunks() {
			fmt.Fprintf(&description, " %x", chunk.GetId())
		}
	}
	return description.String()
}

// checkSnapshots checks that every site shows each snapshot alike, at all times.
func (w *snapshotWorkload) checkSnapshots(s *site) {
	for _, complete := range slices.DeleteFunc(s.listSnapshots(), (*pb.Snapshot).GetPending) {
		snapshot, err := s.getView().OpenSnapshot(complete.Id)
		w.checkError(err)
		tree := w.describeTree(snapshot, complete.Directory, "")
		if expected, wasSeen := w.treeByNonce[complete.Nonce]; wasSeen && tree != expected {
			w.failf("site %d shows snapshot %d as%s\nexpected%s", s.id, complete.Nonce, tree, expected)
		}
		w.treeByNonce[complete.Nonce] = tree
	}
}

// checkFinalSnapshots checks that no acknowledged snapshot is lost, and compares each with its model.
func (w *snapshotWorkload) checkFinalSnapshots() {
	for _, survivor := range w.listSurvivors() {
		w.checkSnapshots(survivor)
	}
	survivor := w.listSurvivors()[0]
	countDependencies := func(record *pb.Record) (count uint64) {
		for _, position := range record.GetDependencies() {
			count += position
		}
		return count
	}
	records := slices.SortedFunc(maps.Keys(survivor.listAdoptedRecords()), func(a, b *pb.Record) int { return cmp.Compare(countDependencies(a), countDependencies(b)) })
	for _, snapshot := range slices.DeleteFunc(survivor.listSnapshots(), (*pb.Snapshot).GetPending) {
		delete(w.acknowledged, snapshot.Nonce)
		w.counts["snapshot equal to its model"]++
		if expected := w.replayCut(records, snapshot); w.treeByNonce[snapshot.Nonce] != expected {
			w.failf("snapshot %d shows%s\nexpected%s", snapshot.Nonce, w.treeByNonce[snapshot.Nonce], expected)
		}
	}
	for _, nonce := range slices.Sorted(maps.Keys(w.acknowledged)) {
		if !w.deleted[nonce] && !w.exceedsFaultTolerance() {
			w.failf("acknowledged snapshot %d is lost", nonce)
		}
	}
}

// replayCut is the model of a snapshot: the present tree of a new site that has imported exactly those of records, which are in a causal order, that do not follow its marker.
func (w *snapshotWorkload) replayCut(records []*pb.Record, snapshot *pb.Snapshot) string {
	marker := records[slices.IndexFunc(records, func(record *pb.Record) bool {
		return slices.ContainsFunc(record.GetEffects(), func(effect *pb.Effect) bool { return effect.GetSnapshot().GetBegin().GetNonce() == snapshot.Nonce })
	})]
	cut := slices.DeleteFunc(slices.Clone(records), func(record *pb.Record) bool {
		return core.Vector(record.GetDependencies()).Get(core.SiteID(marker.GetSite())) >= marker.GetPosition()
	})
	for index, record := range cut { // They were recorded before their deferred copies, which the model does not show.
		if record.GetDeferredCopyCount() > 0 {
			cut[index] = proto.CloneOf(record)
			cut[index].DeferredCopies = slices.Repeat([]*pb.DeferredCopy{{}}, int(record.GetDeferredCopyCount()))
		}
	}
	store, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: pebbleio.NewLogger(slog.Default())})
	if w.checkError(err); err != nil {
		return ""
	}
	batch, machine := store.NewIndexedBatch(), namespace.NewMachine(1)
	defer func() { w.checkError(errors.Join(batch.Close(), store.Close())) }()
	for _, command := range []*pb.Command{
		{Step: &pb.Command_Bootstrap{Bootstrap: w.bootstrap}},
		{Step: &pb.Command_Recovery{Recovery: &pb.RecoveryCommand{Recovering: true}}},
		{Step: &pb.Command_Import{Import: &pb.ImportCommand{Records: cut}}},
	} {
		result, err := machine.Apply(batch, 1, command)
		if err != nil || result.Refusal != nil || len(result.Records) != len(command.GetImport().GetRecords()) {
			w.failf("the model of snapshot %d cannot apply its %d records: %+v, %w", snapshot.Nonce, len(cut), result, err)
			return ""
		}
	}
	return w.describeTree(namespace.NewView(batch), snapshot.Directory, "")
}
