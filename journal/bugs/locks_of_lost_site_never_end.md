# The locks and reservations of a lost site never end (partly open)

- **Found by:** the tester `meta`, a model.
- **Symptom:** 60 s after a site lost power, its mounts' locks still gave EWOULDBLOCK at the owner, so a blocking call hung. Their unsaved exclusive
  creates gave EEXIST for a missing name, and ENOTEMPTY for an empty directory.
- **Cause:** Only the granting site ends a lease, and the owner ignored whether that site was reachable.
- **Fix:** Once the holder's site has been silent for the 30 s after which a dead mount's locks end, a conflict with a reservation or a blocking lock call gives EIO, and the log names the site.
  A lock call that does not block still gives EWOULDBLOCK, which is true.
- **Tests:** `wait_for_lock_of_lost_site_hangs.py` and `TestConflictWithAClientOfALostSiteFails`.
- **Cost:** A new error kind, which earlier mounts report as EIO even without blocking. A waiter no longer outlasts a cut of over 30 s.
- **Open:** The owner still cannot use the lock or the name until that site returns or is retired (G16): `locks_of_lost_site_never_end.py` is expected to fail.
  Revocation was designed, and not built, because each design allowed a lost update. The owner cannot tell a lost site from one that is cut off, and a
  [lock file guards other files](lost_lock_file_holder_still_saves.md), those of the holder's own site included.
  - A fence at every other owner does not stop the holder from saving in its own site's directories.
  - That site can end the lease once it has been isolated for 30 s, before any owner revokes. Until then it acknowledges changes that no other site has:
    `mkdir`, `unlink`, and saves under `durability: site` or in offline mode. The next holder would read the older state, and overwrite them after the cut.
  - Making those changes wait for a second site would fail them, in every cut, on each mount that has any lock or reservation at another owner.
