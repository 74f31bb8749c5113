# A shared draft was saved with its first opener's permissions

- **Found by:** the tester of limits and residency, a model.
- **Symptom:** After a log was rotated to Alice's mode-0600 file, Bob's line went into it, or Alice's own was refused.
- **Cause:** A draft had one writer, that of the open that started it.
- **Fix:** A commit lists the users of its unsaved changes, each with the inode that it opened. The owner checks all of them.
- **Test:** `test/cases/scripts/shared_draft_uses_first_openers_permissions.py`, `TestCommitChecksEveryWriter`.
- **Cost:** A save that mixes a permitted and a forbidden user's lines fails as a whole, and its bytes are kept.
