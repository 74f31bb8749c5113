# Locked updates were lost after another holder was killed

- **Found by:** an independent tester, a model.
- **Symptom:** Five increments under `flock` succeeded on a mount where another holder had been killed, and none was saved.
- **Cause:** The shared draft stayed abandoned, and its commits did nothing and returned nil.
- **Fix:** A lock moves an abandoned draft to the current version and puts it back in use. The failure passes from the draft to each write handle,
  until that handle takes a lock.
- **Test:** `test/cases/scripts/unlock_saves_nothing_after_peer_is_killed.py`, `TestLockedDrafts/LockContinuesAfterAKilledHolder`.
- **Cost:** None.
