# The locks and reservations of a lost site never ended

- **Found by:** an independent tester, a model.
- **Symptom:** 60 s after a site lost power, its mounts' locks still gave EWOULDBLOCK at the owner, so a blocking call hung. Their unsaved exclusive
  creates gave EEXIST for a missing name, and ENOTEMPTY for an empty directory.
- **Cause:** Only the granting site ends a lease, and the owner ignored whether that site was reachable.
- **Fix:** Once the holder's site has been silent for 30 s, the first conflicting call makes the owner revoke the lease. The owner commits a fence, has
  every remaining site apply it, applies all that they had, and then releases the locks and names. The lost site ends the lease when it returns.

  The owner cannot tell a lost site from a cut-off one, and a [lock file guards other files](lost_lock_file_holder_still_saves.md), those of the holder's
  own site included. So the saves and name changes of a process that relies on another site's exclusive lock carry that lease. They succeed only if a second
  site applied them before any fence. No timeout is needed for safety.
- **Rejected:** A fence alone leaves the holder's own site open. A timeout at that site leaves the changes from before it unseen. A rule for the whole mount
  would fail unrelated programs in every cut.
- **Tests:** The script of this name, `wait_for_lock_of_lost_site_hangs.py`, `revoked_holder_changes_nothing.py` and the simulation's `revocation_test.go`.
  `TestRevocationSeeds` checks that each holder saw every successful change of the earlier ones. It passes 600 seeds, and fails without the survey,
  the wait for a second site, or the check after that wait. `TestConflictWithAClientOfALostSiteFails` now cuts off a second site, because its calls succeed with one.
- **Cost:**
  - New fields and an effect at cluster version 4.
  - Under another site's exclusive lock, each `mkdir` and `unlink` in the own site waits for a round trip, and each change for up to one heartbeat (0.1 s).
    At a cut-off site they fail, even in offline mode or under `durability: site`.
  - A revocation ends the mount's other locks too.
- **Limits:** The call gives EIO, or EWOULDBLOCK if it does not block, while a second site is down, and for a lock of an earlier release's mount or one that was taken
  before its file left the holder's site. A holder's changes of attributes are not checked, as after any lost lease.
