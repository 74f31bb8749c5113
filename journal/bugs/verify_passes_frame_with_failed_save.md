# `verify` passed an old frame whose re-render was a failed save

Found by a tester, a model. After an outage `errors` listed the frame, and `verify` on the same mount exited with 0.

- **Cause.** The check for unsaved changes looked only at open files.
- **Fix.** For `verify`, it includes the failed saves that block a rename. `export` still copies the last saved version.
- **Test.** [verify_passes_frame_with_failed_save.py](../../test/cases/scripts/verify_passes_frame_with_failed_save.py).
