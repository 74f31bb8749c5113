# An unsaved append hid newer versions

- **Found by:** an independent tester, a model.
- **Symptom:** A new open lacked another mount's saved line, and an edit through it erased that line.
- **Cause:** Lookups showed any dirty draft.
- **Fix:** A draft with only appends yields to a version that it lacks. An open first saves those appends as an intermediate version.
- **Test:** `test/cases/scripts/unsaved_append_hides_newer_versions.py`.
- **Cost:** That open waits for a save. If the save fails, it gets the version without the unsaved lines.
- **Reproduced since:** [An open misses its mount's append in an outage](open_misses_own_append_in_outage.md).
