# An append after fallocate fails in an outage

- **Found by:** a tester, a model.
- **Symptom:** At a cut-off site, an append that follows `posix_fallocate` waits about 28 s and gives EIO, as do the descriptor's writes after the outage. 1c2dda9 does not have it.
- **Cause:** By reading: `saveBeforeMixing` saves inside the write, and stores a failure in the permanent `writeError`.
- **Fix:** The save between an extension and an append is now an intermediate one, which ends once the site is known to be cut off and leaves no error. If it
  fails, the extension is committed as appended zeros. One commit with appends and merged ranges would overwrite other clients' appends.
- **Cost:** If another mount appends during that outage, the log gets more zeros than the extension asked for.
  A switch between appends and locked ranges still needs a save.
- **Test:** `test/cases/scripts/append_after_extension_fails_in_outage.py`.
