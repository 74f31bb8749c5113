package meta

import (
	"context"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/proto/pb"
)

// testSite is the meta nodes of one site, in this process, with an administrator's client.
type testSite struct {
	*transporttest.Cluster
	*testClient

	stopByName map[string]func()
}

type testClient struct {
	t      *testing.T
	ctx    context.Context
	client *metaclient.Client
	lease  *metaclient.Lease
}

// emptyVolume shows a new namespace that it replaces no earlier one.
type emptyVolume struct{ pb.UnimplementedVolumeServer }

func (emptyVolume) ReadStamp(context.Context, *pb.ReadStampRequest) (*pb.StoreStamp, error) {
	return &pb.StoreStamp{}, nil
}

func startSite(t *testing.T, metaCount int) *testSite {
	t.Helper()
	site := &testSite{Cluster: transporttest.NewCluster(t, transporttest.Options{MetaCount: metaCount, VolumeCount: 2}), stopByName: map[string]func(){}}
	for _, node := range site.Config().ListNodes(1, config.RoleMeta) {
		endpoint := site.NewEndpoint(node.Name)
		site.stopByName[node.Name] = site.Start(func(ctx context.Context) error { return Run(ctx, endpoint, Options{}) })
	}
	for _, node := range site.Config().ListNodes(1, config.RoleVolume) {
		endpoint := site.NewEndpoint(node.Name)
		server := endpoint.NewServer(transport.Rules{pb.Volume_ServiceDesc.ServiceName: {SameSite: []config.Role{config.RoleMeta}}})
		pb.RegisterVolumeServer(server, emptyVolume{})
		site.Start(func(ctx context.Context) error { return endpoint.Serve(ctx, server) })
	}
	site.testClient = connectClient(t, site.NewEndpoint(config.AdminName))
	return site
}

func connectClient(t *testing.T, endpoint *transport.Endpoint) *testClient {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	client := metaclient.New(endpoint, 1, metaclient.Options{})
	t.Cleanup(cancel)
	t.Cleanup(client.Close)
	lease, err := client.AcquireLease(ctx, nil)
	require.NoError(t, err)
	return &testClient{t: t, ctx: ctx, client: client, lease: lease}
}

func (c *testClient) submitMutation(mutation *pb.Mutation) error {
	_, err := c.lease.Mutate(c.ctx, mutation)
	return err
}

func (c *testClient) findInode(absolutePath string) uint64 {
	c.t.Helper()
	resolved, err := c.client.ResolvePath(c.ctx, absolutePath, false)
	require.NoError(c.t, err)
	return resolved.Inode.GetId()
}

func (c *testClient) findLink(absolutePath string) *pb.Link {
	c.t.Helper()
	return &pb.Link{Parent: c.findInode(path.Dir(absolutePath)), Name: []byte(path.Base(absolutePath))}
}

func (c *testClient) createDirectories(paths ...string) {
	c.t.Helper()
	for _, absolutePath := range paths {
		inode, _ := c.lease.AllocateInode()
		request := &pb.CreateInode{Link: c.findLink(absolutePath), Inode: uint64(inode), Type: pb.FileType_FILE_TYPE_DIRECTORY}
		require.NoError(c.t, c.submitMutation(&pb.Mutation{Operation: &pb.Mutation_CreateInode{CreateInode: request}}))
	}
}

func (c *testClient) newCommit(link *pb.Link) *pb.Mutation {
	inode, _ := c.lease.AllocateInode()
	request := &pb.CommitFile{Link: link, Inode: uint64(inode), Version: &pb.Version{Id: core.NewVersionID()}}
	return &pb.Mutation{Operation: &pb.Mutation_CommitFile{CommitFile: request}}
}

func (c *testClient) createFiles(paths ...string) {
	c.t.Helper()
	for _, absolutePath := range paths {
		require.NoError(c.t, c.submitMutation(c.newCommit(c.findLink(absolutePath))))
	}
}

func (c *testClient) newRename(source, destination string) *pb.Mutation {
	c.t.Helper()
	request := &pb.RenameEntry{Source: c.findLink(source), Destination: c.findLink(destination)}
	return &pb.Mutation{Operation: &pb.Mutation_RenameEntry{RenameEntry: request}}
}
