# A close that was waiting when offline mode began still failed

- **Found by:** a tester of recorded histories, a model. 1c2dda9 has it too.
- **Symptom:** The close gave EIO 23 s after `site offline`.
- **Cause:** An upload repeated its first request, which required a copy at another location.
- **Fix:** Each retry reads the site's mode. An upload whose purpose is a second location still requires that.
- **Cost:** A barrier for each retry of an upload.
- **Test:** `test/cases/scripts/offline_mode_misses_waiting_close.py`.
