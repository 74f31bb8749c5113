# An SMB reconnect saves a partial file (open)

- **Found by:** the tester `save and lock path`, a model. 1c2dda9 has it too.
- **Symptom:** An SMB client reconnects during an overwrite while its old connection is still open. Its partial file becomes the current version.
- **Cause, by reading:** The mount recognizes an interrupted SMB writer by its closed connection, and this one is still open.
- **Fix:** None has been tried.
- **Test:** `test/cases/scripts/samba_reconnect_saves_partial_file.py`, expected to fail.
