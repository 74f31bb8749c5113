# `watch` skipped the save of a hard-linked file

Found by a tester, a model. After `cp -al`, an overwritten manifest gave no event.

- **Cause.** A record's event has only the file's newest name.
- **Fix.** The watcher reports a new version under every name that the file had at that record.
- **Test.** [watch_skips_hard_linked_save.py](../../test/cases/scripts/watch_skips_hard_linked_save.py).
- **Cost.** One inode read for each overwrite and watcher.
