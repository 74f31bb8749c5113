#!/usr/bin/env python3
# Expected to fail.
"""C16: with CacheDirectory, Sync and Close return nil without the File's earlier append, if its first Sync failed and the file was then renamed."""
import os, subprocess
from cluster import *
from clients_helpers import *

SOURCE = """package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/tallowmere/shotfs/client"
)

func main() {
	ctx := context.Background()
	studio, err := client.Connect(ctx, client.Options{Certificate: "van-mount-1", CacheDirectory: os.Args[1]})
	if err != nil {
		log.Fatal(err)
	}
	defer studio.Close()
	file, err := studio.OpenFile(ctx, "/journal.txt", os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		log.Fatal(err)
	}
	_, err = file.Write([]byte("first;"))
	fmt.Println(err == nil && file.Sync() == nil)
	fmt.Scanln()
	_, err = file.Write([]byte("second;"))
	fmt.Println(err == nil && file.Sync() == nil && file.Close() == nil)
}
"""


def check_append():
    with Cluster(mount_count=1) as cluster:
        program, path = build_go_program(cluster, SOURCE), cluster.get_mount("lon") + "/journal.txt"
        write_file(path, b"header;")
        cluster.run_cli("sync", cluster.get_mount("van"))
        cluster.run_dev("partition", "van")
        writer = subprocess.Popen([program, cluster.work_directory + "/cache"], env=cluster.env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert writer.stdout.readline() == "false\n"
        if not IS_CONTROL:  # A log rotation.
            os.rename(path, path + ".1")
            path += ".1"
        cluster.run_dev("heal")
        assert wait_until(lambda: cluster.run_cli("sync", cluster.get_mount("van"), check=False).returncode == 0, 30)
        output = writer.communicate("\n", timeout=60)[0]
        assert writer.returncode == 0
        check_promise(output != "true\n" or read_file(path) == b"header;first;second;",
                      f"the last Sync and Close returned nil, but the file is {read_file(path)!r}, expected b'header;first;second;'")
        return f"the last Sync and Close succeeded: {output.strip()}"


run_case(check_append)
