# `fsync` on a read-only descriptor adds no second location (open)

- **Found** while fixing [the same mistake in appends](append_after_site_durability_ends_is_lost.md).
- **Symptom.** After `durability: site` was withdrawn, such an `fsync` succeeded, and the file was lost with its site (G2, B10).
- **Cause.** `commitDraft` calls `File.Sync` only for a file that is open for writing.
- **Fix.** None was tried. `File.Sync` adds the copy by saving a new version, which a user who may only read must not do.
- **Test.** The script, marked as expected to fail.
