# The index by group could miss a copy that was stored during the raise

- **Found by:** an independent tester, a model, by reading.
- **Symptom:** The copy was in no set, so no repair or drain visited it. A copy that was deleted at that moment stayed in its set.
- **Cause:** A commit decides at its start whether it tracks changes. One that began before cluster version 5 could take the migration's first step, and then further changes below the cursor.
- **Fix:** Such a commit skips the step, which the next one takes.
- **Test:** `TestMigrationSkipsACommitThatBeganBeforeTheRaise`.
