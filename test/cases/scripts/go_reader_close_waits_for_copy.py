#!/usr/bin/env python3
"""B14, G6: the Go client's Close of a read-only file, and so ReadFile, waits for placement to give the file a second location.

At a cut-off site each read of a local file takes save_timeout, and Close fails. --control keeps the `durability: site` rule. It needs SHOTFS_SOURCE."""
from cluster import *
from clients_helpers import *

SOURCE = """package main
import ("context"; "fmt"; "io"; "os"; "time"; "github.com/tallowmere/shotfs/client")
func main() {
	ctx := context.Background()
	connection, err := client.Connect(ctx, client.Options{Site: "lon"})
	if err != nil { panic(err) }
	file, err := connection.Open(ctx, "/cache.bin")
	if err != nil { panic(err) }
	if _, err := io.Copy(io.Discard, file); err != nil { panic(err) }
	startTime := time.Now()
	if err := file.Close(); err != nil || time.Since(startTime) > 10*time.Second {
		fmt.Printf("Close of a file that was only read took %v and returned %v", time.Since(startTime), err)
		os.Exit(1)
	}
}
"""


def check_close():
    with Cluster(mount_count=1, bandwidth="8Mbit/s") as cluster:
        program = build_go_program(cluster, SOURCE)
        cluster.apply_policy([{"match": "/**", "durability": "site"}])
        write_file(cluster.get_mount("lon") + "/cache.bin", os.urandom(24 << 20))
        if not IS_CONTROL:
            cluster.apply_policy([])
        cluster.run_dev("partition", "lon")
        result = subprocess.run([program], env=cluster.env, capture_output=True, text=True, timeout=120)
        assert result.returncode in (0, 1), result.stderr
        check_promise(result.returncode == 0, result.stdout)


run_case(check_close)
