# A log's appender that had truncated it erased other mounts' appends

- **Found by:** a tester, a model. 1c2dda9 has it too.
- **Symptom:** After `O_APPEND|O_TRUNC` or `ftruncate`, every periodic save and the close replaced the whole log.
- **Cause:** A periodic save left the draft marked as rewritten, so that an overwriter's last close wins.
- **Fix:** It does so only if the last change was a plain write, and an append that follows a periodic save clears the mark.
  So does a periodic save in doubt that turns out to be committed, if only appends have followed it.
- **Test:** `test/cases/scripts/truncating_live_appender_erases_appends.py`, `TestIntermediateTruncationInDoubtIsCommittedOnce`.
- **Review of the changed test.** A model that did not write it: stricter. It keeps the tester's case and adds others.
