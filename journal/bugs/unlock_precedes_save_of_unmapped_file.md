# A lock file was released before the stores to an unmapped file were saved

- **Found by:** a developer, a model, from an earlier lead.
- **Symptom:** Processes on two mounts took a lock file, mapped and closed a counter's file, incremented it, and unmapped it or exited. 6 increments
  gave 5, and a later holder's close could fail with EIO.
- **Cause:** RELEASE saves such stores, and neither `munmap` nor an exit waits for it. An exit even sends the FLUSH that ends an `fcntl` lock before it.
- **Fix:** The end of an exclusive lock first makes or awaits that save, for the files that the holder and its descendants have closed and no longer map
  (`mount/unmapped.go`). A process that has gone shows no ancestors, so its file counts if it was opened after the grant.
- **Not covered:** A file that is still mapped or open, which may be partial. The manual asks for `fsync` there.
- **Cost:** Such an unlock waits for the save, in an outage for up to `save_timeout`. While the holder maps a closed file for writing, each unlock reads its `/proc/PID/maps`.
- **Test:** `test/cases/scripts/unlock_precedes_save_of_unmapped_file.py`.
