package meta

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestMountCannotLeaveItsSubtree(t *testing.T) {
	t.Parallel()
	site := startSite(t, 1)
	site.createDirectories("/shows", "/shows/kestrel", "/shows/kestrel2")
	site.createFiles("/shows/kestrel2/secret")
	mount := connectClient(t, site.IssueEndpoint(transport.Identity{Name: "render", Role: config.RoleMount, Site: 1, Subtree: "/shows/kestrel"}))
	mount.createFiles("/shows/kestrel/frame")

	secret := site.findInode("/shows/kestrel2/secret")
	for _, query := range []*pb.Query{
		{Query: &pb.Query_Lookup{Lookup: site.findLink("/shows/kestrel2")}},
		{Query: &pb.Query_Lookup{Lookup: site.findLink("/shows/kestrel2/secret")}},
		{Query: &pb.Query_GetInode{GetInode: secret}},
		{Query: &pb.Query_GetPaths{GetPaths: secret}},
		{Query: &pb.Query_ListVersions{ListVersions: secret}},
		{Query: &pb.Query_List{List: &pb.ListQuery{Directory: site.findInode("/shows")}}},
		{Query: &pb.Query_ListDeleted{ListDeleted: &pb.ListQuery{Directory: site.findInode("/shows/kestrel2")}}},
		{Query: &pb.Query_Resolve{Resolve: &pb.ResolveQuery{Start: 1, Names: [][]byte{[]byte("shows"), []byte("kestrel2")}}}},
	} {
		_, err := mount.client.QueryOne(mount.ctx, query)
		coretest.RequireKind(t, core.KindPermission, err, query)
	}
	for _, mutation := range []*pb.Mutation{
		mount.newCommit(site.findLink("/shows/new")),
		site.newRename("/shows/kestrel2/secret", "/shows/kestrel/secret"),
		site.newRename("/shows/kestrel/frame", "/frame"),
		site.newRename("/shows/kestrel", "/shows/other"),
		{Operation: &pb.Mutation_LinkEntry{LinkEntry: &pb.LinkEntry{Inode: secret, Link: site.findLink("/shows/kestrel/secret")}}},
		{Operation: &pb.Mutation_RemoveEntry{RemoveEntry: &pb.RemoveEntry{Link: site.findLink("/shows/kestrel2/secret")}}},
		{Operation: &pb.Mutation_SetAttributes{SetAttributes: &pb.SetAttributes{Inode: secret}}},
	} {
		coretest.RequireKind(t, core.KindPermission, mount.submitMutation(mutation), mutation)
	}
	err := mount.client.Watch(mount.ctx, &pb.WatchRequest{Path: []byte("/shows/kestrel/..")}, nil)
	coretest.RequireKind(t, core.KindPermission, err, "watch")
}

func TestReadOnlyMountCannotWrite(t *testing.T) {
	t.Parallel()
	site := startSite(t, 1)
	site.createFiles("/frame")
	mount := connectClient(t, site.IssueEndpoint(transport.Identity{Name: "review", Role: config.RoleMount, Site: 1, ReadOnly: true}))
	coretest.RequireKind(t, core.KindReadOnly, mount.submitMutation(mount.newCommit(mount.findLink("/new"))), "commit")
	coretest.RequireKind(t, core.KindReadOnly, mount.submitMutation(mount.newRename("/frame", "/new")), "rename")
}

func TestOnlyAdministratorsChangeTheClusterAndAreAudited(t *testing.T) {
	t.Parallel()
	site := startSite(t, 1)
	mount := connectClient(t, site.NewEndpoint("lon-mount"))
	applyPolicy := &pb.Mutation{Operation: &pb.Mutation_ApplyPolicy{ApplyPolicy: &pb.ApplyPolicy{Source: []byte("rules: []")}}}
	for _, mutation := range []*pb.Mutation{
		applyPolicy,
		{},
		{Operation: &pb.Mutation_RetireSite{RetireSite: &pb.RetireSite{Site: 2, Heir: 1}}},
		{Operation: &pb.Mutation_SetOwner{SetOwner: &pb.SetOwner{Inodes: []uint64{1}, Site: 1}}},
		{Operation: &pb.Mutation_SetNodeState{SetNodeState: &pb.SetNodeState{Node: "lon-volume-1"}}},
		{Operation: &pb.Mutation_DropLocations{DropLocations: &pb.DropLocations{}}},
		{Operation: &pb.Mutation_EndLease{EndLease: &pb.EndLease{Leases: []uint64{uint64(site.lease.ID())}}}},
		{RequestId: site.lease.BeginRequest(), Operation: &pb.Mutation_Flush{Flush: &pb.Flush{}}},
	} {
		coretest.RequireKind(t, core.KindPermission, mount.submitMutation(mutation), mutation)
	}
	require.NoError(t, site.submitMutation(applyPolicy))

	auditLog, err := os.ReadFile(filepath.Join(site.GetNode("lon-meta-1").DataDirectory, "audit.log"))
	require.NoError(t, err)
	require.Contains(t, string(auditLog), `"certificate":"lon-mount","action":"apply_policy","event":"refused"`)
	require.Contains(t, string(auditLog), `"certificate":"admin","action":"apply_policy","event":"requested"`)
	require.Contains(t, string(auditLog), `"certificate":"admin","action":"apply_policy","event":"succeeded"`)
}

func TestOversizedAndMalformedRequestsAreRefused(t *testing.T) {
	t.Parallel()
	site := startSite(t, 1)
	_, err := site.client.QueryOne(site.ctx, &pb.Query{Query: &pb.Query_List{List: &pb.ListQuery{Directory: 1, Limit: core.MaxListCount + 1}}})
	coretest.RequireKind(t, core.KindTooLarge, err, "listing")
	_, err = site.client.QueryOne(site.ctx, &pb.Query{})
	coretest.RequireKind(t, core.KindUnsupported, err, "empty query")
	_, err = site.client.CheckChunks(site.ctx, 1, make([]*pb.ChunkStamp, core.MaxListCount+1))
	coretest.RequireKind(t, core.KindTooLarge, err, "chunk check")
	coretest.RequireKind(t, core.KindInvalid, site.submitMutation(site.newCommit(&pb.Link{Parent: 1, Name: []byte("a/b")})), "name with a slash")

	// An operation with no field set must not stop the state machine.
	fields := (&pb.Mutation{}).ProtoReflect().Descriptor().Oneofs().ByName("operation").Fields()
	for index := range fields.Len() {
		mutation := &pb.Mutation{}
		mutation.ProtoReflect().Mutable(fields.Get(index))
		require.NotEqual(t, core.KindUnavailable, core.GetKind(site.submitMutation(mutation)), mutation)
	}
	site.createFiles("/frame")
}
