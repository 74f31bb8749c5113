# A task succeeded before its frames were saved

Found by a tester, a model. `exec` and `verify` passed while a child was still writing over an empty placeholder.

- **Cause.** `exec` waited only for closed handles. `verify` took the size of the draft and the checksums of the saved version.
- **Fix.** `exec` waits for the task's open files with unsaved changes, and then reports them. `verify` reports a required frame with unsaved changes on its mount.
- **Test.** [task_succeeds_before_frames_are_saved.py](../../test/cases/scripts/task_succeeds_before_frames_are_saved.py), and `checkUnsavedFrame` in test/pipeline.
- **Cost.** `exec` can wait for `save_timeout` longer. `verify` makes two more lookups per frame.
