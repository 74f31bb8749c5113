// Command fleet runs the main job, thousands of clients, a schedule of faults and every audit on many machines:
//
//	fleet prepare DIR [HOST...]              once, then copy DIR to every machine
//	fleet run DIR HOST START_SECONDS OUTPUT  on every machine, with the same start
//	fleet report DIR OUTPUTS...              once, over directories that hold every machine's OUTPUT
//
// DIR has the program shotfs, plan.yaml (see real-peak.yaml and studio.yaml), and a file called inventory with one
// line "HOST SITE ROLE" per machine. With hosts, prepare writes that file from the plan's `machines`. If DIR also has
// shotfs-product, that build runs the servers and the mounts. Machines share only the clock and the file system under
// test, so synchronize their clocks. The delay between sites and the loss of whole machines are up to the caller.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"
)

var errUsage = errors.New("usage: fleet prepare DIR [HOST...] | run DIR HOST START_SECONDS OUTPUT | report DIR OUTPUTS [OUTPUTS...]")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := runCommand(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "fleet:", err)
		os.Exit(1)
	}
}

func runCommand(ctx context.Context, arguments []string) error {
	if len(arguments) < 2 {
		return errUsage
	}
	var hosts []string
	if arguments[0] == "prepare" {
		hosts = arguments[2:]
	}
	p, err := loadPlan(arguments[1], hosts...)
	if err != nil {
		return err
	}
	switch verb := arguments[0]; {
	case verb == "prepare":
		return p.writeConfig()
	case verb == "report" && len(arguments) >= 3:
		return p.writeReport(os.Stdout, arguments[2:]...)
	case verb == "run" && len(arguments) == 5:
		startSeconds, err := strconv.ParseInt(arguments[3], 10, 64)
		if err != nil {
			return fmt.Errorf("START_SECONDS: %w", err)
		}
		return p.runMachine(ctx, arguments[2], time.Unix(startSeconds, 0), arguments[4])
	}
	return errUsage
}
