#!/usr/bin/env python3
# Expected to fail.
"""A2, G19: a subtree client that announces uploads and sends no data makes every other large save at its site fail."""
import os, subprocess, time
from cluster import *
from access_helpers import *

CLIENT_SOURCE = """package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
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

// The arguments are the configuration and the number of SaveChunk streams per volume.
func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	endpoint := must(transport.OpenEndpoint(os.Args[1], "vendor"))
	site := endpoint.Identity().Site
	lease := must(metaclient.New(endpoint, site, metaclient.Options{}).AcquireLease(ctx, nil))
	for _, node := range endpoint.Config().ListNodes(site, config.RoleVolume) {
		volume := pb.NewVolumeClient(must(endpoint.GetConnection(node)))
		for range must(strconv.Atoi(os.Args[2])) {
			var id core.ChunkID
			must(rand.Read(id[:]))
			if stream, err := volume.SaveChunk(ctx); err == nil {
				_ = stream.Send(&pb.SaveChunkRequest{Chunk: &pb.Chunk{Id: id[:], Length: core.MaxChunkSize}, Lease: uint64(lease.ID()), AllowedLocations: uint64(core.AllLocations)})
			}
		}
	}
	fmt.Println("sent")
	<-ctx.Done()
}
"""


def check_stalled_uploads():
    with Cluster(mount_count=1) as cluster:
        client_path = build_go_program(CLIENT_SOURCE, cluster.work_directory)
        cluster.run_cli("cert", "issue", "vendor", "--site", "lon", "--subtree", "/vendor")
        client = subprocess.Popen([client_path, cluster.env["SHOTFS_CONFIG"], "4" if IS_CONTROL else "256"], stdout=subprocess.PIPE)
        try:
            assert client.stdout.readline()
            time.sleep(15)
            start_time = time.monotonic()
            write_file(cluster.get_mount("lon") + "/frame.exr", os.urandom(1 << 20))
        except OSError as error:
            raise Violation(f"a 1 MiB save outside the subtree failed with {error.strerror!r} after {time.monotonic() - start_time:.0f} s; "
                            f"status ends with {cluster.run_cli('status').stdout.splitlines()[-1]!r}")
        finally:
            client.kill()
            client.wait()


run_case(check_stalled_uploads)
