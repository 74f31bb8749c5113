package meta

import (
	"cmp"
	"path"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// This file answers the queries of versions, deleted files and history. A certificate with a subtree
// sees an earlier state only if that was inside the subtree when it ended, so moving a file or a
// directory into a subtree discloses only its present.

func (a authorizer) checkVersion(inode, number uint64) error {
	if a.identity.Subtree == "" || number == 0 {
		return nil
	}
	paths, err := a.view.GetVersionPaths(core.InodeID(inode), number)
	if err == nil && !slices.ContainsFunc(paths, a.isInSubtree) {
		return core.Errorf(core.KindPermission, "version %d is from outside the subtree: %w", number, a.newSubtreeError())
	}
	return err
}

func (a authorizer) checkRestoredVersion(mutation *pb.Mutation) error {
	restore, revert := mutation.GetRestoreVersion(), mutation.GetRevertEntry()
	return cmp.Or(a.checkVersion(restore.GetInode(), restore.GetVersionNumber()), a.checkVersion(revert.GetInode(), revert.GetVersionNumber()))
}

// selectPermitted removes the elements for which check fails with KindPermission.
func selectPermitted[T any](elements []T, check func(T) error) (permitted []T, err error) {
	permitted = slices.DeleteFunc(elements, func(element T) bool {
		checkErr := check(element)
		if core.GetKind(checkErr) != core.KindPermission {
			err = cmp.Or(err, checkErr)
		}
		return checkErr != nil
	})
	return permitted, err
}

func (e queryExecutor) listVersions(inode uint64, withChunks bool) (*pb.Answer, error) {
	versions, err := e.view.ListVersions(core.InodeID(inode), withChunks)
	if err != nil {
		return nil, err
	}
	versions, err = selectPermitted(versions, func(version *pb.Version) error { return e.checkVersion(inode, version.GetNumber()) })
	return &pb.Answer{Versions: versions}, err
}

// listDeletedEntries is a listFunc. It skips a page without a permitted entry, from which no client could continue.
func (e queryExecutor) listDeletedEntries(directory core.InodeID, afterName []byte, limit int, detail namespace.Detail) ([]*pb.DirectoryEntry, bool, error) {
	for {
		entries, hasMore, err := e.view.ListDeletedEntries(directory, afterName, limit, detail)
		if err != nil || len(entries) == 0 {
			return nil, false, err
		}
		afterName = entries[len(entries)-1].GetName()
		entries, err = selectPermitted(entries, func(entry *pb.DirectoryEntry) error { return e.checkInodes(entry.GetInode().GetId()) })
		if err != nil || len(entries) > 0 || !hasMore {
			return entries, hasMore, err
		}
	}
}

func (e queryExecutor) listNameHistory(query *pb.NameHistoryQuery) (*pb.Answer, error) {
	err := e.checkInodes(query.GetDirectory())
	if len(query.GetName()) > 0 {
		err = cmp.Or(core.ValidateName(query.GetName()), e.checkTraversal(query.GetDirectory(), query.GetName()))
	}
	if err != nil {
		return nil, err
	}
	page, err := e.view.ListNameHistory(query)
	if err != nil || e.identity.Subtree == "" {
		return &pb.Answer{NameHistory: page}, err
	}
	page.Intervals, err = selectPermitted(page.Intervals, func(interval *pb.NameInterval) error {
		paths, err := e.view.GetPastPaths(core.InodeID(query.GetDirectory()), interval.EndTime-1)
		if err == nil && (len(paths) == 0 || !e.isTraversable(path.Join(paths[0], string(interval.Name)))) {
			page.HiddenTime = max(page.HiddenTime, interval.EndTime)
			return e.newSubtreeError()
		}
		if e.checkTraversal(interval.InodeId, nil) != nil {
			interval.Inode = nil
		}
		return err
	})
	return &pb.Answer{NameHistory: page}, err
}

func (e queryExecutor) getPastInode(query *pb.PastInodeQuery, withChunks bool) (*pb.Answer, error) {
	if err := e.checkTraversal(query.GetInode(), nil); err != nil {
		return nil, err
	}
	past, status, err := e.view.GetPastInode(core.InodeID(query.GetInode()), query.GetTime(), withChunks)
	answer, err := e.answerWithInode(past, cmp.Or(err, e.checkVersion(past.GetId(), past.GetVersion().GetNumber())))
	if err == nil {
		answer.PastStatus = status
	}
	return answer, err
}
