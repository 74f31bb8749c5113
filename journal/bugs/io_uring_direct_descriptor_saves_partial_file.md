# A killed io_uring writer's file was saved

- **Found by:** a tester, a model.
- **Symptom:** A quarter of a frame became the current version.
- **Cause:** A direct descriptor gets no FLUSH, and RELEASE checked no kill.
- **Fix:** For an opener that is not in `open` or `openat`, the mount keeps a pidfd and reads its exit status at RELEASE. Before Linux 6.15 that works only until the process is reaped.
- **Test:** `test/cases/scripts/io_uring_direct_descriptor_saves_partial_file.py`.
- **Cost:** Each write open reads the opener's system call.
