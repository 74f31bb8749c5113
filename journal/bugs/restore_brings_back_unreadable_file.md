# `restore` brought back a file without any copy

Found by a tester, a model. After a retirement it exited with 0, and reads of the file gave EIO.

- **Cause.** An undeletion did not check the locations of its chunks.
- **Fix.** The owner refuses it. `restore DIRECTORY` restores the rest, names the file and exits with 1. `--version` undeletes and commits in one step, so that a lost last version does not block an earlier one.
- **Test.** [restore_brings_back_unreadable_file.py](../../test/cases/scripts/restore_brings_back_unreadable_file.py).
- **Cost.** The refusal needs cluster version 4. `--dry-run` does not predict it.
- **Reproduced since:** [`restore --dry-run` passes a lost file](restore_dry_run_passes_lost_file.md).
