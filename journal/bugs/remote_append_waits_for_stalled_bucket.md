# Open: an append still exceeds `save_timeout` while the bucket stalls

- **Found by** an independent tester, a model. It is no regression: e6e978b gives EIO after 91 s, and 1c2dda9 after 28 s.
- **Symptom.** A 5-byte append succeeds after 48 s at a site that does not hold the file of 8 MiB (G8). At the holder, a file of 128 MiB takes 45 to 47 s.
  Nothing is lost. bc7df0d removed the README's row for such waits.
- **Cause.** From the code, not traced: `stalledLocations` does not apply to the reads of `ReplaceChunks`, and `uploadChunk` (`fsclient/store.go`) makes it only a
  preference, worth 250 ms (`preferenceBonus`). So later steps of the save wait for the bucket again.
- **Fix.** None has been tried. That save's reads and uploads would have to try stalled locations last.
- **Test.** `test/cases/scripts/remote_append_waits_for_stalled_bucket.py`.
