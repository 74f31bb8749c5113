# A late RELEASE saved the next writer's file

- **Found by:** a tester, a model.
- **Symptom:** Another mount read 0 bytes during an overwrite.
- **Cause:** RELEASE decided to save before its unlock's round trip.
- **Fix:** It decides afterwards. A close that finds nothing unsaved starts no save either.
- **Test:** `test/cases/scripts/late_release_saves_partial_file.py`.
- **Cost:** None.
