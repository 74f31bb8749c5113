package meta

import (
	"cmp"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

// queryExecutor answers the queries of one caller from one snapshot.
type queryExecutor struct {
	authorizer

	site core.SiteID
	// snapshot is set while a query of a snapshot is answered.
	snapshot *namespace.SnapshotView
}

func (e queryExecutor) executeQuery(query *pb.Query) (*pb.Answer, error) {
	if query.GetSnapshot() != 0 {
		return e.executeSnapshotQuery(query)
	}
	if err := cmp.Or(e.checkQuery(query), e.checkNotExpired(query)); err != nil {
		return nil, err
	}
	withChunks := !query.GetOmitChunks()
	e.view.AbridgesChunks = query.GetAbridgesChunks()
	defer func() { e.view.AbridgesChunks = false }()
	switch request := query.GetQuery().(type) {
	case *pb.Query_Lookup:
		return e.answerWithInode(e.lookUp(request.Lookup.GetParent(), request.Lookup.GetName(), withChunks))
	case *pb.Query_GetInode:
		return e.answerWithInode(e.view.GetInode(core.InodeID(request.GetInode), withChunks))
	case *pb.Query_List:
		answer, err := listEntries(e.view.ListEntries, request.List, withChunks)
		if err == nil && !withChunks && request.List.GetWithSectorCounts() {
			err = e.view.CountListedSectors(answer.GetEntries())
		}
		return answer, err
	case *pb.Query_GetSealedTree:
		top, err := e.view.GetSealedTree(core.InodeID(request.GetSealedTree))
		return &pb.Answer{Inode: top}, err
	case *pb.Query_ListDeleted:
		return listEntries(e.listDeletedEntries, request.ListDeleted, withChunks)
	case *pb.Query_ListVersions:
		return e.listVersions(request.ListVersions, withChunks)
	case *pb.Query_NameHistory:
		return e.listNameHistory(request.NameHistory)
	case *pb.Query_PastInode:
		return e.getPastInode(request.PastInode, withChunks)
	case *pb.Query_PastAccess:
		return &pb.Answer{}, e.view.CheckPastAccess(request.PastAccess, cmp.Or(e.identity.Subtree, "/"))
	case *pb.Query_ListSnapshots:
		return e.listSnapshots(request.ListSnapshots)
	case *pb.Query_SnapshotsWithin:
		return e.listSnapshotsWithin(request.SnapshotsWithin)
	case *pb.Query_SnapshotUsage:
		return e.getSnapshotUsage(request.SnapshotUsage)
	case *pb.Query_GetUsage:
		usage, err := e.view.GetUsage(core.InodeID(request.GetUsage))
		return &pb.Answer{Usage: usage}, err
	case *pb.Query_ListRetained:
		page, err := e.view.ListRetained(request.ListRetained)
		return &pb.Answer{Retained: page}, err
	case *pb.Query_GetPaths:
		return e.listPaths(request.GetPaths)
	case *pb.Query_Resolve:
		return e.resolveNames(request.Resolve, withChunks)
	default:
		return nil, core.Errorf(core.KindUnsupported, "unknown query type %T", request)
	}
}

func (e queryExecutor) lookUp(parent uint64, name []byte, withChunks bool) (*pb.Inode, error) {
	if e.snapshot != nil {
		return e.snapshot.Lookup(core.InodeID(parent), name, withChunks)
	}
	if err := e.checkTraversal(parent, name); err != nil {
		return nil, err
	}
	return e.view.Lookup(core.InodeID(parent), name, withChunks)
}

func (e queryExecutor) answerWithInode(inode *pb.Inode, err error) (*pb.Answer, error) {
	if err != nil {
		return nil, err
	}
	allowed, err := e.applyResidency(inode)
	return &pb.Answer{Inode: inode, AllowedLocations: uint64(allowed)}, err
}

// applyResidency returns the locations that may hold the bytes of inode. If this
// site is not one, it removes inline bytes that placement has yet to withdraw.
func (e queryExecutor) applyResidency(inode *pb.Inode) (core.LocationSet, error) {
	if inode.GetType() != pb.FileType_FILE_TYPE_REGULAR {
		return core.AllLocations, nil
	}
	activePolicy, err := e.view.GetPolicy()
	if err != nil || !slices.ContainsFunc(activePolicy.Rules(), (*policy.Rule).HasResidency) {
		return core.AllLocations, err
	}
	allowed, err := e.getAllowedLocations(activePolicy, inode)
	if !allowed.Contains(e.site.Location()) {
		for _, chunk := range inode.GetVersion().GetChunks() {
			chunk.InlineData = nil
		}
	}
	return allowed, err
}

type listFunc func(core.InodeID, []byte, int, namespace.Detail) ([]*pb.DirectoryEntry, bool, error)

func listEntries(list listFunc, query *pb.ListQuery, withChunks bool) (*pb.Answer, error) {
	limit := int(cmp.Or(query.GetLimit(), core.MaxListCount))
	if limit > core.MaxListCount {
		return nil, core.Errorf(core.KindTooLarge, "listing asks for %d entries, the limit is %d", limit, core.MaxListCount)
	}
	detail := namespace.DetailType
	if query.GetWithAttributes() {
		detail = namespace.DetailAttributes
		if withChunks {
			detail = namespace.DetailChunks
		}
	}
	entries, hasMore, err := list(core.InodeID(query.GetDirectory()), query.GetAfterName(), limit, detail)
	return &pb.Answer{Entries: entries, MoreEntries: hasMore}, err
}

func (e queryExecutor) listPaths(inode uint64) (*pb.Answer, error) {
	paths, err := e.view.GetPaths(core.InodeID(inode))
	answer := &pb.Answer{}
	for _, path := range paths {
		if e.isInSubtree(path) {
			answer.Paths = append(answer.Paths, []byte(path))
		}
	}
	if err != nil || len(answer.Paths) == len(paths) {
		return answer, err
	}
	// The caller has neither the other names nor their rules.
	objective, err := e.view.GetObjective(core.InodeID(inode), 0)
	answer.HasHiddenPaths, answer.AllowedLocations, answer.HasSiteDurability = true, uint64(objective.Allowed), objective.SiteDurability
	return answer, err
}

func (e queryExecutor) resolveNames(query *pb.ResolveQuery, withChunks bool) (*pb.Answer, error) {
	answer := &pb.Answer{}
	parent := query.GetStart()
	for _, name := range query.GetNames() {
		inode, err := e.lookUp(parent, name, withChunks)
		if core.IsNotFound(err) {
			break
		} else if err != nil {
			return nil, err
		}
		answer.Entries = append(answer.Entries, &pb.DirectoryEntry{Name: name, Inode: inode})
		if !core.IsDirectory(inode) {
			allowed, err := e.applyResidency(inode)
			answer.AllowedLocations = uint64(allowed)
			return answer, err
		}
		parent = inode.GetId()
	}
	return answer, nil
}
