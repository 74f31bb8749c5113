# Inline bytes reached an excluded site

- **Found by:** the tester of recovery and storage, a model.
- **Symptom:** A site that returned from a cut got the bytes of a file that had been confined and deleted meanwhile.
- **Cause:** Bytes were withheld only for chunks that were still indexed.
- **Fix:** A released chunk is judged by its inode or, once that has expired, by the directory in its record's event. If that has expired too, it is
  withheld from every site that any rule excludes.
- **Test:** `test/cases/scripts/inline_bytes_reach_excluded_site.py`.
- **Cost:** In the last case a site that catches up can briefly list a deleted file without its bytes.
- **Not covered:** A chunk that placement has not moved yet is still sent, since it may be the only copy; the rule is not `enforced` until then.
