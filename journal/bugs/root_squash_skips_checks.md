# Root squash omitted checks

- **Found by:** the tester of limits and residency, a model.
- **Symptom:** A squashed root could truncate nobody's mode-0444 file, and set a user xattr on another user's sticky directory.
- **Cause:** The mount repeats the kernel's checks, and lacked these two.
- **Fix:** It has both. The script's third check is now [a script of its own](root_squash_access_reports_root.md).
- **Test:** `test/cases/scripts/root_squash_skips_checks.py`.
- **Cost:** None.
- **Not covered:** Some refusals give EPERM where the kernel gives EACCES, or the reverse.
- **Review of the changed test.** A model that did not write it: as strict, together with the script of its third check.
