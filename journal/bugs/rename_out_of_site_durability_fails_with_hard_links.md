# Hard links failed a rename out of `durability: site`

- **Found by:** an independent tester, a model.
- **Symptom:** Renaming a directory with two names of one file gave EIO.
- **Cause:** Each name started a rewrite of the same base version, and the second conflicted.
- **Fix:** Each inode is rewritten once. After a conflict the file is read again, and a deleted one is skipped.
- **Test:** `test/cases/scripts/rename_out_of_site_durability_fails_with_hard_links.py`.
- **Cost:** None.
