package control

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"path"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
	"github.com/tallowmere/shotfs/test/inprocess"
)

const (
	testUID         = 1000
	operationEnter  = pb.MountOperation_MOUNT_OPERATION_ENTER_DIRECTORY
	operationPoll   = pb.MountOperation_MOUNT_OPERATION_POLL_COMMAND
	operationRun    = pb.MountOperation_MOUNT_OPERATION_START_COMMAND
	operationFinish = pb.MountOperation_MOUNT_OPERATION_FINISH_TASK
	operationTask   = pb.MountOperation_MOUNT_OPERATION_START_TASK
)

// fakeDirectory implements Directory.
type fakeDirectory struct {
	inode    core.InodeID
	path     string
	children map[string]Directory
}

func (d *fakeDirectory) GetInode() core.InodeID                    { return d.inode }
func (d *fakeDirectory) GetPath() string                           { return d.path }
func (d *fakeDirectory) FindSubdirectory(name string) Directory    { return d.children[name] }
func (d *fakeDirectory) ExpireAttributes()                         {}
func (d *fakeDirectory) RebaseDrafts(core.InodeID, *fsclient.Link) {}

// fakeMount implements Mount, Tasks and Task.
type fakeMount struct {
	events []string
}

func (*fakeMount) GetCredentials(caller fuse.Caller) core.Credentials {
	return core.Credentials{UID: caller.Uid}
}
func (*fakeMount) WithLockCheck(uint32) context.Context       { return context.Background() }
func (*fakeMount) RefreshDirectories(context.Context) error   { return nil }
func (*fakeMount) IsIntermediateCurrent(*fsclient.Entry) bool { return false }
func (m *fakeMount) Stop()                                    { m.events = append(m.events, "stop") }

func (m *fakeMount) StartTask(uint32) Task {
	m.events = append(m.events, "start")
	return m
}

func (m *fakeMount) FindReporter(uint32) func(operation, path string, err error) {
	return func(operation, path string, _ error) { m.events = append(m.events, operation+" "+path) }
}

func (*fakeMount) Finish(_ context.Context, _ []uint64, response *pb.MountResponse) error {
	response.Failures = []*pb.MountFailure{{Message: make([]byte, 2*mountcontrol.BufferSize)}}
	return nil
}

func startServer(t *testing.T, runCommand func(context.Context, *Command) int) (*Server, *fakeMount, *fakeDirectory) {
	endpoint, mount := inprocess.StartCluster(t, 1, "lon").NewEndpoint("lon-mount"), &fakeMount{}
	client, err := fsclient.Connect(t.Context(), fsclient.Options{Endpoint: endpoint})
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	root, err := client.Resolve(t.Context(), "/", false)
	require.NoError(t, err)
	server := NewServer(t.Context(), Options{Endpoint: endpoint, Client: client, Mount: mount, Tasks: mount, RunCommand: runCommand})
	return server, mount, &fakeDirectory{inode: root.ID(), path: "/", children: map[string]Directory{}}
}

func createDirectory(t *testing.T, server *Server, parent *fakeDirectory, name string, mode uint32) *fakeDirectory {
	entry, err := server.options.Client.CreateInode(t.Context(), getChildLink(parent, name), pb.FileType_FILE_TYPE_DIRECTORY, &pb.AttributeChange{Mode: &mode}, "")
	require.NoError(t, err)
	child := &fakeDirectory{inode: entry.ID(), path: path.Join(parent.path, name), children: map[string]Directory{}}
	parent.children[name] = child
	return child
}

// sendRequest makes the ioctl calls of a process of testUID.
func sendRequest(t *testing.T, session *Session, request *pb.MountRequest) (*pb.MountResponse, core.ErrorKind) {
	encoded, err := proto.Marshal(request)
	require.NoError(t, err)
	input, out := &fuse.IoctlIn{Cmd: mountcontrol.CommandExecute}, &fuse.IoctlOut{}
	input.Uid = testUID
	if request.GetOperation() == operationTask {
		input.Pid = proc.Self
	}
	require.Equal(t, fuse.OK, session.Ioctl(nil, input, protowire.AppendBytes(nil, encoded), out, nil))
	encoded, input.Cmd = nil, mountcontrol.CommandRead
	for size := int(out.Result); len(encoded) < size; {
		buffer := bytes.Repeat([]byte{1}, mountcontrol.BufferSize)
		require.Equal(t, fuse.OK, session.Ioctl(nil, input, nil, out, buffer))
		require.NotContains(t, buffer[out.Result:], byte(1), "bytes of the pooled buffer")
		encoded = append(encoded, buffer[:out.Result]...)
	}
	response := &pb.MountResponse{}
	require.NoError(t, proto.Unmarshal(encoded, response))
	if response.GetError() == nil {
		return response, noError
	}
	return response, core.GetKind(core.DecodeError(response.GetError()))
}

