package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const sealCheckInterval = 50 * time.Millisecond

// sealWorkload seals and unseals trees at all sites. It models the mounts of each site as one that renews
// its lease on every active seal at every check, and requires that no site changes a tree under such a lease.
type sealWorkload struct {
	*simulation
	leases []*sealLease
	// treeBySeal has the first description that any site gave of the tree of each active seal.
	treeBySeal map[string]string
}

// sealLease is one site's latest observation of an active seal.
type sealLease struct {
	site      *site
	directory core.InodeID
	tree      string
	vector    core.Vector
	isExpired bool
}

// RunSealSeed is RunSeed with sealed trees.
func RunSealSeed(seed uint64, logger *slog.Logger) (Summary, error) {
	return runSeedWith(seed, logger, (*simulation).startSealWorkload)
}

func (s *simulation) startSealWorkload() {
	w := &sealWorkload{simulation: s, treeBySeal: map[string]string{}}
	s.scheduleRepeatedly(time.Second/2, func() bool {
		if chosen := drawElement(s, s.sites); chosen.leader != nil && !chosen.destroyed && chosen.isServing() {
			w.runStep(chosen)
		}
		return !s.workloadStopped
	})
	s.scheduleRepeatedly(sealCheckInterval, func() bool {
		w.checkLeases()
		return !s.workloadStopped
	})
}

func (s *site) listSealedDirectories() (directories []*pb.Inode) {
	for _, inode := range s.listInodes() {
		if inode.GetSeal().GetState() != pb.SealState_SEAL_STATE_NONE {
			directories = append(directories, inode)
		}
	}
	return directories
}

func (w *sealWorkload) runStep(s *site) {
	request := &pb.ChangeSeal{State: pb.SealState_SEAL_STATE_PENDING, CacheTimeoutNanoseconds: int64(core.MinSealCacheTimeout)}
	directory, err := s.getView().GetInode((&client{site: s}).drawDirectory(), false)
	w.checkError(err)
	if sealed := s.listSealedDirectories(); len(sealed) > 0 && w.drawChance(0.7) {
		directory, request.State = drawElement(w.simulation, sealed), pb.SealState_SEAL_STATE_WITHDRAWING
	} else if directory.GetId() == uint64(core.RootInode) { // That would stop the whole workload.
		return
	}
	request.Directory, request.ExpectedGeneration = directory.GetId(), directory.GetSeal().GetGeneration()
	w.changeSeal(s, request)
}

// changeSeal is metaclient.Client.SealTree or UnsealTree.
func (w *sealWorkload) changeSeal(s *site, request *pb.ChangeSeal) {
	current := s.leader
	if current == nil {
		return
	}
	inspect := func(directory core.InodeID, sites core.LocationSet, setResult func(namespace.TreeInspection, error)) func() bool {
		setResult(namespace.ReadView(current.engine.Environment.View, func(view *namespace.View) (namespace.TreeInspection, error) {
			return view.InspectTree(context.Background(), directory, sites)
		}))
		return func() bool { return true }
	}
	current.stepEngine(func() {
		current.engine.ChangeSeal(&pb.Mutation{Operation: &pb.Mutation_ChangeSeal{ChangeSeal: request}}, core.RemoteTimeout, inspect, func(result *pb.MutationResult, err error) {
			seal := result.GetInode().GetSeal()
			if err != nil {
				w.countEvent("failed seal change", "site", s.id, "request", request, "error", err)
				return
			}
			w.countEvent(seal.GetState().String(), "site", s.id, "request", request)
			if seal.GetState() == pb.SealState_SEAL_STATE_WITHDRAWN {
				s.scheduleEvent(core.GetUnsealDelay(seal), func() {
					w.changeSeal(s, &pb.ChangeSeal{Directory: request.Directory, ExpectedGeneration: seal.GetGeneration()})
				})
			}
		})
	})
}

// describeSealedTree has all that a kernel caches, except the link counts and change times of files.
func (s *site) describeSealedTree(directory core.InodeID, path string) string {
	entries, _, err := s.getView().ListEntries(directory, nil, core.MaxListCount, namespace.DetailAttributes)
	if core.IsNotFound(err) {
		return "removed"
	}
	s.checkError(err)
	var description strings.Builder
	for _, entry := range entries {
		inode, entryPath := entry.GetInode(), path+"/"+string(entry.GetName())
		fmt.Fprintf(&description, "\n%s %d %o %d %d", entryPath, inode.GetId(), inode.GetMode(), inode.GetModifyTime(), inode.GetVersion().GetId())
		if core.IsDirectory(inode) {
			description.WriteString(s.describeSealedTree(core.InodeID(inode.GetId()), entryPath))
		}
	}
	return description.String()
}

func (w *sealWorkload) checkLeases() {
	if w.exceedsFaultTolerance() {
		return
	}
	var unexpired []*sealLease
	for _, lease := range w.leases {
		if !lease.isExpired && !lease.site.destroyed && !lease.site.retiring {
			unexpired = append(unexpired, lease)
		}
	}
	w.leases = unexpired
	for _, s := range w.listTrustedSites() {
		if s.isServing() {
			w.checkSite(s)
		}
	}
}

// checkSite compares s with the leases of every site whose state it has reached, and renews its own.
func (w *sealWorkload) checkSite(s *site) {
	vector, err := s.getView().GetVector()
	w.checkError(err)
	treeByDirectory := map[core.InodeID]string{}
	describeTree := func(directory core.InodeID) string {
		if _, isKnown := treeByDirectory[directory]; !isKnown {
			treeByDirectory[directory] = s.describeSealedTree(directory, "")
		}
		return treeByDirectory[directory]
	}
	for _, lease := range w.leases {
		if vector.Covers(lease.vector) && describeTree(lease.directory) != lease.tree {
			w.failf("site %d shows directory %d as%s\nbut site %d caches it as%s", s.id, lease.directory, describeTree(lease.directory), lease.site.id, lease.tree)
		}
	}
	for _, directory := range s.listSealedDirectories() {
		id, seal := core.InodeID(directory.GetId()), directory.GetSeal()
		if seal.GetState() != pb.SealState_SEAL_STATE_ACTIVE {
			continue
		}
		key := fmt.Sprint(id, seal.GetGeneration(), seal.GetChangeTime())
		if expected, wasSeen := w.treeBySeal[key]; wasSeen && describeTree(id) != expected {
			w.failf("site %d shows sealed directory %d as%s\nexpected%s", s.id, id, describeTree(id), expected)
		}
		lease := &sealLease{site: s, directory: id, tree: describeTree(id), vector: vector}
		w.treeBySeal[key], w.leases = lease.tree, append(w.leases, lease)
		w.scheduleEvent(core.GetSealCacheTimeout(seal), func() { lease.isExpired = true })
	}
}
