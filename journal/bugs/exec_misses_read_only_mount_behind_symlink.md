# Open: `exec` misses a read-only mount behind a symbolic link

- **Found by** a developer, a model, by testing what [an earlier fix](exec_misses_other_refusals.md) left out.
- **Symptom.** A task ignored EROFS, and `exec` exited with 0 (C2).
- **Cause.** The kernel refuses the open itself, and a lookup does not name its mount, which is inferred from the text of the path.
- **Fix.** None was tried. Resolving the path would send requests to the mount while the caller holds a directory's lock.
- **Test.** `test/cases/scripts/exec_misses_read_only_mount_behind_symlink.py`, expected to fail. Its control holds.
