# A job that was killed before its first write emptied its output

- **Found by:** a model, in the [promise checks](../promise-checks.md).
- **Symptom:** `dash -c 'job > f; :'` and `job 3>f` left an empty file.
- **Cause:** dash keeps the file open until the job has ended, and its close saved the truncation.
- **Fix:** That close discards it if the last child to exit with the file was killed.
- **Test:** `TestAuthors/ParentOutlivesJobWithoutOutput`.
- **Cost:** `{ sleep 9 & kill $!; wait; } > f` sends the same requests. Its truncation is listed by `shotfs errors`, and not saved.
  It is `{ job & wait; } > f` with a killed job, except for the signal's sender, which `/proc` does not show.
