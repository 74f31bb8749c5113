# Open: a locked descriptor misses the append or mapped store of an earlier open

- **Found by** the developer `locks`, a model, by testing what [its fix](lock_misses_write_of_earlier_open.md) leaves out.
- **Symptom.** The locked descriptor reads the bytes from before its holder's append or store (F3, G15). A read-only one misses every write of that open. No call fails.
- **Cause.** These changes are not mirrored. Both drafts would save an append. The kernel reports a store only at its writeback, and each draft has its own pages.
  A read-only descriptor has no draft. By the code, two more are not mirrored: the writes of a child through its own earlier open,
  and writes before the lock if both drafts have some, or another process has.
- **Also seen** by the tester `tfix2`, a model, without a script: lost increments while a thread stored to a mapping of the locked descriptor,
  and a lost write with two `O_TRUNC` opens under one lock. About 240 of its 2,700 random sequences differed from a local disk both before and
  after the mirroring. It examined few of them, and some of those were errors of its harness.
- **Fix.** None was built. Saving the append and moving the locked draft cannot happen within the WRITE, because a save waits for the end of the call.
  Failing the save of overlapping changes would miss a stale read, and a store that arrives after the locked draft's save.
  Refusing the append or the lock would fail programs that never read those bytes back.
- **Test.** `test/cases/scripts/lock_misses_append_of_earlier_open.py`, expected to fail. Its control holds.
