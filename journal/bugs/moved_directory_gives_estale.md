# Renaming a directory that another mount had moved gave ESTALE

- **Found by** a tester, a model.
- **Symptom.** A mount that knew the old path failed each rename to another parent, and a `stat` during any other such rename (G16, F18).
- **Cause.** The kernel kept the expired entry under the old parent, and cannot move it while a rename holds the rename mutex.
- **Fix.** If the caller is renaming, or a rename between directories is in progress, the LOOKUP first removes the former entry.
  It does so only then, because that detaches mounts below the directory. Answering with a new node was considered and dropped: a
  working directory would keep the old one.
- **Later.** The script failed once under load: a rename holds the mutex before its request arrives. A thread's repeated LOOKUP now removes the former entry too, and the script has that case.
  [An entry that is in use](moved_directory_in_use_gives_estale.md) needed another fix.
- **Test.** The script.
- **Cost.** That LOOKUP waits 0.5 s if the former parent is locked.
- **Review of the changed test.** A model that did not write it: stricter. It adds a case.
