package proc

import (
	"strconv"
	"strings"
	"time"
)

const (
	minProgressPollInterval = 100 * time.Microsecond
	maxProgressPollInterval = 4 * time.Millisecond
	// minProgressDuration exceeds by far the time of a few instructions in the kernel.
	minProgressDuration = 500 * time.Microsecond
	// unknownProgressTimeout ends the wait on a kernel without CONFIG_SCHED_INFO, which reports no processor time.
	unknownProgressTimeout = 2 * time.Second
)

// readRunTime returns the processor time of thread, as of the last tick or context switch.
func readRunTime(thread uint32) time.Duration {
	field, _, _ := strings.Cut(readFile(thread, "schedstat"), " ")
	nanoseconds, _ := strconv.ParseInt(field, 10, 64)
	return time.Duration(nanoseconds)
}

// WaitForProgress returns true once thread is not runnable, or has run for minProgressDuration since the call.
// So it has passed any short section of code that does not sleep. It returns false if thread has gone, or once isCanceled returns true.
func WaitForProgress(thread uint32, isCanceled func() bool) bool {
	var firstTime, baseTime time.Duration
	startTime := time.Now()
	for pollCount := 0; !isCanceled(); pollCount++ {
		if state := findField(readFile(thread, "status"), "State"); state != "R" {
			return state != ""
		}
		switch runTime := readRunTime(thread); {
		case runTime == 0 && time.Since(startTime) > unknownProgressTimeout:
			return false
		case pollCount == 0:
			firstTime = runTime
		case runTime == firstTime:
		case baseTime == 0: // The first update may add time from before the call.
			baseTime = runTime
		case runTime-baseTime >= minProgressDuration:
			return true
		}
		time.Sleep(min(time.Duration(pollCount+1)*minProgressPollInterval, maxProgressPollInterval))
	}
	return false
}
