// Command peers runs a benchmark against another system, over the dev cluster's emulated links:
//
//	go run ./test/peers syncthing|seaweedfs TOPOLOGY_FILE COMMAND...
//
// It starts the system under $TMPDIR, on loopback only, and runs COMMAND with a
// --site NAME=DIRECTORY argument for each site. The system's program must be on PATH.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"github.com/tallowmere/shotfs/internal/devcluster"
)

var startFunctions = map[string]func(context.Context, *testbed) error{
	"syncthing": startSyncthing,
	"seaweedfs": startSeaweedFS,
}

func main() {
	if err := runBenchmark(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func runBenchmark(arguments []string) error {
	if len(arguments) < 3 || startFunctions[arguments[0]] == nil {
		return errors.New("usage: peers syncthing|seaweedfs TOPOLOGY_FILE COMMAND [ARGUMENT...]")
	}
	topology, err := devcluster.LoadTopology(arguments[1])
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	bed, err := newTestbed(ctx, topology)
	if err != nil {
		return err
	}
	err = startFunctions[arguments[0]](ctx, bed)
	if err == nil {
		command := exec.CommandContext(ctx, arguments[2], arguments[3:]...)
		for _, site := range bed.sites {
			command.Args = append(command.Args, "--site", site+"="+bed.getPath(site, sharedDirectory))
		}
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		err = command.Run()
	}
	stop()
	return errors.Join(err, bed.removeAfterExit())
}
