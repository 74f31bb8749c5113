# Inline bytes reached an excluded site

- **Found by:** the tester of recovery and storage, a model.
- **Symptom:** A site that returned from a cut got the bytes of a file that had been confined and deleted meanwhile.
- **Cause:** Bytes were withheld only for chunks that were still indexed.
- **Fix:** A released chunk is judged by its inode or, once that has expired, by its last path. `catch_up_shows_inline_file_without_bytes.md` has the
  first attempt.
- **Test:** `test/cases/scripts/inline_bytes_reach_excluded_site.py`.
- **Cost:** A table of cluster version 4, with the path of each expired file until its inline bytes are collected.
- **Not covered:** A chunk that placement has not moved yet is still sent, since it may be the only copy; the rule is not `enforced` until then.
