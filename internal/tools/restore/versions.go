package restore

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// HeldVersion is something that a path has held.
type HeldVersion struct {
	Inode   *pb.Inode   // Its present state.
	Version *pb.Version // Nil unless Inode is a regular file.
	// StartTime and EndTime are when the path got and lost it or, for a version from before
	// the file had the path, when it was committed and superseded. EndTime is zero if it is current.
	StartTime, EndTime int64
}

// ListVersions returns, newest first, all but the directories that the path of entry has held and
// that is still retained, and every other retained version of its latest file.
func (r Reader) ListVersions(ctx context.Context, entry *Entry) ([]HeldVersion, error) {
	periodsByID, inodeByID := map[uint64][]period{}, map[uint64]*pb.Inode{}
	for _, held := range entry.holders {
		periodsByID[held.inode.GetId()], inodeByID[held.inode.GetId()] = append(periodsByID[held.inode.GetId()], held.period), held.inode
	}
	if latest := entry.GetLatest(); latest != nil {
		inodeByID[latest.GetId()] = latest
	}
	var listed []HeldVersion
	for id, inode := range inodeByID {
		versions, err := r.listInodeVersions(ctx, entry, inode)
		if err != nil && !core.IsNotFound(err) { // An inode may have expired since it was listed.
			return nil, err
		}
		for _, version := range versions {
			parts := version.clipToPeriods(periodsByID[id])
			if len(parts) == 0 && id == entry.GetLatest().GetId() {
				parts = []HeldVersion{version}
			}
			listed = append(listed, parts...)
		}
	}
	slices.SortStableFunc(listed, func(a, b HeldVersion) int { return cmp.Compare(b.EndTime, a.EndTime) })
	for index := range listed {
		if listed[index].EndTime == presentTime {
			listed[index].EndTime = 0
		}
	}
	return listed, nil
}

func (v HeldVersion) clipToPeriods(periods []period) (parts []HeldVersion) {
	for _, held := range periods {
		part := v
		part.StartTime, part.EndTime = max(v.StartTime, held.startTime), min(v.EndTime, held.endTime)
		if part.StartTime < part.EndTime {
			parts = append(parts, part)
		}
	}
	return parts
}

// listInodeVersions returns the versions of one inode of entry that the caller may see, newest first.
func (r Reader) listInodeVersions(ctx context.Context, entry *Entry, inode *pb.Inode) (listed []HeldVersion, err error) {
	endTime := int64(presentTime)
	if inode.GetLinkCount() == 0 {
		endTime = inode.GetChangeTime()
	}
	if core.IsDirectory(inode) {
		return nil, nil
	}
	if inode.GetVersion() == nil {
		startTime := inode.GetModifyTime()
		for _, held := range entry.holders {
			startTime = min(startTime, cmp.Or(held.startTime, startTime))
		}
		return []HeldVersion{{Inode: inode, StartTime: startTime, EndTime: endTime}}, nil
	}
	answer, err := r.Meta.QueryOne(ctx, &pb.Query{Query: &pb.Query_ListVersions{ListVersions: inode.GetId()}, OmitChunks: true})
	if err != nil {
		return nil, err
	}
	for _, version := range answer.GetVersions() {
		if !entry.denied.hidesState(endTime) {
			listed = append(listed, HeldVersion{Inode: inode, Version: version, StartTime: version.GetCommitTime(), EndTime: endTime})
		}
		endTime = version.GetCommitTime()
	}
	return selectReachable(ctx, r, listed, func(version HeldVersion) *pb.Query {
		return r.NewAccessQuery(inode, entry.getEndTime(version)-1, unix.F_OK)
	})
}

// getEndTime returns when version last left the path of e or, if it never had that path, when it was superseded.
func (e *Entry) getEndTime(version HeldVersion) int64 {
	for _, held := range e.holders {
		if parts := version.clipToPeriods([]period{held.period}); len(parts) > 0 && held.inode.GetId() == version.Inode.GetId() {
			return parts[0].EndTime
		}
	}
	return version.EndTime
}