const noError = ^core.ErrorKind(0)

func requireKind(t *testing.T, expected core.ErrorKind, session *Session, operation pb.MountOperation, name string) *pb.MountResponse {
	t.Helper()
	response, kind := sendRequest(t, session, &pb.MountRequest{Operation: operation, Name: []byte(name)})
	require.Equal(t, expected, kind, "%v of %q: %v", operation, name, response.GetError())
	return response
}

func TestMalformedIoctlIsRefused(t *testing.T) {
	session := NewServer(t.Context(), Options{}).NewSession(&fakeDirectory{})
	require.Equal(t, fuse.Status(syscall.ENOTTY), session.Ioctl(nil, &fuse.IoctlIn{Cmd: unix.TCGETS}, nil, &fuse.IoctlOut{}, nil))
	require.Equal(t, fuse.EINVAL, session.Ioctl(nil, &fuse.IoctlIn{Cmd: mountcontrol.CommandExecute}, []byte{9}, &fuse.IoctlOut{}, nil))
	requireKind(t, core.KindUnsupported, session, math.MaxInt16, "")
	for _, operation := range []pb.MountOperation{operationFinish, operationPoll, pb.MountOperation_MOUNT_OPERATION_POLL_JOB} {
		requireKind(t, core.KindInvalid, session, operation, "")
	}
}

func TestTaskEndsWithItsSession(t *testing.T) {
	mount := &fakeMount{}
	session := NewServer(t.Context(), Options{Tasks: mount}).NewSession(&fakeDirectory{path: "/shots"})
	requireKind(t, noError, session, operationTask, "")
	requireKind(t, core.KindInvalid, session, operationTask, "")
	requireKind(t, noError, session, pb.MountOperation_MOUNT_OPERATION_REPORT_REFUSED_REMOVAL, "a")
	require.Len(t, requireKind(t, noError, session, operationFinish, "").GetFailures()[0].GetMessage(), 2*mountcontrol.BufferSize)
	session.Close()
	require.Equal(t, []string{"start", "removal /shots/a", "stop"}, mount.events)
}

func TestEnteringRequiresSearchPermission(t *testing.T) {
	server, _, root := startServer(t, nil)
	createDirectory(t, server, createDirectory(t, server, root, "private", 0o700), "open", 0o755)
	createDirectory(t, server, root, "searchable", 0o711)
	createDirectory(t, server, root, "replaced", 0o755).inode++
	session := server.NewSession(root)
	describePath := func() string {
		return string(requireKind(t, noError, session, pb.MountOperation_MOUNT_OPERATION_DESCRIBE, "").GetDescription().GetDirectoryPath())
	}
	requireKind(t, core.KindPermission, session, operationEnter, "private/open")
	requireKind(t, core.KindConflict, session, operationEnter, "replaced")
	require.Equal(t, "/", describePath())
	requireKind(t, noError, session, operationEnter, "searchable")
	require.Equal(t, "/searchable", describePath())
}

func TestCommandsAreLimitedAndEndWithTheirSessions(t *testing.T) {
	server, _, root := startServer(t, func(ctx context.Context, command *Command) int {
		fmt.Fprint(command.Stdout, command.Caller.UID, " ", command.Path)
		<-ctx.Done()
		return 0
	})
	shots := createDirectory(t, server, root, "shots", 0o755)
	var sessions []*Session
	for range maxCommandCount {
		session := server.NewSession(shots)
		requireKind(t, noError, session, operationRun, "../a")
		sessions = append(sessions, session)
	}
	var output *pb.CommandOutput
	for output == nil {
		output = requireKind(t, noError, sessions[0], operationPoll, "").GetCommandOutput()
	}
	require.Equal(t, "1000 /shots/a", string(output.GetStdout()))
	requireKind(t, core.KindUnavailable, server.NewSession(shots), operationRun, "")
	for _, session := range sessions {
		session.Close()
	}
	for range maxCommandCount { // Each blocks until a command has released its slot.
		server.commandSlots <- struct{}{}
	}
}

func TestDirectoryTokenIsValidOnlyAtItsServer(t *testing.T) {
	server := NewServer(t.Context(), Options{})
	source := &pb.CopySource{DirectoryToken: server.newDirectoryToken(7, 5), Name: []byte("a")}
	link, snapshot, err := server.decodeCopySource(source)
	require.NoError(t, err)
	require.EqualValues(t, 5, snapshot)
	require.Equal(t, fsclient.Link{Parent: 7, Name: "a"}, link)
	_, _, err = NewServer(t.Context(), Options{}).decodeCopySource(source)
	require.Error(t, err)
	source.DirectoryToken[0]++
	_, _, err = server.decodeCopySource(source)
	require.Error(t, err)
}
