# A mount with a write open ignored `chmod`

- **Found by:** an independent tester, a model.
- **Symptom:** Another user read and changed a file after `chmod 0600` on another mount.
- **Cause:** A draft showed the attributes of its open.
- **Fix:** It shows the latest that a lookup or lock has read, with its pending ones applied.
- **Test:** `test/cases/scripts/chmod_ignored_on_mount_with_write_open.py`.
- **Cost:** None.
