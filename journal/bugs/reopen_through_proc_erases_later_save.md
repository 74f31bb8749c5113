# A reopen through `/proc` erased a later save

- **Found by:** a tester, a model.
- **Symptom:** A patch of the header restored an old body, and a read open gave ESTALE.
- **Cause:** As in [bind_mounted_file_serves_old_version](bind_mounted_file_serves_old_version.md).
- **Fix:** The same; a write open without a LOOKUP always passes a barrier. A read open of `/dev/stdin` still gets the version of that descriptor. A write open beside a second reader still gives ESTALE: I allowed it for one process's readers, and undid that, because the other descriptor must keep its content.
- **Test:** `test/cases/scripts/reopen_through_proc_erases_later_save.py`.
- **Cost:** None.
