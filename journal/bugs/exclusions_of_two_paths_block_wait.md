# Without a bucket, the exclusions of two paths block `wait` (open)

- **Found by** a model, by reading, while fixing [the same conflict with a bucket](residency_of_two_paths_never_enforced.md).
- **Symptom.** A deleted file's earlier and present paths exclude all sites but one. Its copies stay at the excluded sites, and `wait` fails, until it expires.
- **Cause.** The namespace does not know whether there is a bucket, and counts one as the second location.
- **Fix.** None was tried. Not counting it would weaken residency where there is one, so the stored policy would have to record it.
- **Test.** `test/cases/scripts/exclusions_of_two_paths_block_wait.py`, expected to fail.
