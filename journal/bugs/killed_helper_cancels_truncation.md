# A killed child that inherited a descriptor cancels a truncation

- **Found by:** a tester, a model.
- **Symptom:** After `exec 3>f; sleep 30 & kill $!; wait; exec 3>&-` the close gives EIO and `f` keeps its content. 1c2dda9 emptied it.
- **Cause:** The fix for [a killed job](killed_job_empties_its_output.md) takes any child that has called execve for the job (`inspectJob`).
- **Fix:** A background command counts as the job only if the file is its output. A script's shell starts such a command with SIGINT and SIGQUIT
  ignored, which tells it from dash's `job 3>f`. An exiting process shows no descriptors, but `job >&3 &` sends one FLUSH more than its shell has descriptors.
- **Cost:** A background job that is killed before its first write to an inherited descriptor 3 empties the file, as on 1c2dda9.
- **Test:** `test/cases/scripts/killed_helper_cancels_truncation.py`, `TestAuthors/ExitStatusDecidesKill`.
- **Reproduced since:** [A killed job empties a file that was not its output](killed_job_with_extra_descriptor_empties_file.md).
