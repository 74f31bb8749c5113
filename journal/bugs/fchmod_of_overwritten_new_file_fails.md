# fchmod of an overwritten new file fails

- **Found by:** a tester, a model.
- **Symptom:** `fchmod`, `futimens` and `fsetxattr` of a new, unsaved file give ENOENT once another open of the mount has overwritten it. 1c2dda9 has it too.
- **Cause:** Probably the cancelled draft is no longer dirty, so the change goes to the owner for an inode that was never committed.
- **Fix:** That was the cause. The cancelled draft takes the change itself, and repeats it on the file that replaced it if that has the same user.
- **Test:** `test/cases/scripts/fchmod_of_overwritten_new_file_fails.py`.
