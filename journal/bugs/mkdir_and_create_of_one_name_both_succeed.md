# A mkdir and a create of one name both succeeded on one mount

- **Found by:** an independent tester, a model.
- **Symptom:** An open with `O_CREAT` during a distant `mkdir` of that name succeeded, and its close gave EISDIR.
- **Cause:** The `mkdir` waits without the kernel's directory lock, and a plain create took no lock of the name.
- **Fix:** Every create takes that lock. A plain one looks the name up again if this client has created it, or renamed onto it, in the last 2 s.
  Doing so only after a wait would miss a `mkdir` that ends between the open's lookup and its create. If a symbolic link won, the open [is repeated](create_after_concurrent_symlink_fails.md).
- **Test:** `test/cases/scripts/mkdir_and_create_of_one_name_both_succeed.py`.
- **Cost:** A create waits for a change of the same name, with the directory locked.
