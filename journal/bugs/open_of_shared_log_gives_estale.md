# In an outage, the open of a shared log gives ESTALE (open)

- **Found by:** the tester `recorded history`, a model.
- **Symptom:** The open blocks for 8 s and gives ESTALE instead of success or EIO. 1c2dda9 passes.
- **Cause, by reading:** It waits in `SaveHiddenAppends` until the outage is known. Its entry is outdated by then, so the mount gives a second ESTALE, which reaches the application.
- **Fix:** None has been tried.
- **Test:** `test/cases/scripts/open_of_shared_log_gives_estale.py`, expected to fail.
