# `fsync` on a read-only descriptor added no second location

- **Found** by a model, while fixing [the same mistake in appends](append_after_site_durability_ends_is_lost.md).
- **Symptom.** After `durability: site` was withdrawn, such an `fsync` succeeded, and the file was lost with its site (G2, B10).
- **Cause.** Only a file that is open for writing was synced. That adds the copy by saving a version, which a reader must not do.
- **Fix.** A reader's `fsync` waits until placement has listed the second location. Each chunk that placement copies restarts `save_timeout`.
- **Test.** `test/cases/scripts/read_only_fsync_adds_no_location.py`.
- **Cost.** Such an `fsync` gives EIO if placement does not reach the file within `save_timeout`, as behind a long backlog or in an outage.
