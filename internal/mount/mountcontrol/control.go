// Package mountcontrol sends requests to a running mount. They travel by ioctl on
// a directory of the mount, so they need neither a socket nor credentials, and
// they work through bind mounts and from containers.
package mountcontrol

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// BufferSize is the size of the argument of both ioctl commands.
const BufferSize = 4096

// The ioctl commands. An incompatible protocol must use new numbers.
const (
	// CommandExecute takes a length-prefixed pb.MountRequest and returns the size of the pb.MountResponse.
	CommandExecute = 1<<30 | BufferSize<<16 | 0xF5<<8 | 1
	// CommandRead fills its argument with the next part of the response and returns that part's size.
	CommandRead = 2<<30 | BufferSize<<16 | 0xF5<<8 | 2
)

// DecodeRequest decodes the argument of CommandExecute.
func DecodeRequest(buffer []byte) (*pb.MountRequest, error) {
	encoded, length := protowire.ConsumeBytes(buffer)
	if length < 0 {
		return nil, protowire.ParseError(length)
	}
	request := &pb.MountRequest{}
	return request, proto.Unmarshal(encoded, request)
}

// Directory is an open directory of a mount. It serves one call at a time.
type Directory struct{ file *os.File }

// OpenDirectory opens the directory at path, which the caller must be allowed to read or to search.
func OpenDirectory(path string) (*Directory, error) {
	directory, err := openReadableDirectory(path)
	if errors.Is(err, unix.EACCES) {
		if entered := openThroughAncestor(path); entered != nil {
			return entered, nil
		}
	}
	return directory, err
}

// openThroughAncestor enters the directory at path from its nearest readable ancestor in the same mount, or returns nil.
func openThroughAncestor(path string) *Directory {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	ancestor, err := os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor))
	for relativePath := ""; err == nil && ancestor != filepath.Dir(ancestor); {
		ancestor, relativePath = filepath.Dir(ancestor), filepath.Join(filepath.Base(ancestor), relativePath)
		directory, err := openReadableDirectory(ancestor)
		if err != nil {
			continue
		}
		request, response := &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_ENTER_DIRECTORY, Name: []byte(relativePath)}, &pb.MountResponse{}
		if getMountID(ancestor) == getMountID(path) && directory.exchangeMessages(request, response) == nil && response.GetError() == nil {
			return directory
		}
		_ = directory.Close()
		break
	}
	return nil
}

// getMountID returns the device and, from Linux 5.8, the mount of path.
func getMountID(path string) [2]uint64 {
	var status unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &status) // A failure gives an ID that no mount has.
	return [2]uint64{unix.Mkdev(status.Dev_major, status.Dev_minor), status.Mnt_id}
}

func openReadableDirectory(path string) (*Directory, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	return &Directory{file}, nil
}

// Close closes the directory, which ends its task.
func (d *Directory) Close() error { return d.file.Close() }

// Call sends one request about the directory at directoryPath.
func Call(ctx context.Context, directoryPath string, request *pb.MountRequest) (*pb.MountResponse, error) {
	directory, err := OpenDirectory(directoryPath)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.Call(ctx, request)
}

// Call sends request and returns the response, or the response's error. If ctx
// ends first, the directory can only be closed.
func (d *Directory) Call(ctx context.Context, request *pb.MountRequest) (*pb.MountResponse, error) {
	response := &pb.MountResponse{}
	result := make(chan error, 1)
	go func() { result <- d.exchangeMessages(request, response) }()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-result:
		if err != nil {
			return nil, err
		}
		return response, core.DecodeError(response.GetError())
	}
}

func (d *Directory) exchangeMessages(request *pb.MountRequest, response *pb.MountResponse) error {
	encodedRequest, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	var buffer [BufferSize]byte
	if copy(buffer[:], protowire.AppendBytes(nil, encodedRequest)) == BufferSize {
		return core.Errorf(core.KindInvalid, "request has %d bytes, the limit is %d", len(encodedRequest), BufferSize)
	}
	responseSize, err := d.sendIoctl(CommandExecute, &buffer)
	var encodedResponse []byte
	for err == nil && len(encodedResponse) < responseSize {
		var partSize int
		partSize, err = d.sendIoctl(CommandRead, &buffer)
		encodedResponse = append(encodedResponse, buffer[:partSize]...)
	}
	if err != nil {
		return err
	}
	return proto.Unmarshal(encodedResponse, response)
}

func (d *Directory) sendIoctl(command uintptr, buffer *[BufferSize]byte) (int, error) {
	connection, err := d.file.SyscallConn() // It keeps the descriptor from being reused if Close follows a canceled Call.
	if err != nil {
		return 0, err
	}
	for {
		var result uintptr
		var errno unix.Errno
		if err := connection.Control(func(descriptor uintptr) {
			result, _, errno = unix.Syscall(unix.SYS_IOCTL, descriptor, command, uintptr(unsafe.Pointer(buffer)))
		}); err != nil {
			return 0, err
		}
		switch errno {
		case 0:
			return int(result), nil
		case unix.EINTR:
		case unix.ENOTTY, unix.ENOSYS, unix.EINVAL, unix.ENOTSUP:
			return 0, core.Errorf(core.KindInvalid, "%s is not inside a shotfs mount", d.file.Name())
		default:
			return 0, fmt.Errorf("send a request to the mount of %s: %w", d.file.Name(), errno)
		}
	}
}
