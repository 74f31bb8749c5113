# Open: a read fails during a failed `truncate`

- **Found by** the reviewer of the manual, a model, who wrote the script for a finding of the [promise checks](../promise-checks.md). 1c2dda9 was not tried.
- **Symptom.** At a cut-off site that held the file, it gave EIO (G6). The manual listed that as a limit.
- **Cause.** The kernel would [pad that read with zeros](../outages.md#limits-of-p5-that-remain).
- **Fix.** None has been tried. `truncateNode` shortens the draft that the reader shares before it commits, so the bytes are gone when the commit fails.
  A fix has to commit from a private draft first, or keep the removed range until the commit ends.
- **Test.** `test/cases/scripts/read_fails_during_failed_truncate.py`, expected to fail. Its control holds.
