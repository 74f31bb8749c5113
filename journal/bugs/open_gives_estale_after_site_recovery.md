# Opens polled and gave ESTALE after their site's recovery

- **Found by** a tester, a model.
- **Symptom.** After van had recovered onto empty meta disks, an open on each running mount took up to 2.7 s and failed with ESTALE (G9, O14).
- **Cause.** A mount pins no version that it read before the Raft index of its last report. The recovered site's index was lower, so the open
  read the inode again without a pause until the next lease's first report, and by then had a newer version than its lookup.
- **Fix.** A new read with an index below the reported one shows the recovery. The limit is then reset, and the version of the lookup is pinned.
- **Test.** The script.
- **Cost.** None.
