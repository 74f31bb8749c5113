# The release of another descriptor failed a waiting close

- **Found by:** a tester of the mount, a model. It came with [the fix for killed tasks](killed_close_replaces_later_save.md).
- **Symptom:** On a healthy cluster, a close gave EIO with a conflict.
- **Cause:** The background save of a released handle took the bytes of a close on the same draft, and kept its base as if nobody waited.
- **Fix:** It keeps its base only if no open handle has an unsaved change.
- **Test:** `test/cases/scripts/release_fails_waiting_close.py`.
