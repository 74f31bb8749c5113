# An idle open changed the rule for killed writers

- **Found by:** an independent tester, a model.
- **Symptom:** A killed process's stores were saved, and a killed appender's line was discarded.
- **Cause:** The facts came from any handle of the draft.
- **Fix:** They come from the killed process's own changes.
- **Test:** `test/cases/scripts/killed_writer_misjudged_beside_idle_open.py`.
- **Cost:** See [authors](../draft-authorship.md#unsaved-changes-have-authors).
