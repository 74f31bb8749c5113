package treecopy

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

var fileTypeByFormat = map[uint32]pb.FileType{
	unix.S_IFREG:  pb.FileType_FILE_TYPE_REGULAR,
	unix.S_IFDIR:  pb.FileType_FILE_TYPE_DIRECTORY,
	unix.S_IFLNK:  pb.FileType_FILE_TYPE_SYMLINK,
	unix.S_IFIFO:  pb.FileType_FILE_TYPE_FIFO,
	unix.S_IFSOCK: pb.FileType_FILE_TYPE_SOCKET,
}

// localID identifies an inode of a local file system.
type localID struct{ device, inode uint64 }

// readLocalInode describes a local file without following a symbolic link. A device has no type.
func readLocalInode(path string) (*pb.Inode, localID, error) {
	var status unix.Stat_t
	if err := unix.Lstat(path, &status); err != nil {
		return nil, localID{}, &os.PathError{Op: "lstat", Path: path, Err: err}
	}
	inode := convertStatus(&status)
	if inode.GetType() == pb.FileType_FILE_TYPE_SYMLINK {
		target, err := os.Readlink(path)
		if err != nil {
			return nil, localID{}, err
		}
		inode.SymlinkTarget = []byte(target)
	}
	var err error
	inode.Xattrs, err = readLocalXattrs(path)
	return inode, localID{status.Dev, status.Ino}, err
}

// readOpenInode is readLocalInode for a descriptor.
func readOpenInode(file *os.File) (inode *pb.Inode, err error) {
	var status unix.Stat_t
	descriptor := int(file.Fd())
	if err := unix.Fstat(descriptor, &status); err != nil {
		return nil, &os.PathError{Op: "fstat", Path: file.Name(), Err: err}
	}
	inode = convertStatus(&status)
	inode.Xattrs, err = readXattrs(descriptor, unix.Flistxattr, unix.Fgetxattr)
	return inode, err
}

func convertStatus(status *unix.Stat_t) *pb.Inode {
	inode := &pb.Inode{
		Type: fileTypeByFormat[status.Mode&unix.S_IFMT], Mode: status.Mode & core.ModeMask, Uid: status.Uid, Gid: status.Gid,
		LinkCount: uint32(status.Nlink), AccessTime: core.ConvertToNanoseconds(status.Atim.Unix()), ModifyTime: core.ConvertToNanoseconds(status.Mtim.Unix()),
	}
	if inode.GetType() == pb.FileType_FILE_TYPE_REGULAR {
		inode.Version = &pb.Version{Size: uint64(status.Size)}
	}
	return inode
}

// readSized calls an xattr system call twice: for the size, and for the value.
func readSized(read func(buffer []byte) (int, error)) ([]byte, error) {
	size, err := read(nil)
	if err != nil || size == 0 {
		return nil, err
	}
	buffer := make([]byte, size)
	size, err = read(buffer)
	return buffer[:max(size, 0)], err
}

func readLocalXattrs(path string) ([]*pb.Xattr, error) {
	return readXattrs(path, unix.Llistxattr, unix.Lgetxattr)
}

func readXattrs[File any](file File, listNames func(File, []byte) (int, error), getValue func(File, string, []byte) (int, error)) (xattrs []*pb.Xattr, err error) {
	list, err := readSized(func(buffer []byte) (int, error) { return listNames(file, buffer) })
	if err != nil && !errors.Is(err, unix.ENOTSUP) {
		return nil, fmt.Errorf("list xattrs: %w", err)
	}
	for _, name := range slices.Sorted(strings.FieldsFuncSeq(string(list), func(character rune) bool { return character == 0 })) {
		value, err := readSized(func(buffer []byte) (int, error) { return getValue(file, name, buffer) })
		if err != nil {
			return nil, fmt.Errorf("read xattr %q: %w", name, err)
		}
		xattrs = append(xattrs, &pb.Xattr{Name: []byte(name), Value: value})
	}
	return xattrs, nil
}

