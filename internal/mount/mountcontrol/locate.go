package mountcontrol

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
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
	if directory, _, _ := splitAtDirectory(localPath); unix.Statfs(directory, &status) == nil && status.Flags&unix.ST_RDONLY != 0 {
		return ErrReadOnly
	}
	return nil // The command itself reports any other failure.
}

// Locate asks the mount that contains localPath about it. The path need not
// exist. One outside every mount gives core.KindInvalid.
func Locate(ctx context.Context, localPath string) (*Path, error) {
	directory, remainder, err := splitAtDirectory(localPath)
	if err != nil {
		return nil, err
	}
	response, err := Call(ctx, directory, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_DESCRIBE})
	if err != nil {
		return nil, err
	}
	description := response.GetDescription()
	return &Path{
		ConfigPath:      string(description.GetConfigPath()),
		CertificateName: description.GetCertificateName(),
		Site:            core.SiteID(description.GetSite()),
		NamespacePath:   path.Join(string(description.GetDirectoryPath()), remainder),
		Directory:       directory,
		Remainder:       remainder,
	}, nil
}

// SyncTree returns once the mount shows everything that was saved at or below localPath, at any
// site, before the call. The path need not be visible yet, and one that still does not exist is not
// an error. unreachableSite, unless empty, owns an ancestor: see metaclient.Client.SyncTree.
func SyncTree(ctx context.Context, localPath string) (unreachableSite string, err error) {
	// Catching up can reveal more of the path, or redirect one of its symbolic links.
	synced := map[[2]string]bool{}
	for range core.MaxDirectoryDepth {
		directory, remainder, err := splitAtDirectory(localPath)
		if err != nil || synced[[2]string{directory, remainder}] {
			return unreachableSite, err
		}
		name, _, _ := strings.Cut(remainder, "/")
		response, err := Call(ctx, directory, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_SYNC, Name: []byte(name)})
		if err != nil {
			return "", err
		}
		synced[[2]string{directory, remainder}], unreachableSite = true, response.GetUnreachableSite()
	}
	return "", core.Errorf(core.KindLoop, "sync %s: the path was redirected %d times", localPath, core.MaxDirectoryDepth)
}

// Sync is SyncTree without its result.
func Sync(ctx context.Context, localPath string) error {
	_, err := SyncTree(ctx, localPath)
	return err
}

// splitAtDirectory returns the deepest existing directory of localPath, with
// symbolic links resolved, and the rest of the path.
func splitAtDirectory(localPath string) (directory, remainder string, err error) {
	directory, err = filepath.Abs(localPath)
	if err != nil {
		return "", "", err
	}
	for {
		var info fs.FileInfo
		resolved, err := filepath.EvalSymlinks(directory)
		if err == nil {
			directory = resolved
			info, err = os.Stat(directory)
		}
		if err == nil && info.IsDir() {
			return directory, remainder, nil
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", "", err
		}
		directory, remainder = filepath.Dir(directory), filepath.Join(filepath.Base(directory), remainder)
	}
}
