# A short retention expired earlier versions

- **Found by:** an independent tester, a model.
- **Symptom:** A frame that a rule kept for 7 days was gone after two small overwrites.
- **Cause:** An expiry removed all earlier versions, and `when` was evaluated on the current version.
- **Fix:** `when` is evaluated on each version. One that is due before an earlier one becomes unreadable and releases only the chunks that no retained
  version shares. Merely delaying it was dropped: a small version would keep a huge one for its own retention. A deleted file stays, with its last
  version, until its earlier versions have expired. An edit of `keep_versions` still applies to all versions by the file's present path.
- **Test:** `test/cases/scripts/short_retention_expires_earlier_versions.py`, `TestEachVersionHasItsOwnRetention`,
  `TestOverwriteInATreeWithoutRetentionKeepsEarlierVersions`.
- **Cost:** Two fields of `StoredVersion` and one of `ExpiryEffect`. Below cluster version 4 the bug remains.
