# An append after fallocate fails in an outage

- **Found by:** the tester `save and lock fixes`, a model.
- **Symptom:** At a cut-off site, an append that follows `posix_fallocate` waits about 28 s and gives EIO, as do the descriptor's writes after the outage. 1c2dda9 does not have it.
- **Cause:** By reading: `saveBeforeMixing` saves inside the write, and stores a failure in the permanent `writeError`.
- **Open:** No fix was tried. Without that save, one commit would have appends and merged ranges, and overwrite other clients' appends, which is worse. A fix must queue them as two commits.
- **Test:** `test/cases/scripts/append_after_extension_fails_in_outage.py`, expected to fail.
