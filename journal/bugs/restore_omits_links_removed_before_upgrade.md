# `restore DIRECTORY` omits hard links that were removed before cluster version 4 (open)

- **Found by** a model, while fixing [the same bug for later removals](restore_directory_omits_hard_links.md).
- **Symptom.** It exits with 0, and brings back one name of the file.
- **Cause.** Earlier releases stored the same history for the removal of a link and for its rename out of the tree.
- **Fix.** None: inferring it from the times was dropped, because it would also bring back renamed names. The bug ends when those deletions expire.
- **Test.** `test/cases/scripts/restore_omits_links_removed_before_upgrade.py`, expected to fail.
