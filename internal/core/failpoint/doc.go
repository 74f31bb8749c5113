// Package failpoint lets a test hold a process at a named step, which makes a race repeatable.
// Without the build tag "failpoints", Reach is empty and the compiler removes its calls. The tag is off because a released
// binary must not check for files at those steps. Turn it on in builds for tests. See journal/script-waits.md.
//
// A test sets SHOTFS_FAILPOINT_DIRECTORY for the process, and arms a step by creating the file PID.STEP there.
// The first goroutine that reaches the step renames that file to PID.STEP.held, and waits until the test removes it.
package failpoint
