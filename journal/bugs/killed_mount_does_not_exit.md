# A killed mount that had inherited `/dev/fuse` did not exit

- **Found by** the six-site run of `bench faults --faults 500 --seed 3` at 999af89, at its 79th fault. That run therefore checked no history.
- **Symptom.** After SIGKILL, one thread of the mount stayed in `openat`, waiting for a FUSE GETATTR. A client of the mount
  stayed in uninterruptible calls for 18 minutes, until the cluster was taken down.
- **Cause.** `startSelfAccess` closed only the lowest descriptor of `/dev/fuse`. If the process had inherited a lower one, the thread kept open the
  connection that it waited on. go-fuse opens the device without `O_CLOEXEC`, so `bench faults` passes that of each attached faulty disk to a mount that
  it starts meanwhile. That this happened in the original run is inferred: its thread had two entries that match "fuse", and a mount opens one.
  A busy mount that was killed at random stayed in 2 of 20 kills with an inherited descriptor, with the same wait, and in 0 of 150 without.
- **Fix.** The thread closes every descriptor of `/dev/fuse`. `bench faults` is unchanged.
- **Test.** `test/cases/scripts/killed_mount_does_not_exit.py`.
- **Ruled out by reading.** The mount does not run go-fuse's poll hack. Go clones no thread from a locked one. `mountcontrol` opens paths only for commands outside the mount.
