# fallocate after a failed append shrank the file

- **Found by:** the tester of the mount and clients, a model.
- **Symptom:** After a failed and retried append, `posix_fallocate(0, 500)` cut a file of 1,100 bytes to 500.
- **Cause:** The draft's published size lacked the suffix of the failed save, so 500 seemed an extension.
- **Fix:** A draft always publishes the size of its content. An extension is also [merged](resize_before_lock_erases_other_ranges.md), so it never
  shortens the current version.
- **Test:** `test/cases/scripts/fallocate_after_failed_append_shrinks_file.py`.
- **Cost:** None.
