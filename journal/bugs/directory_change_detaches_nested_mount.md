# Open: a move or a `chmod` detaches a nested mount

- **Found by** the reviewer of the manual, a model, by testing what [an earlier fix](chmod_of_ancestor_detaches_nested_mounts.md) left out. 1c2dda9 was not tried.
- **Symptom.** A container's scratch mount was gone after its directory was moved by two mounts in turn, and after a lookup that new permissions forbade (F18).
- **Cause.** Both invalidate an entry, and the kernel then detaches every mount below it.
- **Fix.** None has been tried.
- **Test.** `test/cases/scripts/directory_change_detaches_nested_mount.py`, expected to fail. Its control holds.
