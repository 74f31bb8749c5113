# A reader's `mmap` made a writer lose writes

- **Found by:** a tester, a model. It came from [direct reads of drafts](reader_gets_zero_while_appender_locks.md); 1c2dda9 passes.
- **Symptom:** A writer mixed `pwrite` and mapped stores in one page while another process mapped the file read-only. The saved file lacked some writes.
- **Cause, by reading:** Each `mmap` of a direct handle drops the node's pages. A store then read the page again before the WRITE was applied, and its writeback undid that WRITE.
- **Fix:** A reader is not direct if the draft has an `O_RDWR` handle. For one that opened earlier, and for the mount's own invalidations, the writeback of
  a page that was read again gets the bytes of the WRITE in progress. By reading, that misses a writeback which takes over 0.1 s to start.
- **Test:** `test/cases/scripts/reader_mapping_loses_write.py`, `TestWritebackOfRereadPageHasTheWriteInProgress`. The variant `--locks` has not failed without the fix.
  `ReaderOfDraftBypassesPageCache` now opens its reader before the `O_RDWR` handle.
- **Cost:** Such readers rely on [the wait for reads at the end](writable_reader_gets_zero_during_lock.md) against zeros.
- **Review of the changed test.** A model that did not write it: stricter. It keeps the tester's case and adds others.
