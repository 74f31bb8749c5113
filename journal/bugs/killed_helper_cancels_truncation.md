# A killed child that inherited a descriptor cancels a truncation

- **Found by:** the tester `save and lock fixes`, a model.
- **Symptom:** After `exec 3>f; sleep 30 & kill $!; wait; exec 3>&-` the close gives EIO and `f` keeps its content. 1c2dda9 emptied it.
- **Cause:** The fix for [a killed job](killed_job_empties_its_output.md) takes any child that has called execve for the job (`inspectJob`).
- **Open:** No fix was tried. Under dash a killed `job 3>f` sends the same requests, and removing the term would let it empty a good file, which is worse.
- **Test:** `test/cases/scripts/killed_helper_cancels_truncation.py`, expected to fail.
