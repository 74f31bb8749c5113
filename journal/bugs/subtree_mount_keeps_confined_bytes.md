# A subtree mount kept confined bytes

- **Found by** the tester of limits and residency, a model.
- **Symptom.** A file left a mount's subtree, or got a hard link outside it. A rule there became `enforced` while that mount, at an excluded site,
  cached the file or could read it through an open descriptor (R10, R12).
- **Cause.** The mount decided from its excerpt of the policy whether to purge, and the excerpt omits the rules of other trees.
- **Fix.** Once any residency rule has been applied, a subtree mount checks its cache and its open files with the meta nodes.
- **Test.** `test/cases/scripts/subtree_mount_keeps_confined_bytes.py`.
- **Cost.** Such a mount drops its memory cache at each `policy apply`. A descriptor of a file that has left the subtree delays `enforced` for any new rule until it is closed.
- **Review of the changed test.** A model that did not write it: stricter. It adds a variant.
