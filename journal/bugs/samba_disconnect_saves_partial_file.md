# A disconnected SMB client's partial file was saved

- **Found by:** a tester, a model.
- **Symptom:** A third of a frame became the current version.
- **Cause:** `smbd` closes such files normally.
- **Fix:** If the opener is an `smbd` that had a TCP socket at the open and has none at the close, it counts as killed. A connection whose local address has no listener, such as one to a directory server, does not count (`TestOutgoingConnectionHidesNoDisconnect`).
- **Test:** `test/cases/scripts/samba_disconnect_saves_partial_file.py`.
- **Cost:** Each write open reads the opener's command name.
