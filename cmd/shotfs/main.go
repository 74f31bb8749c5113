// Command shotfs is every server, the mount and the command-line tool of the shotfs file system.
package main

import (
	"os"

	"github.com/tallowmere/shotfs/internal/cli"
)

func main() { os.Exit(cli.Main()) }
