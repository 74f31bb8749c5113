# A lagging site ignored the sticky bit

- **Found by:** the tester of limits and residency, a model.
- **Symptom:** Bob replaced, removed or moved a file that Alice had just saved at another site, in a mode-1777 directory.
- **Cause:** Only the kernel checked, against the replica of Bob's site.
- **Fix:** The owner checks `Mutation.caller` for each removal and rename, also those of `shotfs rm`: the sticky bit, and write access to the directories.
- **Test:** `test/cases/scripts/lagging_site_ignores_sticky_bit.py`, `TestOwnerChecksTheCaller`.
- **Cost:** As [for attributes](former_owner_changes_mode_through_descriptor.md).
- **Not covered:** A new name is still checked only against the caller's replica of its directory.
