# A write to a deleted file replaced its successor

- **Found by:** a tester, a model.
- **Symptom:** Bytes written through `/dev/fd/N` appeared in the new file of that name.
- **Cause:** Only drafts that existed at the unlink knew of it.
- **Fix:** A draft of an inode without links starts as unlinked.
- **Test:** `test/cases/scripts/write_to_deleted_file_replaces_its_successor.py`.
- **Cost:** None.
