#!/usr/bin/env python3
# Expected to fail.
"""A2: one CommitFile per site from a subtree certificate crashes the meta nodes of every site, and they crash again at each restart."""
import subprocess, time
from cluster import *
from access_helpers import *

CLIENT_SOURCE = """package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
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

// The arguments are the configuration, "trigger" or "control", and the paths to commit by inode.
func main() {
	endpoint := must(transport.OpenEndpoint(os.Args[1], "vendor"))
	meta := metaclient.New(endpoint, endpoint.Identity().Site, metaclient.Options{})
	lease := must(meta.AcquireLease(context.Background(), nil))
	for _, path := range os.Args[3:] {
		ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
		commit := &pb.CommitFile{
			Inode: must(meta.ResolvePath(ctx, path, true)).Inode.GetId(), Mode: pb.CommitMode_COMMIT_MODE_APPEND,
			Version: &pb.Version{Id: core.NewVersionID()}, RetryCondition: &pb.RetryCondition{},
		}
		if os.Args[2] == "trigger" {
			commit.RetryCondition.NameTime = 1
		}
		_, err := lease.Mutate(ctx, &pb.Mutation{Operation: &pb.Mutation_CommitFile{CommitFile: commit}})
		fmt.Println(path, err)
		cancel()
	}
}
"""


def check_name_time_without_link():
    with Cluster(mount_count=1) as cluster:
        client = build_go_program(CLIENT_SOURCE, cluster.work_directory)
        cluster.run_cli("cert", "issue", "vendor", "--site", "lon", "--subtree", "/vendor")
        os.mkdir(cluster.get_mount("lon") + "/vendor")
        sites = ["van", "mum", "lon"]  # The client's own site is last.
        for site in sites:
            cluster.run_cli("sync", cluster.get_mount(site))
            os.mkdir(f"{cluster.get_mount(site)}/vendor/{site}")
            write_file(f"{cluster.get_mount(site)}/vendor/{site}/frame", b"pixels")
        cluster.run_cli("sync", cluster.get_mount("lon"))
        subprocess.run([client, cluster.env["SHOTFS_CONFIG"], "control" if IS_CONTROL else "trigger", *(f"/vendor/{site}/frame" for site in sites)],
                       check=True, timeout=60)
        time.sleep(1)
        crashed_nodes = list_stopped_nodes(cluster)
        for name in crashed_nodes:
            try:
                cluster.run_dev("start", name, check=False, timeout=3)
            except subprocess.TimeoutExpired:
                pass
        time.sleep(10 if crashed_nodes else 0)
        reads = {site: subprocess.Popen(["timeout", "-s", "KILL", "10", "cat", cluster.get_mount(site) + "/vendor/lon/frame"],
                                        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for site in sites}
        serving_sites = [site for site, process in reads.items() if process.wait() == 0]
        check_promise(not crashed_nodes, f"{len(crashed_nodes)} of 9 meta nodes crashed; after a restart {list_stopped_nodes(cluster)} "
                                         f"crashed again, and the sites that serve reads are {serving_sites}")


run_case(check_name_time_without_link)
