# A reader's unlock published another's truncation

- **Found by:** an independent tester, a model.
- **Symptom:** Other mounts read an empty frame.
- **Cause:** An unlock saved every draft of the file.
- **Fix:** It saves those that its holder has changed.
- **Test:** `test/cases/scripts/reader_unlock_publishes_truncation.py`, `TestAuthors/EarlierLockPublishesNoOverwrite`, `LateReleaseOfALockPublishesNoOverwrite`.
- **Cost:** See [authors](../draft-authorship.md#unsaved-changes-have-authors).
