package fsclient

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
	"github.com/tallowmere/shotfs/test/inprocess"
)

// fixture is a two-site cluster with two clients at lon, which owns the root, and one at van.
type fixture struct {
	*inprocess.Cluster
	writer, neighbor, remote *testClient
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{Cluster: inprocess.StartCluster(t, 1, "lon", "van")}
	f.writer, f.neighbor, f.remote = f.connectClient(t, "lon", t.TempDir()), f.connectClient(t, "lon", t.TempDir()), f.connectClient(t, "van", t.TempDir())
	return f
}

func (f *fixture) setSaveTimeout(timeout time.Duration) {
	f.Update(func(cluster *config.Cluster) { cluster.SaveTimeout = config.Duration(timeout) })
}

// commitInterceptor replaces the sending of a commit. It may call send any number of times.
type commitInterceptor func(mutation *pb.Mutation, send func() error) error

// interceptingEndpoint passes the next commit, of a file or a rename, to an interceptor.
type interceptingEndpoint struct {
	*transport.Endpoint
	t           *testing.T
	connections sync.Map
	interceptor atomic.Pointer[commitInterceptor]
}

func (e *interceptingEndpoint) GetConnection(node config.Node) (*grpc.ClientConn, error) {
	getConnection, _ := e.connections.LoadOrStore(node.Name, sync.OnceValues(func() (*grpc.ClientConn, error) {
		connection, err := e.Connect(node, grpc.WithUnaryInterceptor(e.interceptCall))
		e.t.Cleanup(func() { connection.Close() })
		return connection, err
	}))
	return getConnection.(func() (*grpc.ClientConn, error))()
}

func (e *interceptingEndpoint) interceptCall(
	ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	send := func() error { return invoke(ctx, method, request, response, connection, options...) }
	if mutation, _ := request.(*pb.Mutation); mutation.GetCommitFile() != nil || mutation.GetRenameEntry() != nil {
		if interceptor := e.interceptor.Swap(nil); interceptor != nil {
			// A late ping cancels ctx. The client would then send the commit again, without the injected fault.
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
			defer cancel()
			return (*interceptor)(mutation, send)
		}
	}
	return send()
}

// testClient works with names in the root directory, and fails the test on errors.
type testClient struct {
	*Client
	t        *testing.T
	endpoint *interceptingEndpoint
}

func (f *fixture) connectClient(t *testing.T, site, cacheDirectory string) *testClient {
	endpoint := &interceptingEndpoint{Endpoint: f.NewEndpoint(site + "-mount"), t: t}
	client, err := connectWithMetaEndpoint(t.Context(), Options{Endpoint: endpoint.Endpoint, CacheDirectory: cacheDirectory}, endpoint)
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return &testClient{Client: client, t: t, endpoint: endpoint}
}

func getRootLink(name string) Link { return Link{Parent: core.RootInode, Name: name} }

func (c *testClient) interceptNextCommit(interceptor commitInterceptor) {
	c.endpoint.interceptor.Store(&interceptor)
}

// loseNextCommit fails the next commit with an unknown outcome, and returns a function that delivers it late.
func (c *testClient) loseNextCommit(isApplied bool) (deliver func() error) {
	var lost *pb.Mutation
	c.interceptNextCommit(func(mutation *pb.Mutation, send func() error) error {
		lost = mutation
		if isApplied {
			if err := send(); err != nil {
				return err
			}
		}
		return core.Errorf(core.KindInternal, "injected failure")
	})
	return func() error {
		_, err := c.meta.Mutate(c.t.Context(), lost)
		return err
	}
}

func (c *testClient) lookUp(path string) (*Entry, error) {
	require.NoError(c.t, c.meta.Sync(c.t.Context(), core.RootInode))
	return c.Lookup(c.t.Context(), c.getLink(path))
}

func (c *testClient) getLink(path string) Link {
	entry, err := c.ResolveName(c.t.Context(), path, false)
	require.NoError(c.t, err)
	return entry.Link
}

