# Without a bucket, the exclusions of two paths blocked `wait`

- **Found by** a model, by reading, while fixing [the same conflict with a bucket](residency_of_two_paths_never_enforced.md).
- **Symptom.** A deleted file's earlier and present paths excluded all sites but one. Its copies stayed at the excluded sites, and `wait` failed, until it expired.
- **Cause.** The namespace did not know whether there is a bucket, and counted one as the second location.
- **Fix.** `policy apply` records that in the policy. The present path then decides alone, as it does with a bucket.
- **Test.** `test/cases/scripts/exclusions_of_two_paths_block_wait.py`.
- **Cost.** One field at cluster version 4. After a bucket is added or removed, the policy must be applied again for this case.
