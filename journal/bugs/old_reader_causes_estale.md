# Open: a reader of an old version causes ESTALE

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](bind_mounted_file_serves_old_version.md) left out. On 1c2dda9 the lock fails too, and the open gets the old version.
- **Symptom.** A lock through a second descriptor and an open through a bind mount both failed (F19, G16).
- **Cause.** They share one kernel inode, and so one page cache, with a reader that must keep its version.
- **Fix.** None has been tried.
- **Test.** `test/cases/scripts/old_reader_causes_estale.py`, expected to fail. Its control holds.
