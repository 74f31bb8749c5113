# A watch without a key skipped removals

Found by a tester, a model. After `rm -r`, a resumed watch skipped 20 of 20 events.

- **Cause.** A directory that no longer existed counted as hidden.
- **Fix.** An event carries its directory's inode, which is judged by its permissions of that time, and the path by its ancestors that still exist. The first attempt still skipped 2 of 20 live events, because a directory vanished between two lookups.
- **Test.** [watch_without_key_skips_removals.py](../../test/cases/scripts/watch_without_key_skips_removals.py).
- **Cost.** Two more fields in each event. It needs cluster version 4.
