# An append waited for every holder of its file

- **Found by** an independent tester, a model. [Verifying the chunks that an append keeps](append_keeps_corrupt_chunk.md) introduced it.
- **Symptom.** The close of a 5-byte append took 38 s while a third holder site had no meta node, and over 100 s while the bucket's object requests stalled (G8).
  Before that fix they took 0.3 s and 12.7 s. Nothing was lost. A partial overwrite uses the same code.
- **Cause.** `ConfirmChunks` waited for every holder even if two were intact, and `verifyAllChunks` counted each slow call as progress.
- **Fix.** A save's request names the number of locations that it needs. The volume answers at most 1 s after it has them. It gives up on a needed
  remote holder after a third of `save_timeout`, and names it. The save then asks that holder no more, and uploads its chunks elsewhere. That call is no progress.
  An unanswered holder never counts as a copy. The appends now take 2.7 s and 17.6 s; the latter includes the 12.7 s of its own upload, which tries the bucket first.
- **Why 1 s and not none.** Canceling at once would interrupt the bucket's temporary copy in every healthy save, and the read that finds a third holder's corrupt copy.
- **Cost.** A holder that is only that slow causes a new upload of the chunks that depend on it. A canceled temporary copy can stay in the bucket for 15 minutes.
  That upload is progress, so a large one can outlast `save_timeout`: 36 s for 200 MiB whose second copy was in a stalled bucket.
  It took 46 s while it first tried to clone each chunk at the stalled holder.
  `ConfirmChunks` has two new fields, which older volumes ignore.
- **Test.** `append_waits_for_site_without_meta.py` and `append_waits_for_stalled_bucket.py`, the latter also with `--two-locations`.