// replaceLocalXattrs sets xattrs and removes other user xattrs and POSIX ACLs, such as an inherited one.
// It keeps the rest, because the kernel refuses to remove a security label or an NFSv4 ACL.
func replaceLocalXattrs(path string, xattrs []*pb.Xattr) error {
	existing, err := readLocalXattrs(path)
	if err != nil {
		return err
	}
	for _, xattr := range existing {
		isKept := slices.ContainsFunc(xattrs, func(kept *pb.Xattr) bool { return bytes.Equal(kept.GetName(), xattr.GetName()) })
		if name := string(xattr.GetName()); !isKept && (strings.HasPrefix(name, "user.") || strings.HasPrefix(name, "system.posix_acl_")) {
			if err := unix.Lremovexattr(path, name); err != nil {
				return fmt.Errorf("remove xattr %q: %w", name, err)
			}
		}
	}
	// Names are sorted, so this sets user.* before the ACL, which may remove the write permission that they need.
	for _, xattr := range slices.Backward(xattrs) {
		if err := unix.Lsetxattr(path, string(xattr.GetName()), xattr.GetValue(), 0); err != nil {
			return fmt.Errorf("set xattr %q: %w", xattr.GetName(), err)
		}
	}
	return nil
}

// writeLocalOwner gives a local file the owner and group of inode, and returns its resulting state.
// Like cp -a, it accepts that only root can change owners. A squashed root does not own the files that it creates.
func writeLocalOwner(path string, inode *pb.Inode) (*pb.Inode, error) {
	var status unix.Stat_t
	err := os.Lchown(path, int(inode.GetUid()), int(inode.GetGid()))
	if !errors.Is(err, unix.EPERM) {
		return inode, err
	}
	_ = os.Lchown(path, -1, int(inode.GetGid())) // It fails unless the caller is a member.
	if statErr := unix.Lstat(path, &status); statErr != nil || (os.Geteuid() == 0 && status.Uid == 0) {
		return nil, errors.Join(err, statErr)
	}
	return &pb.Inode{Uid: status.Uid, Gid: status.Gid}, nil
}

// getCopyMode returns the mode of source without the bits that would grant the privileges of another owner or group.
func getCopyMode(source, destination *pb.Inode) uint32 {
	mode := source.GetMode()
	if source.GetUid() != destination.GetUid() {
		mode &^= unix.S_ISUID
	}
	if source.GetGid() != destination.GetGid() && !core.IsDirectory(source) {
		mode &^= unix.S_ISGID
	}
	return mode
}

// writeLocalAttributes gives a local file the attributes of inode. The mode follows the owner, whose
// change clears setuid, and the xattrs, which need write permission.
func writeLocalAttributes(path string, inode *pb.Inode) error {
	destination, err := writeLocalOwner(path, inode)
	if err != nil {
		return err
	}
	if err := replaceLocalXattrs(path, inode.GetXattrs()); err != nil {
		return err
	}
	if inode.GetType() != pb.FileType_FILE_TYPE_SYMLINK {
		if err := unix.Chmod(path, getCopyMode(inode, destination)); err != nil {
			return fmt.Errorf("set mode %04o: %w", inode.GetMode(), err)
		}
	}
	times := []unix.Timespec{unix.NsecToTimespec(inode.GetAccessTime()), unix.NsecToTimespec(inode.GetModifyTime())}
	return unix.UtimesNanoAt(unix.AT_FDCWD, path, times, unix.AT_SYMLINK_NOFOLLOW)
}

// isUpToDate reports whether destination, which may be nil, is a finished copy of source.
func isUpToDate(source, destination *pb.Inode, compareOwners bool) bool {
	return destination != nil && source.GetType() == destination.GetType() && getCopyMode(source, destination) == destination.GetMode() &&
		(!compareOwners || (source.GetUid() == destination.GetUid() && source.GetGid() == destination.GetGid())) &&
		source.GetModifyTime() == destination.GetModifyTime() && source.GetVersion().GetSize() == destination.GetVersion().GetSize() &&
		bytes.Equal(source.GetSymlinkTarget(), destination.GetSymlinkTarget()) &&
		slices.EqualFunc(source.GetXattrs(), destination.GetXattrs(), func(a, b *pb.Xattr) bool { return proto.Equal(a, b) })
}

// sourceTable assigns each hard-linked inode of the destination to one source, so that names which the source has separated are separated too.
type sourceTable struct{ sourceByDestination onceTable[localID, localID] }

// claimDestination returns false if destination is already the copy of a source other than sourceID.
func (t *sourceTable) claimDestination(destination *pb.Inode, destinationID, sourceID localID) bool {
	if destination.GetLinkCount() <= 1 {
		return true
	}
	firstID, _ := t.sourceByDestination.computeOnce(destinationID, func() (localID, error) { return sourceID, nil })
	return firstID == sourceID
}
