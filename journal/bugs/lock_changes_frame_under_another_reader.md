# A lock changed a frame under another reader

- **Found by:** an independent tester, a model.
- **Symptom:** One descriptor read halves of two renders.
- **Cause:** Readers of a draft were never promised their version, even after its writers had gone.
- **Fix:** The draft then becomes an ordinary open version.
- **Test:** `test/cases/scripts/lock_changes_frame_under_another_reader.py`.
- **Cost:** None.
