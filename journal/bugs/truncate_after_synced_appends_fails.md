# A save after small appends failed with EINVAL

- **Found by:** an independent tester, a model.
- **Symptom:** After 12 fsynced appends and a truncation on one descriptor, close gave EINVAL.
- **Cause:** The owner merges a small append into the last chunk under the suffix's ID. The client named that ID again with the length that it had
  sent.
- **Fix:** Before a save of the whole file, the client gives new IDs to the inline chunks that the current version does not have as sent. Another
  refusal by the owner would work too, but only at a new cluster version.
- **Test:** `test/cases/scripts/truncate_after_synced_appends_fails.py`, `TestOverwriteSucceedsAfterAppendsWereMerged`,
  `TestOverwriteSucceedsAfterAnAppendWasMergedWithAnotherClients`.
- **Cost:** None.
