# `restore DIRECTORY` omitted hard links

Found by a tester, a model. It brought back 1 of 10 held frames.

- **Cause.** The list of deleted entries has an inode only under its last name. History did not tell a removed link from a renamed one.
- **Fix.** A removal records that it was of a hard link. Such a name is linked again, or copied if the file has changed since or the user may not link it. Inferring this from the times in history was dropped: a rename out of the tree looks the same.
- **Test.** [restore_directory_omits_hard_links.py](../../test/cases/scripts/restore_directory_omits_hard_links.py), and `checkUndoWithLinks` in test/restore.
- **Cost.** A new stored field at cluster version 4. Links that were removed before that version still return only with `--at`.
