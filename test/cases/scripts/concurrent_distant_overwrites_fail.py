#!/usr/bin/env python3
"""G12, G16: if many clients at a distant site save one file at once, most of their closes fail in a healthy cluster.

200 Go clients at van each overwrite a file of mum (250 ms away) once. If only one conditional commit succeeds per round
trip, the others conflict until save_timeout. In the control each client saves its own file.
"""
import json, os, subprocess
from cluster import *
from meta_helpers import *

SOURCE = """
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/client"
)

func main() {
	ctx, isControl := context.Background(), os.Args[2] == "True"
	clients := make([]*client.Client, 200)
	for index := range clients {
		var err error
		if clients[index], err = client.Connect(ctx, client.Options{Certificate: os.Args[1]}); err != nil {
			log.Fatal(err)
		}
	}
	errorTexts, startTime := make([]string, len(clients)), time.Now()
	var saves sync.WaitGroup
	for index, connection := range clients {
		saves.Go(func() {
			name := "/job/status"
			if isControl {
				name += fmt.Sprint(index)
			}
			if err := connection.WriteFile(ctx, name, []byte("done"), 0o644); err != nil {
				errorTexts[index] = err.Error()
			}
		})
	}
	saves.Wait()
	json.NewEncoder(os.Stdout).Encode(map[string]any{"errors": errorTexts, "seconds": time.Since(startTime).Seconds()})
}
"""


def check_overwrites():
    with Cluster(mount_count=1) as cluster:
        source_path, program = cluster.work_directory + "/main.go", cluster.work_directory + "/overwrite"
        write_file(source_path, SOURCE.encode())
        subprocess.run(["go", "build", "-o", program, source_path], cwd=os.environ["SHOTFS_SOURCE"], check=True)
        os.mkdir(cluster.get_mount("mum") + "/job")
        write_file(cluster.get_mount("mum") + "/job/status", b"running")
        sync_sites(cluster, "van")
        output = subprocess.run([program, "van-mount-1", str(IS_CONTROL)], env=cluster.env, capture_output=True, text=True, timeout=200)
        assert output.returncode == 0, output.stderr[-500:]
        result = json.loads(output.stdout)
        errors = [text for text in result["errors"] if text]
        summary = f"{len(errors)} of {len(result['errors'])} saves failed within {result['seconds']:.1f} s"
        check_promise(not errors, f"{summary}, such as {errors[:1]}")
        return summary


run_case(check_overwrites)
