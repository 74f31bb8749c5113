package restore_test

import (
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/tools/restore"
	"github.com/tallowmere/shotfs/proto/pb"
	"github.com/tallowmere/shotfs/test/harness"
)

func checkPermissions(w workspace) {
	if os.Geteuid() != 0 {
		w.t.Skip("running a command as another user requires root")
	}
	harness.RequirePrograms(w.t, "setfacl")
	harness.RunProgram(w.t, "chown", "-R", "1001", w.ConfigPath(), w.Config().CertificateDirectory) // The commands need a certificate.
	artist := w
	artist.user = &syscall.Credential{Uid: 1001, Gid: 1001, Groups: []uint32{2000}}
	goodTime := w.runScript(`chmod 777 .; mkdir -m 700 recreated opened; mkdir readonly; mkdir -m 1777 sticky
		for name in recreated/a opened/a readonly/a sticky/a private relaxed group acl denied setuid; do echo old > $name; done
		chmod 600 private relaxed acl; chgrp 2000 group; chmod 640 group; setfacl -m u:1001:r acl; setfacl -m g:2000:- denied; chmod 4755 setuid`)
	good := w.readTree()
	w.runScript(`rm -r recreated opened/a readonly/a private group denied setuid; mkdir -m 777 recreated; chmod 777 opened
		echo new > relaxed; chmod 666 relaxed; echo new > sticky/b; mv sticky/b sticky/a; rm acl`)

	for _, name := range []string{"readonly/a", "sticky/a", "private", "relaxed", "denied", "setuid", "."} {
		artist.requireRefusal("permission denied: user 1001", name, "--at", goodTime)
		artist.requireRefusal("permission denied: user 1001", name)
	}
	for _, name := range []string{"recreated/a", "opened/a"} {
		artist.requireRefusal("permission denied: user 1001", name, "--at", goodTime)
		artist.requireRefusal("is not retained", name)
		require.NotContains(w.t, artist.runCommand("versions", filepath.Dir(name)).Stdout, name)
		require.Contains(w.t, w.runCommand("versions", filepath.Dir(name)).Stdout, name)
	}
	for _, name := range []string{"group", "acl"} {
		artist.restorePath(name, "--at", goodTime)
		w.requireSubtree(good, name)
	}

	w.runScript("setfacl -b acl; chown 1001 group")
	w.restorePath(".", "--at", goodTime)
	w.requireSubtree(good, ".")
	require.Contains(w.t, harness.RunProgram(w.t, "getfacl", "-n", w.getPath("acl")), "user:1001:r--")

	w.runScript(`mkdir -m 700 closed; mkdir -m 755 open
		for name in closed open; do echo old > $name/a; chmod 666 $name/a; echo new > $name/a; mv $name/a from_$name; done`)
	artist.requireRefusal("is not retained", "from_closed", "--version", "1")
	artist.restorePath("from_open", "--version", "1")
}

func (w workspace) connectClient(certificateName string) *fsclient.Client {
	endpoint, err := transport.OpenEndpoint(w.ConfigPath(), certificateName)
	require.NoError(w.t, err)
	w.t.Cleanup(func() { endpoint.Close() })
	client, err := fsclient.Connect(w.t.Context(), fsclient.Options{Endpoint: endpoint})
	require.NoError(w.t, err)
	w.t.Cleanup(func() { client.Close() })
	return client
}

func checkSubtreeCertificate(w workspace) {
	t, ctx := w.t, w.t.Context()
	w.runScript(`mkdir -p show/work other/tree
		for name in other/moved other/linked other/tree/nested other/tree/deleted show/work/own; do echo first > $name; done`)
	outsideTime := time.Now()
	w.runScript(`for name in other/moved other/linked other/tree/nested show/work/own; do echo second > $name; done; rm other/tree/deleted
		mv other/moved other/tree show; ln other/linked show; mv show/work/own show/work/renamed; mv show/work show/final`)
	insideTime := time.Now()
	w.runScript("for name in moved linked tree/nested; do echo third > show/$name; done")

	w.Run(t, "cert", "issue", "vendor", "--site", "lon", "--subtree", "/Subtree/show")
	client := w.connectClient("vendor")
	lease, err := client.Meta().AcquireLease(ctx, nil)
	require.NoError(t, err)
	runRestore := func(name string, request restore.Request) error {
		request.Path = "/Subtree/show/" + name
		_, err := restore.Run(ctx, client, request)
		return err
	}

	for _, name := range []string{"moved", "linked", "tree/nested"} {
		entry, err := client.Resolve(ctx, "/Subtree/show/"+name, false)
		require.NoError(t, err)
		versions, err := client.Meta().ListVersions(ctx, entry.ID())
		require.NoError(t, err)
		require.Len(t, versions, 2, name)
		require.Len(t, w.listVersions("show/"+name).Versions, 3, "the administrator sees every version")
		_, err = client.OpenPastVersion(ctx, entry.ID(), outsideTime.UnixNano())
		coretest.RequireKind(t, core.KindPermission, err)

		id, link := entry.Inode.GetId(), &pb.Link{Parent: uint64(entry.Link.Parent), Name: []byte(entry.Link.Name)}
		for _, mutation := range []*pb.Mutation{
			{Operation: &pb.Mutation_RestoreVersion{RestoreVersion: &pb.RestoreVersion{Inode: id, VersionNumber: 1, NewVersionId: 1}}},
			{Operation: &pb.Mutation_RevertEntry{RevertEntry: &pb.RevertEntry{Link: link, Inode: id, ExpectedInode: id, VersionNumber: 1, NewVersionId: 1}}},
		} {
			_, err = lease.Mutate(ctx, mutation)
			coretest.RequireKind(t, core.KindPermission, err)
		}
		require.NoError(t, runRestore(name, restore.Request{Time: insideTime}))
		require.Equal(t, "second\n", w.readFile("show/"+name))
	}

	directory, err := client.Resolve(ctx, "/Subtree/show/tree", false)
	require.NoError(t, err)
	answer, err := client.Meta().QueryOne(ctx, &pb.Query{Query: &pb.Query_NameHistory{NameHistory: &pb.NameHistoryQuery{Directory: directory.Inode.GetId()}}})
	require.NoError(t, err)
	require.NotContains(t, answer.String(), "deleted")
	coretest.RequireKind(t, core.KindNotFound, runRestore("tree/deleted", restore.Request{}))

	require.NoError(t, runRestore("final/renamed", restore.Request{VersionNumber: 1}), "a move within the subtree hides nothing")
	w.runScript("rm -r show/final")
	require.NoError(t, runRestore("final", restore.Request{Time: insideTime}))
	require.Equal(t, "second\n", w.readFile("show/final/renamed"))
}
