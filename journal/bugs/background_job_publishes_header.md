# A header is published before a background job writes

- **Found by:** a model, in the [promise checks](../promise-checks.md).
- **Symptom:** `{ echo header; job & } > f` shows the header alone to other mounts.
- **Cause:** The shell's close must be durable if the child never writes.
- **Fix:** None: the bug is open. `{ echo all; daemon & } > f` has the same processes, descriptors and bytes at that close, and `DescriptorLeakedToIdleChild` requires its save. I looked for a difference in the closing call, but both use `dup2`. They differ only in the child's future.
- **Experiment:** With a child that later writes and with one that never does, the mount got OPEN, OPEN, FLUSH, WRITE, FLUSH and the same bytes by the shell's exit.
- **Review:** A second model tried to refute that argument, and failed.
- **Test:** `test/cases/scripts/background_job_publishes_header.py`, `TestAuthors/JobContinuesAfterHeader`.
- **Cost:** None.
