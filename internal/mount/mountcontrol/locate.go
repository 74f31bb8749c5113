package mountcontrol

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Path is a local path inside a mount, with the cluster that it belongs to.
type Path struct {
	ConfigPath      string
	CertificateName string // Of the mount.
	Site            core.SiteID
	NamespacePath   string // Absolute, with symbolic links resolved.
	// Directory is the local path of the deepest existing directory at or above the path.
	Directory string
	// Remainder is the rest of the path. It is empty if the path is a directory.
	Remainder string
	// Symlinks are the symbolic links of this mount that lead to the path.
	Symlinks []*pb.FollowedSymlink
}

// Contains reports whether namespacePath may be at or below p. A relative path
// may: the mount reports one if it could not learn the directory.
func (p *Path) Contains(namespacePath string) bool {
	return !path.IsAbs(namespacePath) || core.IsWithin(namespacePath, p.NamespacePath)
}

// ErrReadOnly is the refusal of a change through a read-only bind mount.
var ErrReadOnly = core.Errorf(core.KindReadOnly, "the path is on a read-only file system")

// CheckWritable returns ErrReadOnly if localPath, which need not exist, is on a read-only mount.
func CheckWritable(localPath string) error {
	var status unix.Statfs_t
	if target, _, _ := resolvePath(localPath); unix.Statfs(target.directory, &status) == nil && status.Flags&unix.ST_RDONLY != 0 {
		return ErrReadOnly
	}
	return nil // The command itself reports any other failure.
}

// CheckSaved fails if the mount shows unsaved changes in the file at localPath. A missing file and an older mount pass.
func CheckSaved(ctx context.Context, localPath string) error {
	return checkSaved(ctx, localPath, false)
}

// CheckLastSave is CheckSaved, and also fails if the mount's last save of the file has failed.
func CheckLastSave(ctx context.Context, localPath string) error {
	return checkSaved(ctx, localPath, true)
}

func checkSaved(ctx context.Context, localPath string, rejectsFailedSave bool) error {
	directory, name := splitEntry(localPath)
	_, err := Call(ctx, directory, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_CHECK_SAVED, Name: []byte(name), RejectsFailedSave: rejectsFailedSave})
	if kind := core.GetKind(err); kind == core.KindNotFound || kind == core.KindUnsupported {
		return nil
	}
	return err
}

// Locate asks the mount that contains localPath about it. The path need not
// exist. One outside every mount gives core.KindInvalid.
func Locate(ctx context.Context, localPath string) (*Path, error) {
	target, symlinks, err := resolvePath(localPath)
	if err != nil {
		return nil, err
	}
	if slices.Contains(core.SplitPath(target.remainder), "..") {
		return nil, &os.PathError{Op: "resolve", Path: localPath, Err: unix.ENOENT}
	}
	response, err := Call(ctx, target.directory, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_DESCRIBE})
	if core.GetKind(err) == core.KindInvalid && len(symlinks) > 0 {
		return nil, fmt.Errorf("the symbolic links of %s may not lead outside a mount: %w", localPath, err)
	}
	if err != nil {
		return nil, err
	}
	followed, err := describeSymlinks(ctx, symlinks, target.device)
	if err != nil {
		return nil, err
	}
	description := response.GetDescription()
	return &Path{
		ConfigPath:      string(description.GetConfigPath()),
		CertificateName: description.GetCertificateName(),
		Site:            core.SiteID(description.GetSite()),
		NamespacePath:   path.Join(string(description.GetDirectoryPath()), target.remainder),
		Directory:       target.directory,
		Remainder:       target.remainder,
		Symlinks:        followed,
	}, nil
}

// describeSymlinks returns the namespace paths of those symlinks that are on device.
func describeSymlinks(ctx context.Context, symlinks []splitPath, device uint64) (followed []*pb.FollowedSymlink, err error) {
	for _, symlink := range symlinks {
		if symlink.device != device {
			continue
		}
		response, err := Call(ctx, symlink.directory, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_DESCRIBE})
		if err != nil {
			return nil, err
		}
		symlinkPath := path.Join(string(response.GetDescription().GetDirectoryPath()), symlink.remainder)
		followed = append(followed, &pb.FollowedSymlink{Path: []byte(symlinkPath), Inode: symlink.symlinkInode})
	}
	return followed, nil
}

// IsOutsideMounts reports whether localPath leads out of every mount, even into a directory that the caller may not read or search.
func IsOutsideMounts(ctx context.Context, localPath string) bool {
	_, err := Locate(ctx, localPath)
	if denied, isPathError := errors.AsType[*os.PathError](err); isPathError && errors.Is(err, unix.EACCES) {
		// denied.Path is an unreadable directory, or an entry of one that cannot be searched.
		var status unix.Statfs_t
		if unix.Statfs(denied.Path, &status) == nil || unix.Statfs(filepath.Dir(denied.Path), &status) == nil {
			return status.Type != unix.FUSE_SUPER_MAGIC
		}
	}
	return core.GetKind(err) == core.KindInvalid
}

// SyncTree returns once the mount shows everything that was saved at or below localPath, at any site, before
// the call. The path need not be visible yet, and one that still does not exist is not an error.
// unreachableSite, unless empty, owns an ancestor or a symbolic link on the way: see metaclient.Client.SyncTree.
func SyncTree(ctx context.Context, localPath string) (unreachableSite string, err error) {
	// Catching up can reveal more of the path, or redirect one of its symbolic links.
	isSynced := map[splitPath]bool{}
	for range core.MaxDirectoryDepth {
		target, symlinks, err := resolvePath(localPath)
		unsynced := slices.DeleteFunc(append(symlinks, target), func(step splitPath) bool { return isSynced[step.getName()] })
		if err != nil || len(unsynced) == 0 {
			return unreachableSite, err
		}
		step := unsynced[0]
		isSynced[step.getName()] = true
		if step.device != target.device {
			if _, err := getToken(ctx, step.directory); err != nil {
				continue // The symbolic link is outside every mount.
			}
		}
		name, _, _ := strings.Cut(step.remainder, "/")
		response, err := Call(ctx, step.directory, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_SYNC, Name: []byte(name)})
		if err != nil {
			return "", err
		}
		unreachableSite = cmp.Or(response.GetUnreachableSite(), unreachableSite)
	}
	return "", core.Errorf(core.KindLoop, "sync %s: the path was redirected %d times", localPath, core.MaxDirectoryDepth)
}

// Sync is SyncTree without its result.
func Sync(ctx context.Context, localPath string) error {
	_, err := SyncTree(ctx, localPath)
	return err
}

// IsWithin reports whether localPath, which need not exist, is at or below the local path root, also through another mount of its cluster.
func IsWithin(ctx context.Context, localPath, root string) bool {
	inner, innerErr := Locate(ctx, localPath)
	outer, outerErr := Locate(ctx, root)
	if innerErr == nil && outerErr == nil && inner.ConfigPath == outer.ConfigPath {
		return outer.Contains(inner.NamespacePath)
	}
	getPhysicalPath := func(localPath string) string {
		target, _, _ := resolvePath(localPath) // A failure gives the empty path, which core.IsWithin rejects.
		return filepath.Join(target.directory, target.remainder)
	}
	return core.IsWithin(getPhysicalPath(localPath), getPhysicalPath(root))
}
