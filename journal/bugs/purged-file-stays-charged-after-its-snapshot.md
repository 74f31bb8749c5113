# A purged file stayed charged after its snapshot was deleted

- **Found by:** an independent tester, a model.
- **Symptom:** Files that a snapshot showed were removed and purged, and then the snapshot was deleted. Their bytes were freed, but they and their
  deleted directories counted against the file limit for the rest of `keep_versions`, and `quota purge` could not remove them.
- **Cause:** The release of the last preserved state makes the expired inode due. Its expiry then evaluated the rules again, and postponed it. A purge skips expired inodes.
- **Fix:** An expired inode has no retention.
- **Test:** `TestPurgedFileIsNotChargedAfterItsSnapshotIsDeleted` in `internal/meta/namespace`.
- **Cost:** None.
