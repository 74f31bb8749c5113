# `du` counted each hard link

Found by a tester, a model. One 1 MB file with ten names gave 10 MB.

- **Cause.** The survey added a file for each entry.
- **Fix.** A survey adds a file with several names once, for every command that uses it.
- **Test.** [du_counts_each_hard_link.py](../../test/cases/scripts/du_counts_each_hard_link.py).
- **Cost.** A survey holds the IDs of those files in memory.
