#!/usr/bin/env python3
# Expected to fail.
"""C13, C16: with default options, repeating File.Sync after it failed in an outage crashes the application with a nil dereference."""
import subprocess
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
	file, err := studio.Create(ctx, "/manifest.json")
	if err != nil {
		log.Fatal(err)
	}
	if _, err := file.Write([]byte("{}")); err != nil {
		log.Fatal(err)
	}
	fmt.Println(file.Sync() == nil)
	fmt.Scanln()
	fmt.Println(file.Sync() == nil)
}
"""


def check_repeated_sync():
    with Cluster(mount_count=1) as cluster:
        program = build_go_program(cluster, SOURCE)
        cluster.run_dev("partition", "van")
        writer = subprocess.Popen([program, cluster.work_directory + "/cache" if IS_CONTROL else ""], env=cluster.env, cwd=cluster.work_directory,
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        assert writer.stdout.readline() == "false\n"
        cluster.run_dev("heal")
        assert wait_until(lambda: cluster.run_cli("sync", cluster.get_mount("van"), check=False).returncode == 0, 30)
        output, errors = writer.communicate("\n", timeout=60)
        check_promise(writer.returncode == 0, f"the second Sync ended the program with exit code {writer.returncode}: {errors[:90]}")
        return f"the second Sync succeeded: {output.strip()}"


run_case(check_repeated_sync)
