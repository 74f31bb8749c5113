# A create that lost to a `symlink` gave EINVAL

- **Found by** a developer, a model, by testing what [an earlier fix](mkdir_and_create_of_one_name_both_succeed.md) left out.
- **Symptom.** An open with `O_CREAT` during its mount's distant `symlink` of that name failed, instead of following the link (F18).
- **Cause.** The reply to a CREATE can only be a regular file.
- **Fix.** The mount has the kernel repeat the open, which then finds the link.
- **Test.** `test/cases/scripts/create_after_concurrent_symlink_fails.py`.
