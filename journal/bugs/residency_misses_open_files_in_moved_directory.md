# `enforced` missed files that were open when their directory moved

- **Found by** the tester of limits and residency, a model.
- **Symptom.** A rule became `enforced` while a file that was being written had uploads at an excluded location, or while an excluded site could
  read a deleted file through a descriptor (R10, R12).
- **Cause.** The mount judged by the path of the first upload, and by the path at deletion.
- **Fix.** It asks the meta nodes for the present residency of the file, or for the present path of its directory.
- **Test.** `test/cases/scripts/residency_misses_open_files_in_moved_directory.py`.
- **Cost.** One query per purge for each file with uploads.
