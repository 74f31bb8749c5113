# An unlock confirmed writes that had been dropped

- **Found by:** a developer, a model, with seed 7 of `TestRandomSaves`.
- **Symptom:** One descriptor's write error made the next lock drop the writes of all range holders on the mount. After a third holder had saved, the
  unlock of one of them succeeded, and its write was not in the file.
- **Cause:** An unlock looked for failures only on handles with an unsaved change, and the later save made the dropped changes count as saved.
- **Fix:** It also reports the dropped changes of the descriptor that took the lock.
- **Test:** `test/cases/scripts/unlock_confirms_dropped_writes.py`.
