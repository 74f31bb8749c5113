# `RWF_APPEND` was ignored after an unsaved overwrite

- **Found by:** a model, as a lead from reading. A developer, a model, reproduced it.
- **Symptom:** Another mount's saved append was erased by such a write to a truncated log, after a write under a range lock, or during another open's close.
- **Cause:** The mount did not read the call's flags while the draft had an unsaved overwrite. In these cases the write is not part of that replacement.
- **Fix:** It skips the flags only for a write that joins a replacement of the whole file, which the client checks under the write's own lock (`fsclient/replacement.go`).
- **Cost:** Each plain write to a live file or under range locks reads `/proc`. Writes of 100 bytes took 245 and 197 µs instead of 142 and 165, in one run on a busy machine.
- **Test:** `test/cases/scripts/append_flag_after_overwrite_erases_appends.py`. Its three cases fail without the fix.
