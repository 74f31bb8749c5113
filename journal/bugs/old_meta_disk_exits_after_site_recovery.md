# A meta node exited after a forced recovery without it

- **Found by:** a tester, a model.
- **Symptom:** It exited at every start instead of catching up.
- **Cause:** Its log had committed entries that the group lacked. By reading, a leader whose own log write lagged also told a restarted follower so.
- **Fix:** The node renames its Raft directory and joins as an empty one, if the site serves or it has `--restored`. Otherwise it may have the right
  disk, and still exits. A leader answers a joiner of its own term with a retry.
- **Test:** `test/cases/scripts/old_meta_disk_exits_after_site_recovery.py`, `TestJoinerAheadOfTheLeadersDiskHasNotDiverged`.
- **Cost:** The diverged entries are [deleted](residency_misses_diverged_meta_directory.md) once the site serves.
