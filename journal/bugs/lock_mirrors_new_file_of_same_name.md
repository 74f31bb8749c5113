# A lock mirrors the new file at its file's former name

- **Found by** a model that did not write the change. 0629dfd and the releases do not have it.
- **Symptom.** A process had a file open that was then unlinked or renamed. It created a new file of that name, and locked the old descriptor.
  The old file got the new file's content, and saved it (F3, G15). No call failed.
- **Cause.** `listMirrorCandidates` (`mount/mirrorjoin.go`) takes every unnamed draft at the link that the locked file had at its open.
- **Fix.** `isSameFile` looks the name up, and compares the inodes. Leaving out all unnamed drafts fails `check_two_truncations`.
- **Test.** `test/cases/scripts/lock_mirrors_new_file_of_same_name.py`.
