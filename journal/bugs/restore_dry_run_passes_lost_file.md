# `restore --dry-run` passed a lost file

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](restore_brings_back_unreadable_file.md) left out. 1c2dda9 was not tried.
- **Symptom.** The dry run exited with 0, and the restore with 1 (R19).
- **Cause.** Only the owner checks the chunks' locations, at the undeletion.
- **Fix.** A dry run reads the locations of each version that it would bring back, and names those that are lost.
- **Cost.** One query for each such file, in a dry run only.
- **Test.** `test/cases/scripts/restore_dry_run_passes_lost_file.py`.
