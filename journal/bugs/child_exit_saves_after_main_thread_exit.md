# A process without its first thread seemed to have no descriptors

- **Found by:** an independent tester, a model.
- **Symptom:** The exit of a child published half a frame. So did the exit of a thread that had called `unshare(CLONE_FILES)`, a lead of a tester.
- **Cause:** Only one thread's descriptor table was read.
- **Fix:** If that thread is exiting, another is read.
- **Test:** `test/cases/scripts/child_exit_saves_after_main_thread_exit.py`, `TestAuthors/ExitOfAThreadWithItsOwnTable`.
- **Cost:** None.
