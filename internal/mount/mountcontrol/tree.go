package mountcontrol

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// splitEntry returns the directory and name of localPath. The name is empty if the last element is "." or "..".
// It does not clean localPath, which would change the meaning of ".." after a symbolic link.
func splitEntry(localPath string) (directory, name string) {
	directory, name = filepath.Split(strings.TrimRight(localPath, "/"))
	if name == "" || name == "." || name == ".." {
		return localPath, ""
	}
	return cmp.Or(directory, "."), name
}

func getToken(ctx context.Context, directory string) ([]byte, error) {
	response, err := Call(ctx, directory, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_GET_TOKEN})
	return response.GetDirectoryToken(), err
}

// CopyTree copies source to destination, or into it if that is a directory, as `cp -R` does.
// Both are local paths in one mount. onProgress receives the counts so far, and finally the totals.
func CopyTree(ctx context.Context, source, destination string, umask uint32, onProgress func(*pb.JobProgress)) error {
	sourceInfo, err := os.Lstat(source)
	if err != nil {
		return err
	}
	sourceDirectory, sourceName := splitEntry(source)
	directory, name := splitEntry(destination)
	if info, err := os.Stat(destination); err == nil && info.IsDir() {
		directory, name = destination, sourceName
	} else if strings.HasSuffix(destination, "/") && !sourceInfo.IsDir() {
		return core.Errorf(core.KindNotDirectory, "%s is not a directory", destination)
	}
	if sourceInfo.IsDir() { // With a trailing slash, source may be a symbolic link to it.
		sourceDirectory, sourceName = source, ""
	}
	token, err := getToken(ctx, sourceDirectory)
	if err != nil {
		return err
	}
	return runJob(ctx, directory, &pb.MountRequest{
		Operation: pb.MountOperation_MOUNT_OPERATION_START_COPY, Name: []byte(name), Umask: umask,
		Source: &pb.CopySource{DirectoryToken: token, Name: []byte(sourceName)},
	}, onProgress)
}

// RemoveTree durably removes localPath and everything below it. It follows no symbolic link at or below localPath.
// The mount empties a directory, and the kernel removes it, so that no cached name outlives the call.
func RemoveTree(ctx context.Context, localPath string, onProgress func(*pb.JobProgress)) error {
	parentPath, name := splitEntry(localPath)
	if name == "" {
		return core.Errorf(core.KindInvalid, "cannot remove %q: the path must end in a name", localPath)
	}
	expectsDirectory := strings.HasSuffix(localPath, "/")
	localPath = strings.TrimRight(localPath, "/")
	info, err := os.Lstat(localPath)
	if err == nil && expectsDirectory {
		_, err = os.Stat(localPath + "/")
	}
	if err != nil {
		return err
	}
	if _, err := getToken(ctx, parentPath); err != nil { // This also refuses a mount point.
		return err
	}
	if err := checkRemovable(parentPath, info); err != nil {
		// The error of an older mount adds nothing to the refusal.
		_, _ = Call(ctx, parentPath, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_REPORT_REFUSED_REMOVAL, Name: []byte(name)})
		return &os.PathError{Op: "remove", Path: localPath, Err: err}
	}
	if info.IsDir() {
		if err := runJob(ctx, localPath, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_START_REMOVAL}, onProgress); err != nil {
			return err
		}
	}
	if err := os.Remove(localPath); err != nil {
		return err
	}
	if !info.IsDir() {
		onProgress(&pb.JobProgress{FileCount: 1})
	}
	parent, err := OpenDirectory(parentPath)
	if err != nil {
		return err
	}
	_, err = Call(ctx, parentPath, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_FLUSH_TREE, Name: []byte(name)})
	if core.GetKind(err) == core.KindUnsupported { // An older mount has only the fsync.
		err = nil
	}
	return errors.Join(err, parent.file.Sync(), parent.Close())
}

// checkRemovable predicts the kernel's check, so that a directory that must stay keeps its content.
func checkRemovable(parentPath string, entry os.FileInfo) error {
	parent, err := os.Stat(parentPath)
	if err != nil {
		return err
	}
	isOwner := func(info os.FileInfo) bool {
		return os.Geteuid() == 0 || os.Geteuid() == int(info.Sys().(*syscall.Stat_t).Uid)
	}
	if parent.Mode()&os.ModeSticky != 0 && !isOwner(parent) && !isOwner(entry) {
		return os.ErrPermission
	}
	return unix.Access(parentPath, unix.W_OK|unix.X_OK)
}

func runJob(ctx context.Context, directoryPath string, request *pb.MountRequest, onProgress func(*pb.JobProgress)) error {
	directory, err := OpenDirectory(directoryPath)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.runJob(ctx, request, onProgress)
}

// runJob sends request, and polls the job that it starts.
func (d *Directory) runJob(ctx context.Context, request *pb.MountRequest, onProgress func(*pb.JobProgress)) error {
	response, err := d.Call(ctx, request)
	for err == nil && !response.GetJobProgress().GetFinished() {
		response, err = d.Call(ctx, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_POLL_JOB})
		if response.GetJobProgress() != nil {
			onProgress(response.GetJobProgress())
		}
	}
	return err
}
