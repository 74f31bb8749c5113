# A second restore from one backup never served

- **Found by:** the tester of the recovery fixes, a model.
- **Symptom:** The only site, started with `--restored`, waited for `site rebuild`. On a backup of 0.1.0 that was refused too.
- **Cause:** The first restore had rebuilt the site, so the archive seemed to belong to other machines.
- **Fix:** The rebuild starts if a volume's stamp is ahead of the backup, or if the log ends with a fence and so has no writer. Fenced machines on their own disks still leave a running successor alone.
- **Test:** `test/cases/scripts/second_restore_never_rebuilds.py`.
- **Reproduced since:** [A second restore on empty volumes waits for an operator](second_restore_on_empty_volumes_waits.md).
