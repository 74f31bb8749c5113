# `exec` missed the denied listing of an input directory

Found by a tester, a model. A task that ignored the failure of `cp -R textures work/` passed.

- **Cause.** `recordDeniedSearch` ignored an open with `O_DIRECTORY`.
- **Fix.** It counts that open too. The denied listing of a directory that can be searched still does not count, because `mkdir -p` and SQLite
  open such directories and expect the refusal.
- **Test.** [The script](../../test/cases/scripts/exec_misses_denied_input_directory.py), and `checkTaskPermissions`. That test had expected
  a denied `ls` to pass, which is this bug; it now expects the failure, and that `mkdir -p` passes below a directory that it cannot list.
- **Cost.** A task fails if a search path or a glob of it names a private directory.
- **Review of the changed test.** A model that did not write it: the old assertion was wrong, and the new test is stricter. The old one required
  success after EACCES from a read of `private`, against C2, although the same denial failed `cat`. The new one requires exit code 1 and that path,
  keeps every other case, and still requires that `ls -l .`, which only stats `private`, passes.
