# A reader's shared lock mixes the bytes of two writers

- **Found by** an independent tester, a model. It is a regression of 4c12b22: e6e978b and 1c2dda9 hold.
- **Symptom.** A writer without a lock had unsaved writes, in place or after an `fsync`, and another mount saved the file. A third process ran
  `flock --shared f cat f` on the writer's mount. The writer's close then saved `BBBBAAAABBBB`, which is neither version, without an error (G11; N3 says that the last close wins whole).
- **Cause.** The read-only open shares the writer's draft. `selectMoveRule` (`fsclient/move.go`) now gives `moveWithChanges` for a shared lock,
  although the locker is not the author of the changes. A reader's exclusive `flock` does the same, also in e6e978b.
- **Fix.** 4c12b22 is undone. [The exclusive lock](reader_exclusive_lock_mixes_two_writers.md) remains.
- **Test.** `test/cases/scripts/reader_shared_lock_mixes_two_writers.py`.
