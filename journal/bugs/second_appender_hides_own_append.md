# A second appender hid a mount's own append

- **Found by:** a tester, a model.
- **Symptom:** A new open on the writer's mount lacked an unsaved line, which was saved later. 1c2dda9 passes.
- **Cause:** `isBehind` hid the first draft, the lookup selected the second, and an open that shared a draft skipped `SaveHiddenAppends`.
- **Fix:** That open saves hidden appends too, and repeats its walk. The new version hides the second draft, so its appends are saved with them.
- **Test:** `test/cases/scripts/second_appender_hides_own_append.py`.
- **Cost:** Such an open waits for up to two saves.
