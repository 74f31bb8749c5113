# Changes to a file waited behind its `fsync`

- **Found by:** a developer, a model, who timed ten calls against seven kinds of writer.
- **Symptom:** At a cut-off site, `truncate`, `chmod`, `utime` and `unlink` of a file whose `fsync` is waiting took 26 to 27 s. So did a truncating open
  of an unsaved file that was created with `O_EXCL`, which must share its creator's node.
- **Cause:** The kernel locks the file during `fsync`, and takes that lock for these calls. All but the open wait before the mount has their request.
- **Fix:** Such a call now waits in its LOOKUP, and fails once a site that the `fsync` needs is known to be unreachable (`mount/fsyncwait.go`).
- **Cost:** It fails even if it needs no other site itself, as it does during a close. The failing LOOKUP can delay changes in its directory by about 0.5 s.
- **Not covered:** [A call on a descriptor](descriptor_change_waits_behind_fsync.md), and an `fsync` that starts just after the LOOKUP.
- **Test:** `test/cases/scripts/change_waits_behind_fsync.py`.
