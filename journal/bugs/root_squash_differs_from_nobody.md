# A squashed root differed from uid 65534

- **Found by:** an independent tester, a model.
- **Symptom:** Root could move another user's directory, and could neither touch a writable file nor import.
- **Cause:** The mount repeats the kernel's checks, and missed these. Its copy of the hard-link rule also let root link a writable setuid file.
- **Fix:** A directory that changes its parent needs write access. A touch is recognized without `FATTR_MTIME_NOW`. Links use `Credentials.CanLink`. A
  copy accepts EPERM from `lchown` unless root owns the new file.
- **Test:** `test/cases/scripts/root_squash_differs_from_nobody.py`, `TestRootIsSquashed`.
- **Cost:** None.
- **Not covered:** [`access(2)`](root_squash_access_reports_root.md), which the kernel answers.