func (c *testClient) getInode(path string) *pb.Inode {
	c.t.Helper()
	entry, err := c.lookUp(path)
	require.NoError(c.t, err)
	return entry.Inode
}

func (c *testClient) requireAbsent(path string) {
	c.t.Helper()
	_, err := c.lookUp(path)
	coretest.RequireKind(c.t, core.KindNotFound, err)
}

// openFile creates the file if it does not exist.
func (c *testClient) openFile(path string, options OpenOptions) (file *File) {
	c.t.Helper()
	entry, err := c.lookUp(path)
	if err == nil {
		file, err = c.Open(c.t.Context(), entry, options)
	} else if options.Write {
		file, err = c.Create(c.t.Context(), c.getLink(path), &pb.AttributeChange{Mode: new(uint32(0o644))}, options)
	}
	require.NoError(c.t, err)
	return file
}

// startOverwrite returns a file that has data as its uncommitted content.
func (c *testClient) startOverwrite(path string, data []byte) *File {
	c.t.Helper()
	file := c.openFile(path, OpenOptions{Write: true, Truncate: true})
	require.NoError(c.t, file.WriteAt(c.t.Context(), data, 0))
	return file
}

func (c *testClient) startAppend(path, text string) *File {
	c.t.Helper()
	file := c.openFile(path, OpenOptions{Write: true})
	require.NoError(c.t, file.Append(c.t.Context(), []byte(text)))
	return file
}

func (c *testClient) writeFile(path string, data []byte) {
	c.t.Helper()
	require.NoError(c.t, c.startOverwrite(path, data).Close(c.t.Context()))
}

func (c *testClient) createDirectory(path string) {
	c.t.Helper()
	_, err := c.CreateInode(c.t.Context(), c.getLink(path), pb.FileType_FILE_TYPE_DIRECTORY, nil, "")
	require.NoError(c.t, err)
}

func (c *testClient) renameFile(source, destination string) error {
	return c.Rename(c.t.Context(), c.getLink(source), c.getLink(destination), RenameOptions{})
}

func readAll(t *testing.T, file *File) []byte {
	t.Helper()
	buffer := make([]byte, file.GetEntry().Inode.GetVersion().GetSize()+1)
	count, err := file.ReadAt(t.Context(), buffer, 0)
	require.NoError(t, err)
	return buffer[:count]
}

func (c *testClient) requireContent(path string, expected []byte) {
	c.t.Helper()
	file := c.openFile(path, OpenOptions{})
	actual := readAll(c.t, file)
	require.True(c.t, bytes.Equal(expected, actual), "%s has %d bytes %.40q, expected %d bytes %.40q", path, len(actual), actual, len(expected), expected)
	require.NoError(c.t, file.Close(c.t.Context()))
}

// expireLease ends the lease at the server, without the client's knowledge.
func (c *testClient) expireLease() {
	operation := &pb.Mutation_EndLease{EndLease: &pb.EndLease{Leases: []uint64{uint64(c.lease.Load().ID())}}}
	_, err := c.meta.Mutate(c.t.Context(), &pb.Mutation{Operation: operation})
	require.NoError(c.t, err)
}

func (c *testClient) retryOnlyFailedSave() error {
	c.t.Helper()
	failures := c.ListFailedSaves()
	require.Len(c.t, failures, 1)
	return c.RetryFailedSave(c.t.Context(), failures[0].ID)
}

func (f *fixture) connectAdministrator(t *testing.T, site core.SiteID) *Client {
	client, err := Connect(t.Context(), Options{Endpoint: f.NewEndpoint(config.AdminName), Site: site})
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func (f *fixture) applyPolicy(t *testing.T, source string) {
	operation := &pb.Mutation_ApplyPolicy{ApplyPolicy: &pb.ApplyPolicy{Source: []byte(source)}}
	_, err := f.connectAdministrator(t, 1).meta.Mutate(t.Context(), &pb.Mutation{Operation: operation})
	require.NoError(t, err)
}
