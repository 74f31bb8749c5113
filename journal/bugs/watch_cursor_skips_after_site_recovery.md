# A cursor from before a recovery skipped events

Found by a tester, a model. A resumed watch skipped 5 of 5 new manifests.

- **Cause.** A cursor had only positions, and a recovered site reuses those of lost records.
- **Fix.** A cursor ends with a digest of the hashes of its records. One that is ahead or differs is expired.
- **Test.** [watch_cursor_skips_after_site_recovery.py](../../test/cases/scripts/watch_cursor_skips_after_site_recovery.py), and `TestResumedWatchGivesThePathsOfEachEventsTime`.
- **Cost.** Cursors are up to 17 bytes longer from cluster version 4. An older cursor is refused only while it is ahead.
