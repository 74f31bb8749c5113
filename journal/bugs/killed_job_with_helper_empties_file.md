# A killed job with a surviving child empties its output

- **Found by:** the tester `save and lock fixes`, a model.
- **Symptom:** Under dash, `job > f` empties `f` if the job is killed before its first write and its child exits later. 1c2dda9 has it too.
- **Cause:** The shell's close defers to the child, and `isJobKilled` holds only for a close by the opener.
- **Open:** No fix was tried.
- **Test:** `test/cases/scripts/killed_job_with_helper_empties_file.py`, expected to fail.
