# A restore from a snapshot gave a hard-linked file the bytes of another

- **Found by:** an independent tester, a model.
- **Symptom:** A snapshot had two files with two names each. The first was overwritten with the bytes of the second, and all four names were
  linked to it, as a deduplicator does. `restore` exited with 0, and all four names had the first file's bytes. Two equal files stayed one inode.
- **Cause:** A live inode with equal content stayed for a hard-linked file of the snapshot, although it also stayed for another, whose restore then replaced its content.
- **Fix:** A live inode with several names stays as a copy only if the snapshot does not show it, and for only one file of the snapshot.
- **Test:** `TestSnapshots/Connected/MergedLinks` in `test/restore`.
- **Cost:** One query for each such name.
