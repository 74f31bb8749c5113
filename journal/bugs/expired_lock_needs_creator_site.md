# Open: the locks of an expired file need the site that created it

- **Found by** a tester, a model, by testing what [an earlier fix](lock_of_expired_file_gives_enoent.md) left out.
- **Symptom.** van created a lock file in lon's directory and was killed. After its removal under `keep_versions: 0`, an unlock at lon gave EIO (G16).
- **Cause.** An expired inode has no owner, so its locks belong to the site that allocated its ID.
- **Fix.** None was tried. All sites must agree on one owner, so the last one would have to be stored for as long as any descriptor may exist.
- **Test.** `test/cases/scripts/expired_lock_needs_creator_site.py`, expected to fail. Its control holds.
