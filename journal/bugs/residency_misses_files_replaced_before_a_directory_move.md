# A rule missed files deleted before their directory moved

- **Found by:** an independent tester, a model.
- **Symptom:** `versions` listed the file under a confined path, an excluded site kept it, and `restore` was refused.
- **Cause:** Rules matched a deleted file by the path at its deletion.
- **Fix:** Rules, tree walks and `restore` use its directory's present path. Residency also applies by the earlier path, and durability only by that.
- **Test:** `test/cases/scripts/residency_misses_files_replaced_before_a_directory_move.py`.
- **Cost:** A rule of cluster version 4. A deleted file takes the retention of its directory's new path.
