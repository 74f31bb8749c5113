# The locks and reservations of a lost site never end (open)

- **Found by:** the tester `meta`, a model.
- **Symptom:** 60 s after a site lost power, its mounts' locks still gave EWOULDBLOCK at the owner, and their unsaved exclusive creates EEXIST and
  ENOTEMPTY. That lasts until the site returns or is retired.
- **Cause:** Only the granting site ends a lease.
- **Fix:** None. Two designs were examined, and neither was built:
  - EIO for a conflict with an unreachable site's lease ends the wait, but the owner's own files stay unusable, which the guarantees forbid.
  - The owner can revoke them with a record, at a new cluster version. It must then fence the lease, and so must every other owner, because a
    [lock file guards other files](lost_lock_file_holder_still_saves.md). The returning site must end that lease before it accepts a save under it.
- **Test:** `test/cases/scripts/locks_of_lost_site_never_end.py`, which is expected to fail.
