package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	superviseVerb = "supervise"

	outcomePassed  = "passed"
	outcomeFailed  = "failed"
	outcomeSkipped = "skipped"

	// By default the race detector maps new shadow memory for each allocation over 32 KiB, and each of its pages
	// then costs two faults and an interrupt of all cores. With this threshold it clears the memory instead.
	raceOptions = "clear_shadow_mmap_threshold=33554432 "
)

// result describes one run of a job.
type result struct {
	job       *job
	outcome   string
	startTime time.Time
	cost      cost
	output    string
	// outputPath is set, and the file is kept, only after a failure.
	outputPath string
}

// run runs j on cores, below a supervisor process.
func (j *job) run(ctx context.Context, cores []int, outputDirectory string) result {
	r := result{job: j, outcome: outcomeFailed, startTime: time.Now()}
	// A pipe would stay open in the job's descendants.
	outputFile, err := os.CreateTemp(outputDirectory, strings.ReplaceAll(j.name, "/", "_")+"-*.log")
	if err != nil {
		r.output = err.Error()
		return r
	}
	defer outputFile.Close()
	command := j.createCommand(ctx, cores)
	command.Stdout, command.Stderr = outputFile, outputFile
	err = command.Run()
	r.cost.wallSeconds = time.Since(r.startTime).Seconds()
	if state := command.ProcessState; state != nil {
		r.cost.cpuSeconds = (state.UserTime() + state.SystemTime()).Seconds()
	}
	output, readErr := os.ReadFile(outputFile.Name())
	r.output = string(output)
	if err = errors.Join(err, readErr); err == nil {
		r.outcome, err = j.findOutcome(r.output)
	}
	if err != nil {
		r.output, r.outputPath = r.output+err.Error()+"\n", outputFile.Name()
	} else {
		_ = os.Remove(outputFile.Name())
	}
	return r
}

func (j *job) createCommand(ctx context.Context, cores []int) *exec.Cmd {
	var coreNames []string
	for _, core := range cores {
		coreNames = append(coreNames, strconv.Itoa(core))
	}
	arguments := []string{superviseVerb, "taskset", "--cpu-list", strings.Join(coreNames, ",")}
	command := exec.CommandContext(ctx, "/proc/self/exe", slices.Concat(arguments, j.command)...)
	command.Dir = j.directory
	command.Env = append(command.Environ(), "GORACE="+raceOptions+os.Getenv("GORACE"))
	if j.stage != stageCluster && j.stage != stageScripts || slices.Contains(diskPackages, j.directory) {
		command.Env = append(command.Env, "TMPDIR="+diskTemporaryDirectory)
	}
	// With kernel.sched_autogroup_enabled the kernel divides the CPU between sessions, and every server of a script has its own.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGINT) }
	return command
}

// findOutcome takes the output of a job that exited with code 0. A pattern that selects no test gives that code too.
func (j *job) findOutcome(output string) (string, error) {
	switch parentName, _, _ := strings.Cut(j.testName, "/"); {
	case j.testName == "", strings.Contains(output, "--- PASS: "+j.testName+" ("):
		return outcomePassed, nil
	case strings.Contains(output, "--- SKIP: "+j.testName+" ("), strings.Contains(output, "--- SKIP: "+parentName+" ("):
		return outcomeSkipped, nil
	}
	return outcomeFailed, fmt.Errorf("%s did not run", j.testName)
}

// runSupervisorIfRequested does not return if createCommand started this process.
func runSupervisorIfRequested() {
	if len(os.Args) > 2 && os.Args[1] == superviseVerb {
		os.Exit(superviseCommand(os.Args[2:]))
	}
}

// superviseCommand runs a command and returns its exit code. It adopts and reaps the command's orphans,
// such as the servers that `dev up` starts, so that their CPU time counts as that of this process's children.
func superviseCommand(arguments []string) (exitCode int) {
	signal.Notify(make(chan os.Signal, 1), os.Interrupt) // The command gets the signal too.
	defer stopOrphans()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
	if err == nil {
		err = command.Start()
	}
	for err == nil || errors.Is(err, unix.EINTR) {
		var status unix.WaitStatus
		var pid int
		if pid, err = unix.Wait4(-1, &status, 0, nil); pid != command.Process.Pid {
			continue
		}
		if status.Exited() {
			return status.ExitStatus()
		}
		err = fmt.Errorf("signal: %v", status.Signal())
	}
	fmt.Fprintln(os.Stderr, err)
	return 1
}

// stopOrphans ends the processes that a job has left behind, such as the cluster of an interrupted script.
func stopOrphans() {
	const terminateTimeout = 15 * time.Second
	isSignaled := map[int]bool{}
	for startTime := time.Now(); time.Since(startTime) < 2*terminateTimeout; {
		if pid, err := unix.Wait4(-1, nil, unix.WNOHANG, nil); errors.Is(err, unix.ECHILD) {
			return
		} else if pid > 0 {
			continue
		}
		for _, pid := range listChildren() {
			if time.Since(startTime) > terminateTimeout {
				_ = unix.Kill(pid, unix.SIGKILL)
			} else if !isSignaled[pid] {
				_, _, isSignaled[pid] = unix.Kill(pid, unix.SIGTERM), unix.Kill(pid, unix.SIGCONT), true
			}
		}
		time.Sleep(tickInterval)
	}
}

func listChildren() (pids []int) {
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PPID == os.Getpid() {
			pids = append(pids, process.PID)
		}
	}
	return pids
}
