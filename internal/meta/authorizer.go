package meta

import (
	"cmp"
	"path"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// authorizer enforces the role, subtree and read-only flag of a caller's
// certificate. Users and groups are the mount's job, as with NFS.
type authorizer struct {
	view     *namespace.View
	identity transport.Identity
}

func (a authorizer) isInSubtree(absolutePath string) bool {
	return a.identity.Subtree == "" || core.IsWithin(absolutePath, a.identity.Subtree)
}

func (a authorizer) newSubtreeError() error {
	return core.Errorf(core.KindPermission, "certificate %q is confined to %q", a.identity.Name, a.identity.Subtree)
}

func (a authorizer) checkAnyPath(inode uint64, isAllowed func(absolutePath string) bool) error {
	if a.identity.Subtree == "" {
		return nil
	}
	allowedPath, err := a.view.FindPath(core.InodeID(inode), isAllowed)
	if err == nil && allowedPath == "" {
		return a.newSubtreeError()
	}
	return err
}

// checkInodes requires each inode to have a name in the subtree.
func (a authorizer) checkInodes(inodes ...uint64) error {
	for _, inode := range inodes {
		if err := a.checkAnyPath(inode, a.isInSubtree); err != nil {
			return err
		}
	}
	return nil
}

// checkChargedInode requires that the subtree is charged for inode. A deleted inode follows its directory, and a hard-linked one its newest name.
func (a authorizer) checkChargedInode(inode uint64) error {
	if a.identity.Subtree == "" {
		return nil
	}
	presentPath, err := a.view.GetPresentPath(core.InodeID(inode))
	if err == nil && !a.isInSubtree(presentPath) {
		return a.newSubtreeError()
	}
	return err
}

// checkTraversal requires the entry name of inode, or inode itself if name is
// empty, to be in the subtree or one of its ancestors.
func (a authorizer) checkTraversal(inode uint64, name []byte) error {
	return a.checkAnyPath(inode, func(inodePath string) bool { return a.isTraversable(path.Join(inodePath, string(name))) })
}

func (a authorizer) isTraversable(absolutePath string) bool {
	return a.isInSubtree(absolutePath) || core.IsWithin(a.identity.Subtree, absolutePath)
}

// checkQuery covers all but lookups, which are checked name by name.
func (a authorizer) checkQuery(query *pb.Query) error {
	if a.identity.Role == config.RoleVolume {
		return core.Errorf(core.KindPermission, "certificate %q of role %s may not read the namespace", a.identity.Name, a.identity.Role)
	}
	switch request := query.GetQuery().(type) {
	case *pb.Query_GetInode:
		return a.checkTraversal(request.GetInode, nil)
	case *pb.Query_PastAccess:
		return a.checkTraversal(request.PastAccess.GetInode(), nil)
	case *pb.Query_List:
		return a.checkInodes(request.List.GetDirectory())
	case *pb.Query_ListDeleted:
		return a.checkInodes(request.ListDeleted.GetDirectory())
	case *pb.Query_ListVersions:
		return a.checkInodes(request.ListVersions)
	case *pb.Query_GetUsage:
		return a.checkChargedInode(request.GetUsage)
	case *pb.Query_ListRetained:
		return a.checkChargedInode(request.ListRetained.GetDirectory())
	case *pb.Query_GetSealedTree:
		return a.checkInodes(request.GetSealedTree)
	case *pb.Query_GetPaths:
		return a.checkInodes(request.GetPaths)
	default:
		return nil
	}
}

func (a authorizer) checkMutation(mutation *pb.Mutation, operation operationInfo) error {
	switch {
	case operation.class == classInternal, operation.class == classAdministrative && a.identity.Role != config.RoleAdmin:
		return core.Errorf(core.KindPermission, "certificate %q of role %s may not call %s", a.identity.Name, a.identity.Role, operation.name)
	case operation.class == classWrite && a.identity.ReadOnly:
		return core.Errorf(core.KindReadOnly, "certificate %q is read-only", a.identity.Name)
	}
	if lease := mutation.GetRequestId().GetLease(); lease != 0 {
		if err := a.checkLease(core.LeaseID(lease)); err != nil {
			return err
		}
	}
	otherLeases := mutation.GetEndLease().GetLeases()
	if resolved := mutation.GetCommitFile().GetResolvedRequest(); resolved != nil {
		otherLeases = []uint64{resolved.GetLease()}
	}
	for _, lease := range otherLeases { // These may have ended.
		if err := a.checkLease(core.LeaseID(lease)); err != nil && core.GetKind(err) != core.KindLeaseEnded {
			return err
		}
	}
	for _, version := range mutation.GetPurgeVersions().GetVersions() {
		if err := a.checkChargedInode(version.GetInode()); err != nil && !core.IsNotFound(err) {
			return err
		}
	}
	// An expired inode has no path, but may still be open and locked.
	if err := a.checkInodes(operation.inodes...); err != nil && (mutation.GetSetLock() == nil || !core.IsNotFound(err)) {
		return err
	}
	return cmp.Or(a.checkRestoredVersion(mutation), a.checkSnapshotCreation(mutation.GetCreateSnapshot()))
}

// checkLease requires an active lease that was granted to the caller's certificate.
func (a authorizer) checkLease(id core.LeaseID) error {
	lease, err := a.view.GetLease(id)
	isFromOtherSite := id != 0 && a.identity.Site != 0 && id.Site() != a.identity.Site
	if isFromOtherSite || (err == nil && lease.GetClientName() != a.identity.Name) {
		return core.Errorf(core.KindPermission, "lease %#x does not belong to certificate %q", uint64(id), a.identity.Name)
	}
	return err
}
