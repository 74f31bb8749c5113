# A disconnected SMB client with a lock published its partial file

- **Found by:** a tester of the mount, a model.
- **Symptom:** After a disconnect, a logoff or a tree disconnect, the partial file of a client that held a byte-range lock became the current version.
- **Cause:** `smbd` unlocks before it closes, and only a close checked for the end of its session.
- **Fix:** An unlock checks too, and leaves the draft to the close, which discards it.
- **Test:** `test/cases/scripts/samba_disconnect_with_lock_saves_partial_file.py`.
