# A killed job with a surviving child empties its output

- **Found by:** a tester, a model.
- **Symptom:** Under dash, `job > f` empties `f` if the job is killed before its first write and its child exits later. 1c2dda9 has it too.
- **Cause:** The shell's close defers to the child, and `isJobKilled` holds only for a close by the opener.
  `flock f job >f` and `exec 3>f; job >&3` emptied `f` too, because the opener's exit always saved.
- **Fix:** A kill before the first write stays with the handle, whoever closes last. Only a write, a later command with the file as its output, or
  status 0 of a parent whose own output it is, cancels it. A parent that fails passes the kill on to its parent (`mount/jobs.go`).
- **Cost:** A job that writes nothing, has a child killed and exits with another status than 0 leaves the previous version.
- **Test:** `test/cases/scripts/killed_job_with_helper_empties_file.py`, `TestAuthors/ExitStatusDecidesKill`.
