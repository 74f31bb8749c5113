# A large policy failed the saves of subtree mounts

- **Found by:** an independent tester, a model.
- **Symptom:** 18,000 rules gave an excerpt above 1 MiB, and every close EINVAL. A 4 KB policy could also expand to 75 MB and stop placement.
- **Cause:** Mounts applied the limit of a source to an excerpt, and nothing limited the expansion.
- **Fix:** Mounts parse an excerpt of any size. A new policy's globs may expand to 4 MiB.
- **Test:** `test/cases/scripts/large_policy_fails_subtree_mount_saves.py`, `TestNewPolicyHasALimitOnExpandedBytes`.
- **Cost:** None.
- **Not covered:** Mounts of earlier releases, and a policy that is already applied.
