# Open: a watch without a key refuses a recent cursor

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](watch_resume_skips_expired_directory.md) left out. 1c2dda9 misses the event too.
- **Symptom.** A cursor of a few seconds no longer gave the removal (C9, C10).
- **Cause.** The directory's permissions expired with it, so the mount cannot tell whether the user may see the event.
- **Fix.** None has been tried.
- **Test.** `test/cases/scripts/watch_without_key_expires_early.py`, expected to fail. Its control holds.
