# `cp` and `import` failed on a file with 4,200 xattrs

- **Found by:** the tester of limits and residency, a model.
- **Symptom:** The copy failed with "change names 4200 xattrs".
- **Cause:** It set all xattrs in one change, which may name 4,096.
- **Fix:** A larger change is split.
- **Test:** `test/cases/scripts/copy_of_many_xattrs_fails.py`.
- **Cost:** Such a file is visible before its last xattrs are.
