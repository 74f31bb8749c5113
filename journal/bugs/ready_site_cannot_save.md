# A site that could not save was `ready`

- **Found by:** an independent tester, a model.
- **Symptom:** So it was with full meta disks, and with one volume drained and one stopped.
- **Cause:** The status lacked the disk state, and counted drained volumes.
- **Fix:** Only active volumes count. A full leader or full volumes give `out of space`, and a single site whose archive blocks saves is `not ready`.
- **Test:** `test/cases/scripts/ready_site_cannot_save.py`.
- **Cost:** A new site state.
