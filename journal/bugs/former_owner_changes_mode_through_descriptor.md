# A former owner could change a file's mode

- **Found by:** the tester of limits and residency, a model.
- **Symptom:** After a `chown` on another mount, the former owner's `fchmod` succeeded.
- **Cause:** The kernel checks ownership against cached attributes, whatever their age, and nothing checked it again.
- **Fix:** `Mutation.caller` carries the user, and the owner checks each change of attributes. Anybody may clear setuid and setgid, as a write does.
  Changes that wait for a commit name their users in it. The credentials list the UIDs to which the caller's capabilities apply, so a container's
  root keeps its rights and `unshare -r` gains none.
- **Test:** `test/cases/scripts/former_owner_changes_mode_through_descriptor.py`, `capability_passes_owner_checks.py`, `TestOwnerChecksTheCaller`.
- **Cost:** Fields of cluster version 4, and one read of `/proc` per call by a user other than root.
- **Not covered:** Only the kernel checks a caller that the mount cannot see in `/proc`, or one on a mount of an earlier release.
