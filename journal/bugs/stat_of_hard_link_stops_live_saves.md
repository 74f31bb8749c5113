# A lookup of a hard link stopped a log's saves

- **Found by:** an independent tester, a model.
- **Symptom:** The last lines were saved neither periodically nor after a kill.
- **Cause:** Only the path of the latest lookup was evaluated.
- **Fix:** A draft keeps the path of its open, and reads all paths if it has several names or a lookup shows another.
- **Test:** `test/cases/scripts/stat_of_hard_link_stops_live_saves.py`.
- **Cost:** One query every 2 s for each open, hard-linked draft.
