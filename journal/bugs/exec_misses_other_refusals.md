# `exec` missed EROFS, a denied mkdir and some refusals of `rm` and `cp`

Found by models: the developer who fixed [denied opens](exec_misses_permission_failures.md), and the tester of the clients. A task that ignored these errors passed.

- **Cause.** The kernel refuses the first two without a request. `shotfs rm` checked its permission before it asked the mount, and the EEXIST of
  `shotfs cp` counted as an answer.
- **Fix.** The lookup that precedes a refusal repeats the kernel's check for every call that creates a name. For a write it finds the caller's
  mount of the file in `/proc/PID/mountinfo`. `rm` reports its refusal, and a taken name fails a copy.
- **Cost.** While a task runs on a mount, a lookup of a file reads the caller's system call, and one for a write its mounts too. Not measured.
- **Not covered.** A request does not name its mount. If a process has both a writable and a read-only mount of a file, and reaches the
  second through a symbolic link, the refusal is not seen.
- **Test.** [exec_misses_other_refusals.py](../../test/cases/scripts/exec_misses_other_refusals.py).
