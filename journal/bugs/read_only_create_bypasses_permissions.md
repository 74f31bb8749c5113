# `O_RDONLY|O_CREAT` skipped the permission checks of a save

- **Found by:** the tester of limits and residency, a model.
- **Symptom:** Bob opened a free name as `flock(1)` does, and Alice's mode-0600 file took it. Bob could read, chmod and overwrite her file.
- **Cause:** A read-only open had no writer, which means root, although with `O_CREAT` it starts a draft.
- **Fix:** Every open that starts or changes a draft has a writer. One without write access can change no attribute of the file that it joins.
- **Test:** `test/cases/scripts/read_only_create_bypasses_permissions.py`.
- **Cost:** None.
