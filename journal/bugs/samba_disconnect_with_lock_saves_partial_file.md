# The unlock of a disconnected SMB client saved its partial file

- **Found by:** the tester of the mount, a model.
- **Symptom:** A client with a byte-range lock disconnected, logged off or left the share during an overwrite. Its partial file became the current version.
- **Cause:** smbd releases the locks before it closes the file, and the mount looked for [a lost client](samba_disconnect_saves_partial_file.md) only at the close.
- **Fix:** An unlock or downgrade by smbd makes the same check, and leaves the draft to the close.
- **Test:** `test/cases/scripts/samba_disconnect_with_lock_saves_partial_file.py`.
- **Cost:** Each such request through a writable SMB handle reads `/proc`.
