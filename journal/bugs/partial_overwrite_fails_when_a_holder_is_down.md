# A partial overwrite timed out while it advanced

- **Found by:** an independent tester, a model.
- **Symptom:** With one holder down, a close after a one-byte change of 200 chunks gave EIO after 28 s.
- **Cause:** Unconfirmed chunks were read back one at a time, and that did not count as progress.
- **Fix:** One is replaced first, so that a cut-off site fails early. Then eight are read at once, and each
  restarts the timeout. They still pass through the mount's spill file before their upload.
- **Test:** `test/cases/scripts/partial_overwrite_fails_when_a_holder_is_down.py`.
- **Cost:** Up to 32 MiB more memory for such a save.
