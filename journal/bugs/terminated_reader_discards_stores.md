# Open: a terminated reader fails another process's save of a mapping

- **Found by** a tester of the mount, a model, as the case `reader` of [another bug](idle_process_kill_discards_stores.md). 1c2dda9 passes the script.
- **Symptom.** The writer's `msync` gives EIO (F18). The previous version stays, and `shotfs errors` has the bytes.
- **Cause.** A store names no process, so it counts for each one that has an `O_RDWR` open.
- **Fix.** Excusing a process that had dirtied no page [published partial files](killed_opener_of_dirty_mapping_is_saved.md), which is worse, and is undone.
- **Test.** `test/cases/scripts/terminated_reader_discards_stores.py`, expected to fail. It is that case, unchanged. Its control holds.
