package namespace

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// ListNameHistory returns one page, for which it reads at most core.MaxListCount entries.
func (v *View) ListNameHistory(query *pb.NameHistoryQuery) (*pb.NameHistory, error) {
	directory := v.findInode(query.GetDirectory())
	if err := checkDirectory(query.GetDirectory(), directory); err != nil {
		return finishRead[*pb.NameHistory](v, nil, err)
	}
	page := &pb.NameHistory{StartTime: v.readHistoryStartTime(), ExpiredTime: directory.History.GetExpiredRemovalTime()}
	scanCount, size := 0, 0
	for _, keys := range listNameHistoryRanges(directory, query) {
		for key, value := range v.scanRange(slices.MaxFunc([][]byte{keys.Start, query.Cursor}, bytes.Compare), keys.End) {
			if scanCount == core.MaxListCount || size > MaxPageSize {
				page.Cursor = bytes.Clone(key)
				return finishRead(v, page, nil)
			}
			scanCount++
			size += len(value) + v.addToNameHistory(page, query.Name, key, value)
		}
	}
	return finishRead(v, page, nil)
}

// listNameHistoryRanges returns the keys of the present entries, the unsettled departures and the history.
// An entry passes through them in this order, which is also key order, so none is missed between two pages.
func listNameHistoryRanges(directory *inode, query *pb.NameHistoryQuery) []*pb.KeyRange {
	entries := &pb.KeyRange{Start: makeEntryKey(&pb.Link{Parent: directory.id, Name: query.Name})}
	entries.End = getNextKey(entries.Start)
	if len(query.Name) == 0 {
		entries.End = getPrefixEnd(entries.Start)
	}
	ranges := []*pb.KeyRange{entries}
	addRange := func(keys table, sinceTime int64) {
		ranges = append(ranges, &pb.KeyRange{Start: keys.makeKey(directory.id, uint64(max(sinceTime, 0))+1), End: getPrefixEnd(keys.makeKey(directory.id))})
	}
	if directory.DepartureCount > 0 {
		addRange(tableDeparture, query.SinceTime)
	}
	if directory.hasHistory() {
		addRange(tableHistory, max(query.SinceTime, directory.History.FirstTime-1))
	}
	return ranges
}

// addToNameHistory adds a pair of listNameHistoryRanges, unless name is set and the pair is of another name.
// It returns the encoded size of the interval that it adds.
func (v *View) addToNameHistory(page *pb.NameHistory, name, key, value []byte) int {
	interval := &pb.NameInterval{Name: getKeySuffix(key, 1), EndTime: math.MaxInt64}
	if table(key[0]) != tableEntry {
		entry, endTime := decodeMessage[pb.StoredHistoryEntry](v, value), int64(getKeyNumber(key, 1))
		if entry.GetRemoval() == nil {
			page.Permissions = append(page.Permissions, &pb.PastPermissions{Inode: entry.GetPermissions(), EndTime: endTime})
			return 0
		}
		interval.Name, interval.EndTime, value = entry.GetRemoval().Name, endTime, entry.GetRemoval().Entry
		interval.RemovedHardLink = entry.GetRemoval().RemovedHardLink
	}
	if len(name) > 0 && !bytes.Equal(name, interval.Name) {
		return 0
	}
	interval.InodeId, interval.StartTime = getTrailingNumber(value), v.decodeLinkOrigin(value).Time
	if node := v.findInode(interval.InodeId); node != nil && !node.isExpiredButPreserved() {
		interval.Inode = v.exportInode(node, false)
	}
	page.Intervals = append(page.Intervals, interval)
	return proto.Size(interval)
}

// GetPastInode answers a pb.PastInodeQuery. The inode must have existed at pastTime.
func (v *View) GetPastInode(id core.InodeID, pastTime int64, withChunks bool) (*pb.Inode, *pb.PastInodeStatus, error) {
	status := &pb.PastInodeStatus{}
	past, err := readFromInode(v, id, func(node *inode) *pb.Inode {
		past := v.exportInode(node, false)
		status.PermissionsExpired = pastTime < node.History.GetExpiredPermissionsTime()
		status.KeptAName = node.id == rootInode || slices.ContainsFunc(v.listLinks(node, core.MaxLinkCount), func(link *pb.Link) bool {
			return v.decodeLinkOrigin(v.readBytes(makeEntryKey(link))).Time <= pastTime
		})
		for entryTime, entry := range v.scanHistory(node, pastTime) {
			if permissions := entry.GetPermissions(); permissions != nil && entryTime > pastTime {
				past.Mode, past.Uid, past.Gid = permissions.Mode, permissions.Uid, permissions.Gid
				past.Xattrs = core.MergeXattrs(past.Xattrs, core.NewPermissionChange(permissions))
				break
			}
		}
		if node.isRegular() {
			past.Version = v.exportPastVersion(node, pastTime, withChunks, status)
		}
		return past
	})
	if past.GetType() == pb.FileType_FILE_TYPE_REGULAR && past.Version == nil {
		return nil, nil, core.Errorf(core.KindNotFound, "the version that inode %d had at time %d has expired", id, pastTime)
	}
	return past, status, err
}

// exportPastVersion returns nil if the version of pastTime has expired. It sets the fields of status that describe the version.
func (v *View) exportPastVersion(node *inode, pastTime int64, withChunks bool, status *pb.PastInodeStatus) *pb.Version {
	selected := &pb.StoredVersion{Version: node.getVersion(), SupersedeTime: math.MaxInt64}
	if pastTime < node.CommitTime {
		if pastTime < node.ExpiredVersionTime {
			return nil
		}
		selected = cmp.Or(v.findNearestRetainedVersion(node, pastTime), selected)
		if selected.GetRetainedPredecessor() != 0 {
			return nil
		}
		status.ApproximateVersion = pastTime < selected.Version.CommitTime || pastTime >= selected.SupersedeTime
	}
	version := selected.Version
	if withChunks || version.Number != node.VersionNumber {
		extents := v.listExtentsSince(node, version.Number)
		pastExtents := selectExtents(extents, version.Number)
		status.ContentChanged = version.Size != node.Size ||
			!slices.EqualFunc(pastExtents, selectExtents(extents, node.VersionNumber), func(a, b extent) bool { return isSameExtent(a.Chunk, b.Chunk) })
		if withChunks {
			version.Chunks = v.exportChunks(node, pastExtents)
		}
	}
	return version
}

// findNearestRetainedVersion returns the last retained version committed up to pastTime, or else the first, or nil.
// If the version of pastTime has expired early, it returns that one.
func (v *View) findNearestRetainedVersion(node *inode, pastTime int64) (nearest *pb.StoredVersion) {
	for _, value := range v.scanAfter(tableVersion.makeKey(node.id), tableVersion.makeKey(node.id, node.ExpiredVersionNumber)) {
		stored := decodeMessage[pb.StoredVersion](v, value)
		if stored.GetRetainedPredecessor() != 0 && stored.GetVersion().GetCommitTime() <= pastTime && pastTime < stored.GetSupersedeTime() {
			return stored
		}
		if stored.GetVersion().GetIntermediate() {
			continue
		}
		if stored.GetVersion().GetCommitTime() > pastTime {
			return cmp.Or(nearest, stored)
		}
		nearest = stored
	}
	return nearest
}
