package faultrun

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

// repairableSuffixes end the reasons of the problems of fsck that leave an intact copy.
var repairableSuffixes = []string{"repair is scheduled", "is in only one location"}

// runCommand runs an administrator's shotfs command, and returns its standard output.
func (r *run) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, r.options.Cluster.Binary, arguments...)
	command.Env, command.Stderr = append(command.Environ(), "SHOTFS_CONFIG="+r.cluster.ConfigPath()), &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("shotfs %v: %w; its output:\n%s%s", arguments, err, output, &stderr)
	}
	return output, err
}

// retryStep calls attempt until it succeeds, for up to checkTimeout.
func (r *run) retryStep(ctx context.Context, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.checkTimeout)
	defer cancel()
	var lastErr error
	for {
		err := attempt(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() == nil || lastErr == nil {
			lastErr = err
			slog.Debug("repeating a command", "error", err)
		}
		if err := core.Sleep(ctx, time.Second); err != nil {
			return fmt.Errorf("%w: %w", err, lastErr)
		}
	}
}

func (r *run) retryCommand(ctx context.Context, arguments ...string) error {
	return r.retryStep(ctx, func(ctx context.Context) error {
		_, err := r.runCommand(ctx, arguments...)
		return err
	})
}

// checkCopies runs fsck until it passes. It fails at once for a problem that findUnexpectedDamage returns.
func (r *run) checkCopies(ctx context.Context, expectsRepairs bool) error {
	var damage error
	err := r.retryStep(ctx, func(ctx context.Context) error {
		output, err := r.runCommand(ctx, "fsck", "--json")
		if damage = findUnexpectedDamage(output, expectsRepairs); damage != nil {
			return nil
		}
		return err
	})
	return cmp.Or(damage, err)
}

// findUnexpectedDamage returns the first problem in a report of fsck, except for those that expectsRepairs permits.
func findUnexpectedDamage(output []byte, expectsRepairs bool) error {
	var report struct {
		Problems []struct{ Path, Reason string }
	}
	_ = json.Unmarshal(output, &report) // A command that failed before its report has found nothing.
	for _, problem := range report.Problems {
		isRepairable := slices.ContainsFunc(repairableSuffixes, func(suffix string) bool { return strings.HasSuffix(problem.Reason, suffix) })
		if !expectsRepairs || !isRepairable {
			return fmt.Errorf("fsck found damage that no fault permits: %s: %s", problem.Path, problem.Reason)
		}
	}
	return nil
}
