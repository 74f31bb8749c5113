# A failed `fsync` dropped an earlier extension

- **Found by:** a tester of the mount, a model.
- **Symptom:** At a cut-off site, `fallocate` and an append precede an `fsync` that fails. Later saves succeed without the added zeros, so later appends have other offsets.
- **Cause:** `keepFailedSave` forgets the extension's save in doubt, although that never commits. It came with
  [the fix for such appends](append_after_extension_fails_in_outage.md), whose bug failed every later write.
- **Fix:** The extension becomes a failed save of its own, ahead of the append. Its retry resolves the doubt, and appends the zeros unless it was committed.
- **Test:** `test/cases/scripts/failed_fsync_drops_extension.py`, `TestFailedAppendKeepsAnExtensionInDoubt`.
