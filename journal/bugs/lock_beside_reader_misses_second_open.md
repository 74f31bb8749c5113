# Open: beside a reader, a locked descriptor misses its holder's second open

- **Found by** a developer, a model, with the random sequences of [the groups of mirrors](../lock-mirrors.md). 846fced has it too, also without the reader.
- **Symptom.** A read-only locked descriptor misses its holder's write, and a writable one its holder's open with `O_TRUNC` (F3, G15). No call fails.
- **Cause.** A reader without a lock shares the node of the locked descriptor, and so its page cache. That reader is promised its version (P7).
- **Fix.** None. Mirroring would change a frame under its reader. Refusing the lock or the write would fail `flock` beside any `cat`.
  The mount cannot fail only the holder's read, because it sees no read of a cached page.
- **Test.** `test/cases/scripts/lock_beside_reader_misses_second_open.py`, expected to fail. Its control holds.
