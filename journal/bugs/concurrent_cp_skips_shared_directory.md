# Concurrent copies into one tree failed with "exists"

Found by a tester, a model. Of two `shotfs cp` commands that created the same directory, one skipped everything below it.

- **Cause.** The lookup and the creation are a WAN round trip apart, and the loser did not look again.
- **Fix.** `cp`, `import` and `export` merge into a directory that appeared meanwhile. `cp` also accepts an equal symbolic link.
- **Test.** [concurrent_cp_skips_shared_directory.py](../../test/cases/scripts/concurrent_cp_skips_shared_directory.py).
