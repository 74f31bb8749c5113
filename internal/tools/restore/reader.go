// Package restore finds what paths have held, and brings it back.
//
// It plans on the client, from queries, and checks the caller's permissions itself, because the kernel
// cannot see deleted files. An earlier state needs both the permissions that applied to it and the
// present ones. Nothing changes until the whole plan has passed these checks. Each file is then restored
// atomically, but a tree is not: an interrupted restore is completed by repeating it.
package restore

import (
	"context"
	"math"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// presentTime is the end of a state that has not ended.
const presentTime = math.MaxInt64

// Reader reads history on behalf of Caller.
type Reader struct {
	Meta   *metaclient.Client
	Caller core.Credentials
}

// hasHistory is valid after the first query.
func (r Reader) hasHistory() bool { return r.Meta.GetClusterVersion() >= core.ClusterVersion3 }

// readNameHistory merges the pages of a pb.NameHistoryQuery.
func (r Reader) readNameHistory(ctx context.Context, directory uint64, name string, sinceTime int64) (*pb.NameHistory, error) {
	history := &pb.NameHistory{}
	for cursor, hasMore := []byte(nil), true; hasMore; hasMore = len(cursor) > 0 {
		query := &pb.NameHistoryQuery{Directory: directory, Name: []byte(name), SinceTime: sinceTime, Cursor: cursor}
		answer, err := r.Meta.QueryOne(ctx, &pb.Query{Query: &pb.Query_NameHistory{NameHistory: query}})
		if err != nil {
			return nil, err
		}
		page := answer.GetNameHistory()
		history.Intervals, history.Permissions = append(history.Intervals, page.GetIntervals()...), append(history.Permissions, page.GetPermissions()...)
		history.StartTime, history.ExpiredTime, history.HiddenTime = page.GetStartTime(), page.GetExpiredTime(), max(history.HiddenTime, page.GetHiddenTime())
		cursor = page.GetCursor()
	}
	return history, nil
}

// queryPastInodes returns the answer to a pb.PastInodeQuery for each of ids, without chunks.
func (r Reader) queryPastInodes(ctx context.Context, ids []uint64, pastTime int64) ([]*pb.Answer, error) {
	return queryEach(ctx, r, ids, func(id uint64) *pb.Query {
		query := metaclient.NewPastInodeQuery(core.InodeID(id), pastTime)
		query.OmitChunks = true
		return query
	})
}

// queryEach returns the answer to one query for each of items.
func queryEach[T any](ctx context.Context, r Reader, items []T, newQuery func(T) *pb.Query) ([]*pb.Answer, error) {
	var answers []*pb.Answer
	for batch := range slices.Chunk(items, core.MaxQueryCount) {
		queries := make([]*pb.Query, len(batch))
		for index, item := range batch {
			queries[index] = newQuery(item)
		}
		batchAnswers, _, err := r.Meta.Query(ctx, queries...)
		if err != nil {
			return nil, err
		}
		answers = append(answers, batchAnswers...)
	}
	return answers, nil
}

// listLiveEntries returns the entries of directory or, unless name is empty, only that one.
func (r Reader) listLiveEntries(ctx context.Context, directory uint64, name string) (entries []*pb.DirectoryEntry, err error) {
	if name == "" {
		for entry, err := range r.Meta.ListAll(ctx, core.InodeID(directory), true) {
			if err != nil {
				return nil, err
			}
			entries = append(entries, entry)
		}
		return entries, nil
	}
	lookup := metaclient.NewLookupQuery(core.InodeID(directory), name)
	lookup.OmitChunks = true
	answer, err := r.Meta.QueryOne(ctx, lookup)
	if core.IsNotFound(err) {
		return nil, nil
	}
	return []*pb.DirectoryEntry{{Name: []byte(name), Inode: answer.GetInode()}}, err
}

// listDeletedEntries is listLiveEntries for the most recently deleted, retained inode of each name.
// Unlike history, it includes what was deleted at cluster version 2.
func (r Reader) listDeletedEntries(ctx context.Context, directory uint64, name string) (entries []*pb.DirectoryEntry, err error) {
	afterName, limit := []byte(nil), uint32(core.MaxListCount)
	if name != "" {
		afterName, limit = getPreviousName(name), 1
	}
	for hasMore := true; hasMore; {
		query := &pb.ListQuery{Directory: directory, AfterName: afterName, Limit: limit, WithAttributes: true}
		answer, err := r.Meta.QueryOne(ctx, &pb.Query{Query: &pb.Query_ListDeleted{ListDeleted: query}, OmitChunks: true})
		if name != "" && core.GetKind(err) == core.KindPermission {
			return nil, nil // A certificate with a subtree may look up the subtree's ancestors but not list them.
		} else if err != nil {
			return nil, err
		}
		for _, entry := range answer.GetEntries() {
			afterName = entry.GetName()
			if name == "" || name == string(afterName) {
				entries = append(entries, entry)
			}
		}
		hasMore = answer.GetMoreEntries() && name == ""
	}
	return entries, nil
}

// getPreviousName returns the greatest valid name that sorts before name.
func getPreviousName(name string) []byte {
	previous, last := []byte(name), len(name)-1
	previous[last]--
	if previous[last] == 0 {
		return previous[:last]
	}
	return append(previous, slices.Repeat([]byte{0xff}, core.MaxNameLength-len(name))...)
}
