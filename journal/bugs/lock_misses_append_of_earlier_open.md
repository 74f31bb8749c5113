# A locked descriptor missed the append or mapped store of an earlier open

- **Found by** a developer, a model, by testing what [its fix](lock_misses_write_of_earlier_open.md) left out.
- **Symptom.** The locked descriptor read the bytes from before its holder's append or store (F3, G15). A read-only one missed every write of that open.
  Increments were lost while a thread stored to a mapping of the locked descriptor, and so was a write with two `O_TRUNC` opens under one lock. No call failed.
- **Cause.** Only overwrites were mirrored, only into a writable draft, and between drafts whose other bytes differed.
- **Fix.** The holder's open files now form [a group with one content](../lock-mirrors.md).
- **Not covered.** [A reader without a lock that shares one of them](lock_beside_reader_misses_second_open.md).
- **Test.** `test/cases/scripts/lock_misses_append_of_earlier_open.py` and `lock_holder_differs_from_local_disk.py`.
