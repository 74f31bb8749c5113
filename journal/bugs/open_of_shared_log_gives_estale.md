# In an outage, the open of a shared log gave ESTALE

- **Found by:** a tester, a model.
- **Symptom:** The open blocked for 8 s and gave ESTALE instead of success or EIO. 1c2dda9 passes.
- **Cause:** It waited in `SaveHiddenAppends` until the outage was known. Its entry was outdated by then, and the second ESTALE reached the application.
- **Fix:** If an open finds a newer version than its lookup, and its node has no other handle, the node takes that version.
- **Test:** `test/cases/scripts/open_of_shared_log_gives_estale.py`.
