# Open: a reader's exclusive lock mixes the bytes of two writers

- **Found by** the tester `tfix2`, a model.
- **Symptom.** That of [the shared lock](reader_shared_lock_mixes_two_writers.md), with `flock f cat f` (G11, N3).
- **Cause.** The reader shares the writer's draft and page cache. Its lock must show it the current content, and so moves the draft.
- **Fix.** None has been tried. Without the move, the lock's holder would read an old version and could lose an update.
- **Test.** The script, expected to fail.
