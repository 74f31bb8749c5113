package dispatch

import (
	"testing"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const blockingOffset = 1

// blockingFileSystem answers a WRITE at blockingOffset only once it is interrupted.
type blockingFileSystem struct {
	fuse.RawFileSystem
	started chan struct{}
}

func (fs blockingFileSystem) Write(interrupted <-chan struct{}, input *fuse.WriteIn, _ []byte) (uint32, fuse.Status) {
	if input.Offset != blockingOffset {
		return input.Size, fuse.OK
	}
	fs.started <- struct{}{}
	<-interrupted
	return 0, fuse.EINTR
}

// A socket pair stands for the device.
func TestBlockedShortWritesStopNeitherOtherRequestsNorTheEnd(t *testing.T) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(sockets[0])
	defer unix.Close(sockets[1])
	fs, done := blockingFileSystem{fuse.NewDefaultRawFileSystem(), make(chan struct{})}, make(chan struct{})
	go func() {
		defer close(done)
		Serve(Options{Descriptor: sockets[1], Server: &fuse.Server{}, FileSystem: fs, Mount: &fuse.MountOptions{}, IsShortWrite: func(*fuse.WriteIn) bool { return true }})
	}()
	request, reply := fuse.WriteIn{InHeader: fuse.InHeader{Opcode: opcodeWrite}}, make([]byte, smallMessageSize)
	sendWrite := func(offset uint64) {
		request.Unique, request.Offset = request.Unique+1, offset
		_, err := unix.Write(sockets[0], unsafe.Slice((*byte)(unsafe.Pointer(&request)), unsafe.Sizeof(request)))
		require.NoError(t, err)
	}
	for range 2 * maxReaderCount {
		sendWrite(blockingOffset)
		<-fs.started
		for range 10 {
			sendWrite(0)
			length, err := unix.Read(sockets[0], reply)
			require.NoError(t, err)
			require.Equal(t, fuse.OutHeader{Length: uint32(length), Unique: request.Unique}, *castMessage[fuse.OutHeader](reply))
		}
	}
	require.NoError(t, unix.Shutdown(sockets[0], unix.SHUT_WR))
	<-done
}
