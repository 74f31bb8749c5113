package restore

import (
	"context"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// period is a range of commit times, without its end.
type period struct{ startTime, endTime int64 }

// deniedPeriods are the times at which the permissions of a directory kept the caller from a path.
type deniedPeriods []period

// hidesState reports whether the caller could not reach a state when it ended, at endTime.
func (d deniedPeriods) hidesState(endTime int64) bool {
	return slices.ContainsFunc(d, func(denied period) bool { return denied.startTime < endTime && endTime <= denied.endTime })
}

// getDirectoryAccess returns the access that looking up name needs or, if name is empty, that listing needs.
func getDirectoryAccess(name string) uint32 {
	if name == "" {
		return unix.R_OK | unix.X_OK
	}
	return unix.X_OK
}

// NewAccessQuery returns the query of whether the caller could reach inode at commitTime, and had access to it.
func (r Reader) NewAccessQuery(inode *pb.Inode, commitTime int64, access uint32) *pb.Query {
	query := &pb.PastAccessQuery{Inode: inode.GetId(), Time: commitTime, User: r.Caller.Encode(), Access: access}
	return &pb.Query{Query: &pb.Query_PastAccess{PastAccess: query}}
}

// selectReachable returns the states whose result of NewAccessQuery is granted. Only the servers know the
// ancestors that a state had before a move.
func selectReachable[T any](ctx context.Context, r Reader, states []T, newQuery func(T) *pb.Query) (reachable []T, err error) {
	if r.Caller.UID == 0 {
		return states, nil
	}
	answers, err := queryEach(ctx, r, states, newQuery)
	for index, answer := range answers {
		switch err := core.DecodeError(answer.GetError()); {
		case err == nil:
			reachable = append(reachable, states[index])
		case core.GetKind(err) != core.KindPermission && !core.IsNotFound(err):
			return nil, err
		}
	}
	return reachable, err
}

// mayLink reports whether link(2) would let the caller give file a further name.
func (r Reader) mayLink(ctx context.Context, file *pb.Inode) (bool, error) {
	if r.Caller.UID == 0 || !r.Caller.CanLink(file) {
		return r.Caller.UID == 0, nil
	}
	_, err := r.Meta.QueryOne(ctx, r.NewAccessQuery(file, presentTime, unix.F_OK))
	if core.GetKind(err) == core.KindPermission {
		return false, nil
	}
	return err == nil, err
}

func (r Reader) requirePermission(isPermitted bool, path, operation string) error {
	if isPermitted {
		return nil
	}
	return core.Errorf(core.KindPermission, "%s: permission denied: user %d may not %s", path, r.Caller.UID, operation)
}

// hasAccess ignores the permissions above the certificate's subtree, as its mount does.
func (r Reader) hasAccess(path string, state *pb.Inode, access uint32) bool {
	subtree := r.Meta.Subtree()
	return (path != subtree && core.IsWithin(subtree, path)) || r.Caller.HasAccess(state, access)
}

// checkReadable requires access, a mask as in access(2), to each of states.
func (r Reader) checkReadable(path string, access uint32, states ...*pb.Inode) error {
	isDenied := slices.ContainsFunc(states, func(state *pb.Inode) bool { return !r.hasAccess(path, state, access) })
	return r.requirePermission(!isDenied, path, "read it, by its present or its earlier permissions")
}

// checkRestorable requires that the caller may bring back the state past of the inode present.
func (r Reader) checkRestorable(path string, past, present *pb.Inode) error {
	if past.GetType() != pb.FileType_FILE_TYPE_REGULAR {
		return nil
	}
	if (past.GetMode()|present.GetMode())&(unix.S_ISUID|unix.S_ISGID) != 0 {
		return r.requirePermission(r.Caller.IsOwner(past) && r.Caller.IsOwner(present), path, "restore a setuid or setgid file of another user")
	}
	return r.checkReadable(path, unix.R_OK, past, present)
}

// checkVersionRestorable is checkRestorable for the version of a file that was superseded at endTime.
func (r Reader) checkVersionRestorable(ctx context.Context, path string, file *pb.Inode, endTime int64) error {
	past := file
	if r.hasHistory() {
		answers, err := r.queryPastInodes(ctx, []uint64{file.GetId()}, endTime-1)
		if err != nil {
			return err
		}
		if err := core.DecodeError(answers[0].GetError()); err != nil {
			return err
		}
		past = answers[0].GetInode()
	}
	return r.checkRestorable(path, past, file)
}

func (r Reader) checkContentWritable(path string, file *pb.Inode) error {
	return r.requirePermission(r.Caller.IsOwner(file) || r.Caller.HasAccess(file, unix.W_OK), path, "write it")
}

// checkNameWritable requires that the caller may add the name path to directory or, unless occupant is nil, remove it.
func (r Reader) checkNameWritable(path string, directory, occupant *pb.Inode) error {
	isProtected := occupant != nil && directory.GetMode()&unix.S_ISVTX != 0 && !r.Caller.IsOwner(occupant)
	isPermitted := r.Caller.IsOwner(directory) || (r.Caller.HasAccess(directory, unix.W_OK|unix.X_OK) && !isProtected)
	return r.requirePermission(isPermitted, path, "change that entry of its directory")
}
