#!/usr/bin/env python3
# Expected to fail.
"""A2, G5: one accepted 34 MiB mkdir from a subtree certificate stops its site's replication and saves, also after a restart."""
import subprocess
from cluster import *
from access_helpers import *

CLIENT_SOURCE = """package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// The arguments are the configuration and the size of an unknown field in the Link of a mkdir.
func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	endpoint := must(transport.OpenEndpoint(os.Args[1], "vendor"))
	meta := metaclient.New(endpoint, endpoint.Identity().Site, metaclient.Options{})
	lease := must(meta.AcquireLease(ctx, nil))
	link := &pb.Link{Parent: must(meta.ResolvePath(ctx, "/vendor", true)).Inode.GetId(), Name: []byte("directory")}
	padding := make([]byte, must(strconv.Atoi(os.Args[2])))
	link.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), padding))
	creation := &pb.CreateInode{Link: link, Inode: uint64(must(lease.AllocateInode())), Type: pb.FileType_FILE_TYPE_DIRECTORY}
	_, err := lease.Mutate(ctx, &pb.Mutation{Operation: &pb.Mutation_CreateInode{CreateInode: creation}})
	fmt.Println("the error of the mutation is", err)
}
"""


def try_save(path):
    try:
        write_file(path, b"manifest")
    except OSError as error:
        return error.strerror


def check_oversized_record():
    with Cluster(mount_count=1, sites=["lon", "van"], round_trip_ms=dict(lon=dict(van=80, bucket=80), van=dict(bucket=80))) as cluster:
        client = build_go_program(CLIENT_SOURCE, cluster.work_directory)
        cluster.run_cli("cert", "issue", "vendor", "--site", "lon", "--subtree", "/vendor")
        mount, remote_mount = cluster.get_mount("lon"), cluster.get_mount("van")
        os.mkdir(mount + "/vendor")
        subprocess.run([client, cluster.env["SHOTFS_CONFIG"], str((20 if IS_CONTROL else 34) << 20)], check=True, timeout=60)
        os.mkdir(mount + "/later")
        save_error = try_save(mount + "/manifest")
        if not save_error and wait_until(lambda: os.path.exists(remote_mount + "/later"), 10):
            return
        for index in (1, 2, 3):
            cluster.run_dev("kill", f"lon-meta-{index}")
        cluster.run_dev("start", "lon", check=False)
        has_recovered = wait_until(lambda: os.path.exists(remote_mount + "/later"), 20)
        raise Violation(f"a save outside the subtree failed with {save_error!r}; replication resumed after a restart of lon's meta nodes: {has_recovered}")


run_case(check_oversized_record)
