# A killed opener's stores to dirty pages were saved

- **Found by:** a tester of the fixes, a model. [The fix for idle readers](idle_process_kill_discards_stores.md) caused it.
- **Symptom:** A second process stored to pages that the first had dirtied, and got SIGKILL. The first one's close saved the partial file.
- **Cause:** The kernel counts only the first store to a clean page, so the killed process looked like a reader.
- **Fix:** The exception for readers is undone. A first fix limited it to SIGTERM, which still saved the stores of a terminated writer.
- **Decision:** The developer, a model, chose [the old bug](terminated_reader_discards_stores.md): it gives EIO and keeps the bytes, whereas this one
  published half a file without an error. 1c2dda9 also publishes it after SIGTERM.
- **Rejected, by reasoning only:** Writing back the pages at the second open misses those that are dirtied after it. A WRITE names only one of the mapped handles.
  Either would pass the script and leave the bug for another order of calls. An exiting process no longer shows its mappings.
- **Test:** `test/cases/scripts/killed_opener_of_dirty_mapping_is_saved.py` and `terminated_opener_of_dirty_mapping_is_saved.py`.
