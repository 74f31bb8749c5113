# `cp`, `import` and `restore` saved under a lost lock

Found by a tester, a model. After a mount's pause of 30 s, `flock LOCK shotfs cp ...` exited with 0 and undid the next holder's update.

- **Cause.** Only system calls checked their caller's locks. Commands that the mount runs did not, and those with a key never asked the mount.
- **Fix.** Tree jobs and mounted commands carry the caller's lock check. A command with a key, and `restore` with its own lease, ask the mount before each change, which requires a renewal within the last 15 s.
- **Test.** [cp_saves_after_lost_lock.py](../../test/cases/scripts/cp_saves_after_lost_lock.py).
- **Cost.** One ioctl per command, or several per file under an exclusive lock; not measured. Under a lock, such a command fails if the mount has stopped.
- **Not covered.** `restore`, and `import` with a key, commit under another lease than the lock's. A change that is delayed for over 15 s after its check can still follow the lock's loss. They ask only the mount of their destination.
