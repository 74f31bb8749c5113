package meta

import (
	"cmp"
	"slices"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

// openSnapshot requires the snapshot's directory to be in the caller's subtree now. The caller may then read the whole snapshot.
func (e queryExecutor) openSnapshot(id uint64) (namespace.SnapshotView, error) {
	snapshot, err := e.view.OpenSnapshot(id)
	if err != nil {
		return snapshot, err
	}
	return snapshot, cmp.Or(e.checkQuery(nil), e.checkInodes(uint64(snapshot.GetDirectory())))
}

// executeSnapshotQuery answers a query whose snapshot field is set.
func (e queryExecutor) executeSnapshotQuery(query *pb.Query) (*pb.Answer, error) {
	snapshot, err := e.openSnapshot(query.GetSnapshot())
	if err != nil {
		return nil, err
	}
	e.snapshot = &snapshot
	withChunks := !query.GetOmitChunks()
	switch request := query.GetQuery().(type) {
	case *pb.Query_Lookup:
		return e.answerWithInode(e.lookUp(request.Lookup.GetParent(), request.Lookup.GetName(), withChunks))
	case *pb.Query_GetInode:
		return e.answerWithInode(snapshot.GetInode(core.InodeID(request.GetInode), withChunks))
	case *pb.Query_Resolve:
		return e.resolveNames(request.Resolve, withChunks)
	case *pb.Query_List:
		answer, err := listEntries(snapshot.ListEntries, request.List, withChunks)
		for _, entry := range answer.GetEntries() {
			if len(entry.Inode.GetVersion().GetChunks()) > 0 && err == nil {
				_, err = e.applyResidency(entry.Inode)
			}
		}
		return answer, err
	case *pb.Query_ListVersions: // A reader asks for the present locations of its chunks.
		answer, err := e.answerWithInode(snapshot.GetInode(core.InodeID(request.ListVersions), withChunks))
		return &pb.Answer{Versions: []*pb.Version{answer.GetInode().GetVersion()}}, err
	case *pb.Query_GetPaths:
		path, err := snapshot.GetPath(core.InodeID(request.GetPaths))
		return &pb.Answer{Paths: [][]byte{[]byte(path)}}, err
	default:
		return nil, core.Errorf(core.KindUnsupported, "query type %T cannot be answered from a snapshot", request)
	}
}

// getAllowedLocations returns where residency rules let the bytes of a file be. In a snapshot, the file's path there can also exclude this site.
func (e queryExecutor) getAllowedLocations(rules *policy.Policy, inode *pb.Inode) (core.LocationSet, error) {
	allowed, err := e.view.GetAllowedLocations(core.InodeID(inode.GetId()))
	if err != nil || e.snapshot == nil {
		return allowed, err
	}
	path, err := e.snapshot.GetPath(core.InodeID(inode.GetId()))
	if !rules.Evaluate(path, policy.GetAttributes(inode), 0).Allowed.Contains(e.site.Location()) {
		allowed = allowed.Without(e.site.Location())
	}
	return allowed, err
}

func (e queryExecutor) listSnapshots(directory uint64) (*pb.Answer, error) {
	if err := e.checkInodes(directory); err != nil {
		return nil, err
	}
	snapshots, err := e.view.ListSnapshots(core.InodeID(directory))
	return &pb.Answer{Snapshots: snapshots}, err
}

// listSnapshotsWithin returns one page of the complete snapshots of a directory and of those below it.
func (e queryExecutor) listSnapshotsWithin(query *pb.SnapshotsWithinQuery) (*pb.Answer, error) {
	top, err := e.view.GetPresentPath(core.InodeID(query.GetDirectory()))
	if err := cmp.Or(err, e.checkInodes(query.GetDirectory())); err != nil {
		return nil, err
	}
	answer := &pb.Answer{}
	for afterID := query.GetAfterId(); len(answer.Snapshots) == 0; {
		page, err := e.view.ListAllSnapshots(afterID, core.MaxQueryCount)
		if err != nil || len(page) == 0 {
			return answer, err
		}
		afterID = page[len(page)-1].GetId()
		for _, snapshot := range slices.DeleteFunc(page, (*pb.Snapshot).GetPending) {
			path, err := e.view.GetPresentPath(core.InodeID(snapshot.GetDirectory()))
			if err != nil {
				return nil, err
			}
			if core.IsWithin(path, top) {
				answer.Snapshots, answer.Paths = append(answer.Snapshots, snapshot), append(answer.Paths, []byte(path))
			}
		}
	}
	return answer, nil
}

func (e queryExecutor) getSnapshotUsage(query *pb.SnapshotUsageQuery) (*pb.Answer, error) {
	if _, err := e.openSnapshot(query.GetId()); err != nil {
		return nil, err
	}
	usage, err := e.view.GetSnapshotUsage(query)
	return &pb.Answer{SnapshotUsage: usage}, err
}

// checkNotExpired hides a deleted inode whose retention has ended, and that exists only for snapshots, from the queries of the present namespace.
func (e queryExecutor) checkNotExpired(query *pb.Query) error {
	id := cmp.Or(query.GetGetInode(), query.GetListVersions(), query.GetGetPaths(), query.GetPastInode().GetInode(),
		query.GetNameHistory().GetDirectory(), query.GetListDeleted().GetDirectory())
	return e.view.CheckNotExpired(core.InodeID(id))
}

// checkSnapshotCreation reserves keep_until_time for administrators, and schedule for the meta nodes' own requests.
func (a authorizer) checkSnapshotCreation(request *pb.CreateSnapshot) error {
	if request.GetSchedule() != nil || request.GetKeepUntilTime() != 0 && a.identity.Role != config.RoleAdmin {
		return core.Errorf(core.KindPermission, "certificate %q of role %s may not set a snapshot's keep-until time or schedule", a.identity.Name, a.identity.Role)
	}
	return nil
}
