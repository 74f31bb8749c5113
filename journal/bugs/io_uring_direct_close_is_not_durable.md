# The close of an io_uring direct descriptor is not durable

- **Found by:** a tester, a model.
- **Symptom:** It returned while another mount still read the old frame.
- **Cause:** The kernel sends only RELEASE, and does not wait for the reply.
- **Fix:** None: the bug is open. No request can delay that close. Saving after each write would publish partial files, and an open does not show whether it is direct. The file is saved in the background, and `IORING_OP_FSYNC` waits for a save.
- **Experiment:** While the mount was stopped by SIGSTOP, the close returned 0 in 0.5 ms.
- **Review:** A second model tried to refute that argument, and failed.
- **Test:** `test/cases/scripts/io_uring_direct_close_is_not_durable.py`.
- **Cost:** None.
