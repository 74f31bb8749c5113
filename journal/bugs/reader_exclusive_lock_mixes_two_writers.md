# Open: a reader's exclusive lock mixes the bytes of two writers

- **Found by** an independent tester, a model.
- **Symptom.** That of [the shared lock](reader_shared_lock_mixes_two_writers.md), with `flock f cat f` (G11, N3).
- **Cause.** The reader shares the writer's draft and page cache. Its lock must show it the current content, and so moves the draft.
- **Fix.** None has been built. [The rule for shared locks](shared_lock_keeps_old_content.md) would pass the script. But without the move the holder reads an old version,
  so `flock f sh -c 'read f, then replace it'` would lose another mount's locked update. An exact fix needs two contents behind one page cache.
- **Test.** The script, expected to fail.
