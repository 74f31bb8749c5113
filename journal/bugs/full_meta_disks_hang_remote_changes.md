# With a site's meta disks full, each change between sites waited 30 s

- **Found by** a tester, a model.
- **Symptom.** `mkdir` at van in lon's directory, and at lon in van's, gave EIO after 30 s instead of ENOSPC. van's took effect at lon, and `status` called van ready (O2, G8, M2).
- **Cause.** A full site cannot import, but sent ordinary heartbeats, so both sides waited for a catch-up that could not happen.
- **Fix.** After an import fails for lack of space, the site forwards no change and says so in its heartbeats. The others count that as an outage
  whose error is ENOSPC. [`status` reports it](ready_site_cannot_save.md) too.
- **Test.** The script.
- **Cost.** One field in the heartbeat. At other sites the error comes 7 s after the first failed import, as in any outage.
