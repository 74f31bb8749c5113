# SIGPIPE in a pipeline kept a redirect's old content

- **Found by:** a tester, a model.
- **Symptom:** `{ yes | grep -q y; } > f` did not empty the file.
- **Cause:** My fix for [a killed job](killed_job_empties_its_output.md) counted the producer. No release has this bug.
- **Fix:** A child that ends by SIGPIPE is no killed job.
- **Test:** `test/cases/scripts/sigpipe_in_pipeline_keeps_old_output.py`.
- **Cost:** None.
