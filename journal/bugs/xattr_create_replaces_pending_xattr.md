# `XATTR_CREATE` replaced an unsaved xattr

- **Found by:** a model, by reading.
- **Symptom:** After `fsetxattr` and `flock` of a new file, `XATTR_CREATE` of the same name succeeded.
- **Cause:** The lock committed the name without the xattr, and the owner then checked the condition.
- **Fix:** A condition on an xattr that the next commit changes is checked in the draft.
- **Test:** `test/cases/scripts/fchmod_of_overwritten_new_file_fails.py`.
