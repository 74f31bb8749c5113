#!/usr/bin/env python3
"""C13: the Go client's OpenFile accepts os.O_SYNC and ignores it, so a confirmed write is lost when the program is killed. A mount saves it.
With --control the program calls Sync."""
from limits_helpers import *
from clients_helpers import build_go_program

SOURCE = """package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/tallowmere/shotfs/client"
)

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	ctx := context.Background()
	studio, err := client.Connect(ctx, client.Options{Site: "lon"})
	checkError(err)
	file, err := studio.OpenFile(ctx, "/ledger", os.O_WRONLY|os.O_APPEND|os.O_SYNC, 0)
	checkError(err)
	_, err = file.Write([]byte("second"))
	checkError(err)
	offset, err := file.Seek(0, io.SeekCurrent)
	checkError(err)
	fmt.Print(offset)
	if os.Args[1] == "True" {
		checkError(file.Sync())
	}
	checkError(syscall.Kill(os.Getpid(), syscall.SIGKILL))
}
"""


def check_synchronous_write():
    with Cluster(mount_count=1, **NEAR_SITES) as cluster:
        path = cluster.get_mount("lon") + "/ledger"
        write_file(path, b"first,")
        result = subprocess.run([build_go_program(cluster, SOURCE), str(IS_CONTROL)], env=cluster.env, timeout=60, stdout=subprocess.PIPE)
        assert result.returncode == -9
        content = read_file(path)
        check_promise(content == b"first,second", f"after a write with O_SYNC the file has {content!r}")
        check_promise(IS_CONTROL or int(result.stdout) == len(content), f"the offset after the append is {int(result.stdout)}")


run_case(check_synchronous_write)
